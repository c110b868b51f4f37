#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/feature_version.h"
#include "base/ids.h"
#include "base/name_hash.h"
#include "protocol/cluster_map.pb.h"

namespace ridgeway {

// A route delta ends after the added route that reaches this size.
inline constexpr size_t kRouteDeltaBytes = 256 << 10;

// The nodes, the placement of the groups, the routes and the settings, at one version. Two maps of
// one cluster with the same version and lineage are equal. Copies share each shard's routes until
// those change, so one thread must make, change and destroy them all. Another thread may read a
// copy.
class ClusterMap {
 public:
  struct ShardRoutes {
    uint64_t version = 0;  // See pb::RouteDelta.
    uint32_t part_count = 0;
    absl::btree_map<std::pair<EntryId, NameHash>, pb::Route> routes;
  };

  using RoutesByShard = std::map<ShardId, std::shared_ptr<const ShardRoutes>>;

  uint64_t version() const { return version_; }
  const pb::ClusterSettings& settings() const { return settings_; }
  const std::map<NodeId, pb::NodeRecord>& nodes() const { return nodes_; }
  const std::map<GroupId, pb::GroupRecord>& groups() const { return groups_; }
  const RoutesByShard& routes() const { return routes_; }

  // Each returns null if there is no such record. A record lives until it is replaced.
  const pb::NodeRecord* FindNode(NodeId node) const;
  const pb::GroupRecord* FindGroup(GroupId group) const;

  // Shards are numbered from 1 to this count.
  uint32_t GetShardCount() const { return groups_.empty() ? 0 : groups_.rbegin()->first; }

  // Every member supports this version, and no node that lacks it can become or remain one.
  uint32_t GetFeatureVersion() const {
    return std::max<uint32_t>(settings_.feature_version(), kOldestFeatureVersion);
  }

  // Also true for an id that a recovery of the controller has skipped.
  bool IsNodeRevoked(NodeId node) const;
  NodeId GetNextNodeId() const;

  // Returns the last recovery of the controller before `shard` was or will be created, if any.
  pb::SkippedIds GetLastRecoveryBefore(ShardId shard) const;
  uint64_t GetControllerRecoveryTimeSeconds() const;  // Of the latest one, or 0.

  // That of ClusterLabel. A recovery of the controller raises it above those of lost maps too.
  uint64_t GetClusterIncarnation() const;

  // Returns no routes, at version 0, for a shard that has reported none.
  const ShardRoutes& GetShardRoutes(ShardId shard) const;
  uint64_t GetRouteVersion(ShardId shard) const;

  // Returns the delta that takes this map's routes of `shard` to `routes`, at `route_version`, or
  // its next part. Leaves out each route whose prefix exceeds kMaxPathBytes: only a scan reaches
  // such a partition, and it follows the shards' redirects.
  pb::RouteDelta DiffRoutes(ShardId shard, uint64_t route_version,
                            const std::vector<pb::Route>& routes) const;

  // True if `delta` was computed against the present routes of its shard, and advances them.
  bool CanApplyRoutes(const pb::RouteDelta& delta) const;

  // Applies the changes of `delta`, and adopts its version.
  void ApplyDelta(const pb::MapDelta& delta);

  // Leaves the version as it is.
  void ApplyChange(const pb::MapChange& change);

  pb::MapDelta CreateSnapshot() const;
  pb::MapDelta CreateSnapshotWithoutRoutes() const;

  // Sets `part` to about `max_bytes` of routes, from the one with index `route_offset`, and returns
  // the offset of the next part, or 0 after the last. The part at offset 0 also has the other
  // records. Applying all parts to an empty map reproduces this one.
  uint64_t CreateSnapshotPart(uint64_t route_offset, size_t max_bytes, pb::MapDelta& part) const;

 private:
  ShardRoutes& UnshareShardRoutes(ShardId shard);

  uint64_t version_ = 0;
  pb::ClusterSettings settings_;
  std::map<NodeId, pb::NodeRecord> nodes_;
  std::map<GroupId, pb::GroupRecord> groups_;
  RoutesByShard routes_;
};

// True if the node has reported at least once and was not removed.
inline bool IsClusterMember(const pb::NodeRecord& node) {
  return node.lifecycle() == pb::NodeRecord::ACTIVE || node.lifecycle() == pb::NodeRecord::DRAINING;
}

// Changes `node` to the record of a removed node.
void MarkRemoved(pb::NodeRecord& node);

// The nodes that have, or are about to have, a replica of `group`: the observed voters first.
std::vector<NodeId> GetReplicaNodes(const pb::GroupRecord& group);

// True if GetReplicaNodes of any group has `node`.
bool HasAnyReplica(const ClusterMap& map, NodeId node);

// True if a pb::OwnershipDispute names `shard`.
bool IsShardDisputed(const ClusterMap& map, ShardId shard);

// True if `observed` has exactly the target voters of `group`, and no learner.
bool HasTargetMembership(const pb::GroupRecord& group, const pb::GroupObservation& observed);

// The node that should lead `group`, or kNoNode if any will do.
NodeId GetDesiredLeader(const pb::GroupRecord& group);

// Returns "the controller" or "shard N".
std::string GetGroupName(GroupId group);

}  // namespace ridgeway
