#pragma once

#include <map>
#include <vector>

#include "raft/hosting/hosted_replica.h"

namespace ridgeway::raft {

// The replicas and tombstones of a host: creates and destroys replicas, routes messages to them,
// and answers the queries that a node must answer even without a replica.
class ReplicaDirectory {
 public:
  explicit ReplicaDirectory(HostContext& host) : host_(host) {}

  // Validates and keeps the groups on disk, for StartRecoveredReplicas.
  Status Restore(std::map<GroupId, RecoveredGroup>&& groups);
  void StartRecoveredReplicas();

  // See Host::MeasureStoredSnapshots.
  uint64_t MeasureStoredSnapshots() const;

  std::map<GroupId, HostedReplica>& GetReplicas() { return replicas_; }
  const std::map<GroupId, HostedReplica>& GetReplicas() const { return replicas_; }

  // Returns nullptr if there is none.
  HostedReplica* FindReplica(GroupId id);

  // See Host::BootstrapGroup.
  void Bootstrap(GroupId id, const std::vector<NodeId>& voters, const LogStart& start);

  // See Host::ReformGroup.
  Status Reform(GroupId id, uint64_t incarnation, std::string_view first_command,
                LogIndex first_overwritten_index);

  // `disk_version` is from the packet that carried `message`.
  void HandleMessage(NodeId sender, const DiskVersion& disk_version, const Message& message);

 private:
  HostedReplica& CreateReplica(GroupId id, NodeId creator);
  bool ShouldCreateReplica(const Message& message) const;
  void AnswerRecoveryQuery(NodeId sender, const DiskVersion& disk_version, const Message& query);
  void NotifyIfRemoved(NodeId sender, GroupId id);
  void HandleRemoval(HostedReplica& replica, NodeId sender, const Message& removal);
  void RemoveReplica(HostedReplica& replica, MembershipRecord record);

  HostContext& host_;
  std::map<GroupId, PersistentState> recovered_groups_;
  std::map<GroupId, HostedReplica> replicas_;
  std::map<GroupId, PersistentState> tombstones_;  // Each has an empty log.
  std::vector<GroupId> uncleared_tombstones_;      // Their entries are still in the shared log.
};

}  // namespace ridgeway::raft
