#include "controller/cluster_map.h"

#include <absl/algorithm/container.h>
#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include "ridgeway/entry.h"

namespace ridgeway {
namespace {

std::pair<EntryId, NameHash> GetPartitionKey(const pb::Route& route) {
  return {route.directory_id(), route.first_hash()};
}

// Requires equal partition keys.
bool IsSameRoute(const pb::Route& left, const pb::Route& right) {
  return left.version() == right.version() && left.last_hash() == right.last_hash() &&
         left.prefix() == right.prefix();
}

template <typename Records>
const typename Records::mapped_type* FindRecord(const Records& records, uint32_t id) {
  const auto found = records.find(id);
  return found == records.end() ? nullptr : &found->second;
}

}  // namespace

const pb::NodeRecord* ClusterMap::FindNode(NodeId node) const { return FindRecord(nodes_, node); }

const pb::GroupRecord* ClusterMap::FindGroup(GroupId group) const {
  return FindRecord(groups_, group);
}

bool ClusterMap::IsNodeRevoked(NodeId node) const {
  if (const pb::NodeRecord* record = FindNode(node)) return record->is_revoked();
  return absl::c_any_of(settings_.skipped_ids(), [&](const pb::SkippedIds& skipped) {
    return skipped.first_node() <= node && node <= skipped.last_node();
  });
}

NodeId ClusterMap::GetNextNodeId() const {
  NodeId last_id = nodes_.empty() ? kNoNode : nodes_.rbegin()->first;
  for (const pb::SkippedIds& skipped : settings_.skipped_ids()) {
    last_id = std::max(last_id, skipped.last_node());
  }
  return last_id + 1;
}

pb::SkippedIds ClusterMap::GetLastRecoveryBefore(ShardId shard) const {
  pb::SkippedIds last;
  for (const pb::SkippedIds& skipped : settings_.skipped_ids()) {
    if (shard >= skipped.first_shard()) last = skipped;
  }
  return last;
}

uint64_t ClusterMap::GetControllerRecoveryTimeSeconds() const {
  return settings_.skipped_ids().empty() ? 0 : settings_.skipped_ids().rbegin()->time_s();
}

uint64_t ClusterMap::GetClusterIncarnation() const {
  constexpr int kRevokedCountBits = 20;
  return (GetControllerRecoveryTimeSeconds() << kRevokedCountBits) +
         absl::c_count_if(nodes_, [](const auto& item) { return item.second.is_revoked(); });
}

const ClusterMap::ShardRoutes& ClusterMap::GetShardRoutes(ShardId shard) const {
  static const ShardRoutes kNoRoutes;
  const auto* known = FindRecord(routes_, shard);
  return known == nullptr ? kNoRoutes : **known;
}

ClusterMap::ShardRoutes& ClusterMap::UnshareShardRoutes(ShardId shard) {
  const ShardRoutes& current = GetShardRoutes(shard);
  std::shared_ptr<const ShardRoutes>& routes = routes_[shard];
  if (routes.use_count() != 1) routes = std::make_shared<ShardRoutes>(current);
  return *std::const_pointer_cast<ShardRoutes>(routes);
}

uint64_t ClusterMap::GetRouteVersion(ShardId shard) const { return GetShardRoutes(shard).version; }

bool ClusterMap::CanApplyRoutes(const pb::RouteDelta& delta) const {
  const ShardRoutes& known = GetShardRoutes(delta.shard());
  const std::pair base(delta.base_version(), delta.base_part_count());
  return base == std::pair(known.version, known.part_count) &&
         base < std::pair(delta.version(), delta.part_count());
}

pb::RouteDelta ClusterMap::DiffRoutes(ShardId shard, uint64_t route_version,
                                      const std::vector<pb::Route>& routes) const {
  const ShardRoutes& known = GetShardRoutes(shard);
  pb::RouteDelta delta;
  delta.set_shard(shard);
  delta.set_base_version(known.version);
  delta.set_base_part_count(known.part_count);
  delta.set_version(route_version);
  size_t added_bytes = 0;
  absl::btree_set<std::pair<EntryId, NameHash>> current_keys;
  for (const pb::Route& route : routes) {
    if (route.prefix().size() > kMaxPathBytes) continue;
    current_keys.insert(GetPartitionKey(route));
    const auto previous = known.routes.find(GetPartitionKey(route));
    if (previous != known.routes.end() && IsSameRoute(previous->second, route)) continue;
    if (added_bytes < kRouteDeltaBytes) {
      added_bytes += route.ByteSizeLong();
      *delta.add_added() = route;
    } else {
      delta.set_version(known.version);
      delta.set_part_count(known.part_count + 1);
    }
  }
  for (const auto& [key, route] : known.routes) {
    if (current_keys.contains(key)) continue;
    pb::Route& removed = *delta.add_removed();
    removed.set_directory_id(key.first);
    removed.set_first_hash(key.second);
  }
  return delta;
}

void ClusterMap::ApplyDelta(const pb::MapDelta& delta) {
  for (const pb::MapChange& change : delta.changes()) ApplyChange(change);
  version_ = delta.version();
}

void ClusterMap::ApplyChange(const pb::MapChange& change) {
  if (change.has_node()) {
    nodes_[change.node().id()] = change.node();
  } else if (change.has_erased_node()) {
    nodes_.erase(change.erased_node());
  } else if (change.has_group()) {
    groups_[change.group().id()] = change.group();
  } else if (change.has_settings()) {
    settings_ = change.settings();
  } else if (change.has_routes()) {
    const pb::RouteDelta& delta = change.routes();
    ShardRoutes& known = UnshareShardRoutes(delta.shard());
    known.version = delta.version();
    known.part_count = delta.part_count();
    for (const pb::Route& route : delta.removed()) known.routes.erase(GetPartitionKey(route));
    for (const pb::Route& route : delta.added()) known.routes[GetPartitionKey(route)] = route;
  }
}

pb::MapDelta ClusterMap::CreateSnapshot() const {
  pb::MapDelta snapshot;
  CreateSnapshotPart(0, SIZE_MAX, snapshot);
  return snapshot;
}

pb::MapDelta ClusterMap::CreateSnapshotWithoutRoutes() const {
  pb::MapDelta snapshot;
  snapshot.set_version(version_);
  *snapshot.add_changes()->mutable_settings() = settings_;
  for (const auto& [id, node] : nodes_) *snapshot.add_changes()->mutable_node() = node;
  for (const auto& [id, group] : groups_) *snapshot.add_changes()->mutable_group() = group;
  return snapshot;
}

uint64_t ClusterMap::CreateSnapshotPart(uint64_t route_offset, size_t max_bytes,
                                        pb::MapDelta& part) const {
  part = route_offset == 0 ? CreateSnapshotWithoutRoutes() : pb::MapDelta();
  part.set_version(version_);
  uint64_t route_index = 0;
  size_t total_bytes = 0;
  for (const auto& [shard, known] : routes_) {
    if (route_index + known->routes.size() < route_offset) {
      route_index += known->routes.size();
      continue;
    }
    pb::RouteDelta& delta = *part.add_changes()->mutable_routes();
    delta.set_shard(shard);
    delta.set_version(known->version);
    delta.set_part_count(known->part_count);
    for (const auto& [key, route] : known->routes) {
      if (total_bytes >= max_bytes) return route_index;
      if (route_index++ < route_offset) continue;
      total_bytes += (*delta.add_added() = route).ByteSizeLong();
    }
  }
  return 0;
}

void MarkRemoved(pb::NodeRecord& node) {
  node.set_lifecycle(pb::NodeRecord::REMOVED);
  node.set_up(false);
  node.clear_is_removal_pending();
  const std::string boot_id = node.process().boot_id();  // For ClockAttribution::IsLastHost.
  node.clear_process();
  if (!boot_id.empty()) node.mutable_process()->set_boot_id(boot_id);
}

std::vector<NodeId> GetReplicaNodes(const pb::GroupRecord& group) {
  std::vector<NodeId> nodes;
  for (const auto* list :
       {&group.observed().voters(), &group.observed().learners(), &group.target_voters()}) {
    for (const NodeId node : *list) {
      if (!absl::c_linear_search(nodes, node)) nodes.push_back(node);
    }
  }
  return nodes;
}

bool HasAnyReplica(const ClusterMap& map, NodeId node) {
  return absl::c_any_of(map.groups(), [&](const auto& item) {
    return absl::c_linear_search(GetReplicaNodes(item.second), node);
  });
}

bool IsShardDisputed(const ClusterMap& map, ShardId shard) {
  return absl::c_any_of(map.settings().disputes(), [&](const pb::OwnershipDispute& dispute) {
    return absl::c_linear_search(dispute.shards(), shard);
  });
}

bool HasTargetMembership(const pb::GroupRecord& group, const pb::GroupObservation& observed) {
  return observed.learners().empty() && absl::c_equal(observed.voters(), group.target_voters());
}

NodeId GetDesiredLeader(const pb::GroupRecord& group) {
  return absl::c_linear_search(group.target_voters(), group.leader_override())
             ? group.leader_override()
             : group.preferred_leader();
}

std::string GetGroupName(GroupId group) {
  return group == kControllerGroup ? "the controller" : fmt::format("shard {}", group);
}

}  // namespace ridgeway
