#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "recovery/partition_graph.h"

// The decisions of a reconciliation. Each function but the first three requires that those before
// it return an empty plan. `online_ids` is the id set of the entries on all online shards.
namespace ridgeway::recovery {

// What the operator must know about a path. Shards store the values.
enum class Finding : uint8_t {
  kEntriesLost,     // No copy of it, or of one of its fragments, has survived.
  kIncomplete,      // Only a copy from an unfinished migration has survived.
  kReattached,      // Its entry was lost, and possibly those of its ancestors.
  kLostAndFound,    // Its path, or that of its entries, was lost, so it is a child of the root.
  kUncertainWrite,  // See pb::UncertainWrites.
  kUnsealed,        // Its sealed tree may have changed.
};

using Findings = std::set<std::pair<Finding, std::string>>;  // Each with its path.

struct RepairPlan {
  std::map<ShardId, std::vector<pb::Repair>> repairs;
  Findings findings;
  uint64_t duplicate_count = 0;  // Of the entries that it removes, since another shard has them.

  pb::Repair& AddRepair(ShardId shard) { return repairs[shard].emplace_back(); }
};

// garbage_repairs.cc
// Gives the offline shards the newest garbage settings, and the suspensions of the online shards.
// Adds Repair.skip_counters if an earlier release began the recovery.
RepairPlan PlanGarbageConfiguration(const PartitionGraph& graph);
// Returns true if only `recovered_shards` can have received the last change of those settings.
bool MayLackGarbageSettings(const PartitionGraph& graph, const std::set<ShardId>& recovered_shards);

// transaction_repairs.cc
// Commits the intents that a committed record names, if an offline shard has either of them.
RepairPlan PlanCommitDelivery(const PartitionGraph& graph);
// Ends all other transactions on the offline shards. Their outcome is unknown, so an intent commits
// only if it has entries that exist nowhere else.
RepairPlan PlanIntentResolution(const PartitionGraph& graph, std::string_view online_ids);

// overlap_repairs.cc
// Leaves at most one copy of each hash of a directory, and at most one link.
RepairPlan PlanOverlapRemoval(const PartitionGraph& graph, std::string_view online_ids);

// tree_repairs.cc
// Returns the next step toward one tree that holds all partitions, without a gap or a wrong prefix.
RepairPlan PlanTreeRepair(const PartitionGraph& graph);

// directory_repairs.cc
// Gives the entry and the fragments of each boundary its newest attributes, and removes each seal
// that a partition of its tree lacks.
RepairPlan PlanDirectoryRepair(const PartitionGraph& graph);

// route_repairs.cc
// Gives the partitions of the offline shards a version above `min_version` and above all that their
// lost logs may have issued, and makes every hint lead to its partition.
RepairPlan PlanRouteReset(const PartitionGraph& graph, uint64_t min_version);

}  // namespace ridgeway::recovery
