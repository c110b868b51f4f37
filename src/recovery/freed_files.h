#pragma once

#include <map>
#include <vector>

#include "recovery/inventory_cut.h"
#include "recovery/repair_plan.h"
#include "ridgeway/entry.h"

// An offline shard may still have a file that another shard has deleted or updated since, and whose
// data a collector has freed.
namespace ridgeway::recovery {

// The locations that a collector has acknowledged, or may have received.
class FreedLocations {
 public:
  static Result<FreedLocations> Read(InventoryCut& cut, const PartitionGraph& graph);

  bool empty() const { return locations_.empty(); }
  bool Contains(const Location& location) const;

  // Returns a shard that has forgotten freed locations which a file of the offline shard
  // `inventory` may have, or 0.
  ShardId FindIncompleteShard(const pb::ShardInventory& inventory) const;

 private:
  std::vector<std::pair<uint64_t, uint32_t>> locations_;  // Sorted by object and server.
  std::map<ShardId, int64_t> forgotten_release_times_us_;
  bool may_lack_settings_ = false;  // All shards may have missed an enabling.
};

// Moves each file of an offline shard that has one of `freed` to lost+found. Requires that the
// partitions form one tree. Unless `accepts_freed_data`, fails with invalid_argument if there is
// such a file, or if `freed` may lack a location of any file. Both include the files that are in
// lost+found already.
Result<RepairPlan> PlanFreedFileSalvage(InventoryCut& cut, const PartitionGraph& graph,
                                        const FreedLocations& freed, bool accepts_freed_data);

}  // namespace ridgeway::recovery
