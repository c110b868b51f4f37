#include "recovery/freed_files.h"

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "base/injected_bug.h"
#include "protocol/garbage_messages.h"
#include "recovery/stale_copies.h"
#include "runtime/cluster_time.h"
#include "shard/recovery/id_set.h"
#include "shard/recovery/inventory.h"

namespace ridgeway::recovery {
namespace {

constexpr int kMaxRangesPerRequest = 4096;

struct FileScan {
  bool has_locations = false;
  std::vector<EntryId> freed_file_ids;
};

// This recovery has moved the files in lost+found there, so none of them moves again.
Result<FileScan> ScanFiles(InventoryCut& cut, const pb::ShardInventory& inventory,
                           const FreedLocations& freed, bool includes_lost_and_found) {
  std::vector<pb::GarbageRange> stack;
  for (const pb::Partition& partition : inventory.space().partitions()) {
    if (!includes_lost_and_found &&
        partition.route().directory_id() == inventory.recovery().lost_and_found_id()) {
      continue;
    }
    pb::GarbageRange& range = stack.emplace_back();
    range.set_directory_key(partition.directory_key());
    range.set_first_hash(partition.route().first_hash());
    range.set_last_hash(partition.route().last_hash());
  }
  FileScan scan;
  while (!stack.empty() && scan.freed_file_ids.size() < kMaxSearchedIdCount) {
    pb::InventoryRequest request;
    for (; !stack.empty() && request.listed_ranges_size() < kMaxRangesPerRequest;
         stack.pop_back()) {
      *request.add_listed_ranges() = stack.back();
    }
    RIDGEWAY_ASSIGN_OR_RETURN(replies, cut.ReadInventories({{inventory.shard(), request}}));
    const pb::ShardInventory::FilePage& page = replies.front().file_page();
    stack.insert(stack.end(), page.unlisted_ranges().begin(), page.unlisted_ranges().end());
    int index = 0;
    for (const Location& location : ToLocations(page.locations())) {
      const EntryId id = page.file_ids().at(index++);
      scan.has_locations = true;
      const bool is_listed = !scan.freed_file_ids.empty() && scan.freed_file_ids.back() == id;
      if (!is_listed && freed.Contains(location)) scan.freed_file_ids.push_back(id);
    }
  }
  return scan;
}

}  // namespace

Result<FreedLocations> FreedLocations::Read(InventoryCut& cut, const PartitionGraph& graph) {
  FreedLocations freed;
  if (IsBugInjected("recovery_revives_freed_files")) return freed;
  freed.may_lack_settings_ = MayLackGarbageSettings(graph, cut.offline_shards());
  std::map<ShardId, pb::InventoryRequest> requests;
  for (ShardId shard = kFirstShard; shard <= cut.shard_count(); ++shard) {
    requests[shard].set_first_freed_sequence(0);
  }
  while (!requests.empty()) {
    RIDGEWAY_ASSIGN_OR_RETURN(replies, cut.ReadInventories(std::exchange(requests, {})));
    for (const pb::ShardInventory& reply : replies) {
      const pb::ShardInventory::FreedPage& page = reply.freed_page();
      for (const Location& location : ToLocations(page.locations())) {
        freed.locations_.emplace_back(location.object, location.server);
      }
      if (page.forgotten_release_time_us() != 0) {
        freed.forgotten_release_times_us_[reply.shard()] = page.forgotten_release_time_us();
      }
      if (page.next_sequence() != 0) {
        requests[reply.shard()].set_first_freed_sequence(page.next_sequence());
      }
    }
  }
  std::ranges::sort(freed.locations_);
  return freed;
}

bool FreedLocations::Contains(const Location& location) const {
  return std::ranges::binary_search(locations_, std::pair(location.object, location.server));
}

// A file leaves its shard before another one releases its locations. So if the release precedes a
// committed write of the surviving log, that log has the rename or the migration too.
ShardId FreedLocations::FindIncompleteShard(const pb::ShardInventory& inventory) const {
  if (inventory.space().garbage_queue().header().settings().version() == 0) {
    if (!may_lack_settings_) return 0;
    // ReformGroups refuses a former voter only if a replica has the settings.
    if (inventory.recovery().is_former_voter()) return inventory.shard();
  }
  const int64_t complete_until_us = inventory.recovery().last_write_time_us() - kMaxClockSkew / 1us;
  for (const auto& [shard, release_time_us] : forgotten_release_times_us_) {
    if (shard != inventory.shard() && release_time_us > complete_until_us) return shard;
  }
  return 0;
}

Result<RepairPlan> PlanFreedFileSalvage(InventoryCut& cut, const PartitionGraph& graph,
                                        const FreedLocations& freed, bool accepts_freed_data) {
  IdSetsByShard freed_file_ids;
  for (const pb::ShardInventory& inventory : graph.inventories()) {
    if (!inventory.recovery().is_offline()) continue;
    const ShardId incomplete_shard = freed.FindIncompleteShard(inventory);
    if (freed.empty() && incomplete_shard == 0) continue;
    RIDGEWAY_ASSIGN_OR_RETURN(
        scan, ScanFiles(cut, inventory, freed, /*includes_lost_and_found=*/!accepts_freed_data));
    if (scan.has_locations && incomplete_shard != 0 && !accepts_freed_data) {
      return MakeArgumentError(
          "shard {} stays offline, because a collector may have freed the data of files that had "
          "left it: shard {} does not know all locations that were freed since the survivor's last "
          "write (it keeps {}, and none from before an upgrade or --allow-empty); pass "
          "--accept-freed-data, and verify the data of the shard's files",
          inventory.shard(), incomplete_shard, kMaxFreedLocationCount);
    }
    if (scan.freed_file_ids.empty()) continue;
    if (!accepts_freed_data) {
      return MakeArgumentError(
          "shard {} stays offline, because at least {} of its files were deleted or updated in the "
          "lost time, and a collector may have freed their data; pass --accept-freed-data to put "
          "them into lost+found, and delete those that the report names as data_freed",
          inventory.shard(), scan.freed_file_ids.size());
    }
    freed_file_ids[inventory.shard()] = EncodeIdSet(std::move(scan.freed_file_ids));
  }
  if (freed_file_ids.empty()) return RepairPlan();
  return PlanSalvage(cut, freed_file_ids);
}

}  // namespace ridgeway::recovery
