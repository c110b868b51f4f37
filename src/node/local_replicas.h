#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <optional>

#include "controller/controller.h"
#include "node/node_options.h"
#include "raft/host.h"
#include "shard/replica.h"

namespace ridgeway {

// The node's Raft host and the state machines on it. It creates the new groups that the cluster map
// assigns to the node, and takes the groups that the node leads to their target membership.
class LocalReplicas final : private raft::Host::Handler {
 public:
  struct Member {
    raft::Group* group = nullptr;
    std::optional<ReplicaContext> context;
    std::unique_ptr<Replica> replica;        // Null for the controller.
    std::unique_ptr<Controller> controller;  // Null for a shard.
    NodeId leader = kNoNode;                 // As last logged.
  };

  struct Dependencies {
    const NodeOptions& options;
    const ClusterMap& map;
    const ControllerContext& controller_context;
    ReplicaContext replica_context;
    std::function<void(GroupId)> on_group_changed;  // Its leader or its membership.
    std::function<bool(NodeId)> contains_map_of;    // See MapRelay::ContainsMapOf.
    std::function<bool(NodeId)> has_conflicting_map;
  };

  LocalReplicas(const NodeRuntime& runtime, NodeId local_node, Dependencies dependencies);
  ~LocalReplicas() override;

  // Opens the log, as raft::Host::Open does, and starts the replicas. The other methods need this.
  // Also fails as CheckSnapshotsFitMemory does.
  Status Open(raft::Transport& transport, std::string log_owner);

  raft::GroupCaller& caller() const { return dependencies_.replica_context.caller; }
  raft::Host& host() { return *host_; }
  const raft::Host& host() const { return *host_; }
  const absl::btree_map<GroupId, std::unique_ptr<Member>>& members() const { return members_; }

  // Each returns null or nothing if the node has no such replica.
  Replica* FindReplica(ShardId shard) const;
  std::optional<NodeId> FindLeader(GroupId group) const;

  // Null unless the local replica leads.
  raft::CallHandler* FindLeaderHandler(GroupId group) const;

  // True if a replica has committed a later term than the map records for its group, but lacks the
  // recorded entry. Only a rollback of disks causes that.
  bool HasForkedReplica() const;

  // True if a replica conflicts with a peer's, or with the map.
  bool HasLogConflict() const;

  // Summed over all replicas that this process has had.
  ReplicaMetrics GetTotalMetrics() const;

  uint32_t GetFeatureVersion() const override { return dependencies_.map.GetFeatureVersion(); }
  uint64_t memory_limit_bytes() const { return dependencies_.options.memory_limit_bytes; }

  // Publishes `local_budget`, and renews the budget in each replica's context.
  void UpdateMemoryBudgets(const MemoryBudget& local_budget);

  // Sets the space limits in each replica's context. `local_level` is that of this node.
  void UpdateSpaceLimits(SpaceLevel local_level);

  void OnMapChanged(const pb::MapDelta& change);

  // The copy of the map is at least as new as the start of this process. Until then it may be an
  // old disk's, and the node does not act on it.
  void TrustMap();

  // Does nothing unless the local replica leads.
  void TransferLeadership(GroupId group, NodeId target);

 private:
  raft::StateMachine& CreateStateMachine(GroupId id, raft::Group& group) override;
  bool AcceptsReplicaFrom(NodeId peer, GroupId id) override;
  bool AcceptsRemovalFrom(NodeId peer, GroupId id,
                          const std::vector<raft::LogPosition>& history) override;
  bool AcceptsIncarnationFrom(NodeId peer) override { return dependencies_.contains_map_of(peer); }
  void OnReplicaRemoved(GroupId id) override;
  void OnGroupChanged(GroupId id) override;
  void OnFatalError(const Status& error) override { dependencies_.options.on_fatal_error(error); }

  const Member* FindMember(GroupId group) const;
  bool IsOutsideMapHistory() const;
  SpaceLevel GetSpaceLevel(const raft::Group& group) const;
  void BootstrapIfNew(const pb::GroupRecord& record);
  void ScheduleReconciliation();
  void Reconcile();

  // Returns the delay after which to call it again, or Duration::max() if nothing is left to do.
  Duration ReconcileMembership(raft::Group& group, const pb::GroupRecord& record);

  const NodeRuntime runtime_;
  const NodeId local_node_;
  const Dependencies dependencies_;
  std::unique_ptr<raft::Host> host_;
  absl::btree_map<GroupId, std::unique_ptr<Member>> members_;
  ReplicaMetrics removed_metrics_;
  SpaceLevel local_space_level_ = SpaceLevel::kAllWrites;
  bool trusts_map_ = false;
  Timer reconciliation_timer_;
};

}  // namespace ridgeway
