#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"

// Decides which nodes hold each group's replicas, and which of them should lead.
namespace ridgeway {

enum class NodeCondition : uint8_t {
  kAvailable,
  kSuspect,  // Silent, but not for long enough to be replaced.
  kExpired,  // It runs, but its certificate permits no new connection and no restart.
  kFailed,
  kDraining,
  kRemoved,
};

// Of a node that is not dead. See HealthTracker.
enum class PlacementHealth : uint8_t {
  kHealthy,
  kFaulty,    // It is no reliable voter, and the last choice as a destination.
  kReplaced,  // Its replicas also move away, where there is room.
};

struct PlacementNode {
  NodeId id = kNoNode;
  std::string failure_domain;
  NodeCondition condition = NodeCondition::kAvailable;
  uint64_t resident_bytes = 0;
  uint64_t memory_limit_bytes = 0;  // 0 if unknown.
  uint64_t free_disk_bytes = 0;     // 0 if unknown.
  bool is_out_of_space = false;     // Its shards refuse creates.
  // Within the failure domain. Nodes without one share no host.
  std::optional<size_t> host_index;
  PlacementHealth health = PlacementHealth::kHealthy;
  bool is_down = false;  // A suspect node may merely not have reported to a new leader yet.
};

struct PlacementGroup {
  GroupId id = 0;
  std::vector<NodeId> target_voters;
  std::vector<NodeId> voters;  // As last observed.
  NodeId preferred_leader = kNoNode;
  bool has_leader = false;  // Without one, the membership cannot change.
  uint64_t entry_count = 0;
  uint64_t memory_bytes = 0;
  uint64_t trash_bytes = 0;           // A part of `memory_bytes`.
  std::vector<NodeId> stalled_nodes;  // Recent destinations that did not catch up in time.
};

struct PlacementInput {
  std::vector<PlacementNode> nodes;    // Includes every node that a group names.
  std::vector<PlacementGroup> groups;  // The controller, then the shards in order.
  uint32_t replica_count = 3;
  uint32_t initial_node_count = 1;
  // No node has joined, left, failed or returned lately. Moves that only improve the balance wait
  // for this.
  bool is_stable = false;
};

// The new target of an existing group, or of a new shard.
struct PlacementAction {
  enum class Kind : uint8_t { kCreateShard, kChangeVoters, kChangeLeader };

  Kind kind = Kind::kChangeVoters;
  GroupId group = 0;
  std::vector<NodeId> voters;  // Sorted.
  NodeId preferred_leader = kNoNode;
  std::string reason;
};

// A pure function. Returns at most one action for each group, and none for a balanced cluster.
std::vector<PlacementAction> PlanPlacement(const PlacementInput& input);

// Returns, by failure domain, the groups whose repair or drain waits for it: its nodes are down,
// draining or full, and a replica in any other domain would lower the group's fault tolerance.
std::map<std::string, std::set<GroupId>> FindAwaitedDomains(const PlacementInput& input);

}  // namespace ridgeway
