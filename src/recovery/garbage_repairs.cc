#include <algorithm>

#include "base/path.h"
#include "recovery/repair_plan.h"

namespace ridgeway::recovery {
namespace {

// A shard that was added after the last change of the settings gets them with its first partition.
bool MayAwaitGarbageSettings(const pb::ShardInventory& inventory) {
  return inventory.space().garbage_queue().header().settings().version() == 0 &&
         std::ranges::all_of(inventory.space().partitions(), [](const pb::Partition& partition) {
           return IsTrashPath(partition.route().prefix());
         });
}

}  // namespace

bool MayLackGarbageSettings(const PartitionGraph& graph,
                            const std::set<ShardId>& recovered_shards) {
  return std::ranges::all_of(graph.inventories(), [&](const pb::ShardInventory& inventory) {
    return recovered_shards.contains(inventory.shard()) || MayAwaitGarbageSettings(inventory);
  });
}

RepairPlan PlanGarbageConfiguration(const PartitionGraph& graph) {
  pb::GarbageQueueHeader newest;
  std::set<std::string> suspensions;
  for (const pb::ShardInventory& inventory : graph.inventories()) {
    const pb::GarbageQueueHeader& header = inventory.space().garbage_queue().header();
    if (header.settings().version() > newest.settings().version()) {
      *newest.mutable_settings() = header.settings();
    }
    if (inventory.recovery().is_offline()) continue;
    suspensions.insert(header.suspensions().begin(), header.suspensions().end());
  }
  newest.mutable_suspensions()->Add(suspensions.begin(), suspensions.end());
  RepairPlan plan;
  for (const pb::ShardInventory& inventory : graph.inventories()) {
    if (!inventory.recovery().is_offline()) continue;
    *plan.AddRepair(inventory.shard()).mutable_configure_garbage() = newest;
    if (!inventory.recovery().is_unreported())
      plan.AddRepair(inventory.shard()).set_skip_counters(true);
  }
  return plan;
}

}  // namespace ridgeway::recovery
