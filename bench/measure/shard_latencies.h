#pragma once

#include <array>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "bench/measure/histogram.h"

// Latencies by shard, which separate the paths that a fault affects from the others.
namespace ridgeway::bench {

struct ShardLatency {
  CoarseHistogram lookup;
  CoarseHistogram write;

  void Merge(const ShardLatency& other);
};

// One window's requests, indexed by the shard of their last attempt. Element 0 has the requests
// that failed without a route.
using ShardLatencies = std::vector<ShardLatency>;

// A shard's nodes from `time` until its next record.
struct ShardPlacement {
  Duration time{0};
  ShardId shard = 0;
  NodeId leader = kNoNode;
  std::vector<NodeId> replicas;
};

// The role that a set of nodes has in a shard, in ascending order of a fault's effect.
enum class ShardRole : uint8_t { kNone, kFollower, kLeader };
inline constexpr size_t kShardRoleCount = 3;

struct ShardGroup {
  size_t shard_count = 0;
  ShardLatency latency;
};

// Sums `latencies` by the highest role that `nodes` had in each shard from `begin` to `end`.
// `placements` must be sorted by time. Returns the groups in the order of ShardRole. A request
// without a route counts as kNone.
std::array<ShardGroup, kShardRoleCount> GroupShardsByRole(
    const ShardLatencies& latencies, const std::vector<ShardPlacement>& placements,
    const std::set<NodeId>& nodes, Duration begin, Duration end);

}  // namespace ridgeway::bench
