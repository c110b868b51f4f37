#include "recovery/repair_plan.h"

namespace ridgeway::recovery {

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
