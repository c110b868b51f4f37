#include "bench/measure/shard_latencies.h"

#include <algorithm>
#include <map>

namespace ridgeway::bench {
namespace {

ShardRole GetRole(const ShardPlacement& placement, const std::set<NodeId>& nodes) {
  if (nodes.contains(placement.leader)) return ShardRole::kLeader;
  const bool has_replica =
      std::ranges::any_of(placement.replicas, [&](NodeId node) { return nodes.contains(node); });
  return has_replica ? ShardRole::kFollower : ShardRole::kNone;
}

}  // namespace

void ShardLatency::Merge(const ShardLatency& other) {
  lookup.Merge(other.lookup);
  write.Merge(other.write);
}

std::array<ShardGroup, kShardRoleCount> GroupShardsByRole(
    const ShardLatencies& latencies, const std::vector<ShardPlacement>& placements,
    const std::set<NodeId>& nodes, Duration begin, Duration end) {
  std::map<ShardId, ShardRole> roles;
  for (const ShardPlacement& placement : placements) {
    if (placement.time >= end) break;
    ShardRole& role = roles[placement.shard];
    role = std::max(placement.time <= begin ? ShardRole::kNone : role, GetRole(placement, nodes));
  }
  std::array<ShardGroup, kShardRoleCount> groups;
  for (const auto& [shard, role] : roles) ++groups[static_cast<size_t>(role)].shard_count;
  for (ShardId shard = 0; shard < latencies.size(); ++shard) {
    groups[static_cast<size_t>(roles[shard])].latency.Merge(latencies[shard]);
  }
  return groups;
}

}  // namespace ridgeway::bench
