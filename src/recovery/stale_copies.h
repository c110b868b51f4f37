#pragma once

#include "recovery/duplicate_ids.h"
#include "recovery/inventory_cut.h"
#include "recovery/repair_plan.h"

namespace ridgeway::recovery {

// Returns the next step toward one copy of each hash range and of each entry, or an empty plan.
// Where that step would erase the last copy of an entry, returns one that salvages it instead.
// `graph` must have the ids of the offline shards, and `online_ids` those of all others.
Result<RepairPlan> PlanStaleCopyRemoval(InventoryCut& cut, const PartitionGraph& graph,
                                        std::string_view online_ids);

// Moves up to kMaxSearchedIdCount of each shard's `ids` to lost+found. Requires at least one id.
Result<RepairPlan> PlanSalvage(InventoryCut& cut, const IdSetsByShard& ids);

}  // namespace ridgeway::recovery
