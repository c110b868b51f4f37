#include "raft/hosting/replica_directory.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/coverage.h"
#include "base/injected_bug.h"
#include "raft/incarnation.h"

namespace ridgeway::raft {
namespace {

// Such a replica may have applied entries that the new incarnation lacks, so it cannot catch up.
bool HasLogOfEarlierIncarnation(const ReplicaState& state, const Message& message) {
  return GetIncarnation(message.term) > GetIncarnation(state.term) &&
         state.log.GetLastIndex() > 0 && !IsBugInjected("keep_log_of_earlier_incarnation");
}

}  // namespace

Status ReplicaDirectory::Restore(std::map<GroupId, RecoveredGroup>&& groups) {
  for (auto& [id, group] : groups) {
    std::optional<GroupMetadata> metadata = DecodeGroupMetadata(group.metadata);
    if (!metadata || !std::ranges::all_of(group.entries, IsValidEntry, ViewEntry)) {
      return Status(ErrorCode::kVersionMismatch,
                    fmt::format("the log of group {} has an unknown format", id));
    }
    if (metadata->is_removed) {
      tombstones_[id] = {group.hard_state, *std::move(metadata)};
      // A crash may have interrupted the removal.
      Status status = host_.file_system.Remove(GetSnapshotFileName(id));
      if (!status.ok() && status.code() != ErrorCode::kNotFound) return status;
      if (!group.entries.empty()) uncleared_tombstones_.push_back(id);
    } else {
      recovered_groups_[id] = {group.hard_state, *std::move(metadata),
                               LogPosition{group.base_term, group.base_index},
                               std::move(group.entries), group.last_omitted_index};
    }
  }
  return Status();
}

void ReplicaDirectory::StartRecoveredReplicas() {
  for (const GroupId id : std::exchange(uncleared_tombstones_, {})) host_.log->Reset(id, 0, 0);
  // Nothing else uses the scan executor yet, so two snapshots load at a time.
  bool uses_scan_executor = false;
  for (auto& [id, group] : std::exchange(recovered_groups_, {})) {
    HostedReplica& replica = replicas_.try_emplace(id, host_, id, group).first->second;
    group = {};
    replica.GetSnapshots().Load(uses_scan_executor ? BackgroundExecutor::kScan
                                                   : BackgroundExecutor::kRecovery);
    uses_scan_executor = !uses_scan_executor;
  }
}

uint64_t ReplicaDirectory::MeasureStoredSnapshots() const {
  uint64_t total_bytes = 0;
  for (const auto& [id, group] : recovered_groups_) {
    total_bytes += MeasureSnapshotFile(host_.file_system, id);
  }
  return total_bytes;
}

HostedReplica* ReplicaDirectory::FindReplica(GroupId id) {
  const auto replica = replicas_.find(id);
  return replica == replicas_.end() ? nullptr : &replica->second;
}

void ReplicaDirectory::Bootstrap(GroupId id, const std::vector<NodeId>& voters,
                                 const LogStart& start) {
  RIDGEWAY_CHECK(id <= kMaxShard && voters.size() <= kMaxMemberCount / 2);
  RIDGEWAY_CHECK(ContainsNode(voters, host_.node) && !ContainsNode(voters, kNoNode));
  if (tombstones_.contains(id)) return;
  HostedReplica* replica = FindReplica(id);
  if (replica == nullptr) replica = &CreateReplica(id, kNoNode);
  Consensus& consensus = replica->UpdateConsensus();
  // The group is newer than any copy, and each of its voters may have moved with one.
  if (consensus.GetState().log.GetLastIndex() == 0 && consensus.GetState().IsUnverifiedCopy()) {
    consensus.SetTrustedEpoch(host_.rollback_detector.GetUntrustedEpoch());
  }
  consensus.Bootstrap(voters, start);
}

Status ReplicaDirectory::Reform(GroupId id, uint64_t incarnation, std::string_view first_command,
                                LogIndex first_overwritten_index) {
  RIDGEWAY_CHECK(id <= kMaxShard && incarnation <= kMaxIncarnation);
  HostedReplica* replica = FindReplica(id);
  if (replica == nullptr) replica = &CreateReplica(id, kNoNode);
  if (!replica->GetSnapshots().HasState()) {
    return Status(ErrorCode::kUnavailable,
                  fmt::format("the snapshot of group {} is not loaded on this node", id));
  }
  replica->UpdateConsensus().Reform(incarnation, first_command, first_overwritten_index);
  return Status();
}

void ReplicaDirectory::HandleMessage(NodeId sender, const DiskVersion& disk_version,
                                     const Message& message) {
  if (message.type == MessageType::kRecoveryQuery) {
    return AnswerRecoveryQuery(sender, disk_version, message);
  }
  if (message.type == MessageType::kMembershipQuery || message.type == MessageType::kPreVote) {
    NotifyIfRemoved(sender, message.group);
  }
  HostedReplica* replica = FindReplica(message.group);
  if (replica != nullptr && HasLogOfEarlierIncarnation(replica->GetState(), message)) {
    if (!host_.handler.AcceptsIncarnationFrom(sender)) return;
    RIDGEWAY_COVER("raft.earlier_incarnation_discarded");
    RemoveReplica(*std::exchange(replica, nullptr),
                  {.position = {.term = GetFirstTerm(GetIncarnation(message.term))}});
  }
  if (replica == nullptr) {
    if (!ShouldCreateReplica(message) || !host_.handler.AcceptsReplicaFrom(sender, message.group))
      return;
    RIDGEWAY_COVER("raft.replica_created_by_peer");
    replica = &CreateReplica(message.group, sender);
  }
  if (message.type == MessageType::kRemoval) return HandleRemoval(*replica, sender, message);
  replica->RecordPeerBoot(sender, disk_version.boot_nonce);
  replica->HandleMessage(sender, message);
}

HostedReplica& ReplicaDirectory::CreateReplica(GroupId id, NodeId creator) {
  PersistentState persistent{
      .metadata = {.trusted_epoch = host_.rollback_detector.GetFirstEpoch()}};
  if (auto tombstone = tombstones_.extract(id)) {
    RIDGEWAY_COVER("raft.replica_added_again");
    persistent = std::move(tombstone.mapped());
    persistent.hard_state.commit_index = 0;
    persistent.metadata.is_removed = false;
    persistent.metadata.membership = {};
    host_.log->Reset(id, 0, 0);
    host_.log->SetHardState(id, persistent.hard_state);
  }
  persistent.metadata.creator = creator;
  host_.log->SetGroupMetadata(id, EncodeGroupMetadata(persistent.metadata));
  return replicas_.try_emplace(id, host_, id, persistent).first->second;
}

// A pre-vote creates the voter that missed the bootstrap, if the leader is gone by then.
bool ReplicaDirectory::ShouldCreateReplica(const Message& message) const {
  const bool is_append = message.type == MessageType::kAppend;
  if (!is_append && message.type != MessageType::kPreVote) return false;
  const auto tombstone = tombstones_.find(message.group);
  if (tombstone == tombstones_.end()) return true;
  // Only a sender that knows of the removal can have added this node again.
  const LogPosition removal = tombstone->second.metadata.membership.position;
  if (GetIncarnation(message.term) > GetIncarnation(removal.term)) return true;
  return is_append ? message.commit_index > removal.index : message.position > removal;
}

void ReplicaDirectory::AnswerRecoveryQuery(NodeId sender, const DiskVersion& disk_version,
                                           const Message& query) {
  Message reply{.type = MessageType::kRecoveryReply, .group = query.group, .nonce = query.nonce};
  KnownPosition newest;
  uint64_t trusted_epoch = host_.rollback_detector.GetFirstEpoch();
  HostedReplica* replica = FindReplica(query.group);
  if (replica != nullptr) {
    const ReplicaState& state = replica->GetState();
    trusted_epoch = state.metadata.trusted_epoch;
    reply.flags = GetFlagIf(
        state.HasDiverged() || state.ConflictsWith(query.GetCommittedPosition()), kDiverged);
    reply.flags |=
        GetFlagIf(!state.is_recovering && state.last_skipped_term <= state.term, kHasCurrentTerm);
    reply.term = state.term;
    reply.SetCommittedPosition(state.GetCommittedPosition());
    newest = state.GetNewestKnownPosition();
  } else if (const auto tombstone = tombstones_.find(query.group); tombstone != tombstones_.end()) {
    reply.term = tombstone->second.hard_state.term;
    newest = tombstone->second.metadata.vote_floor;
    trusted_epoch = tombstone->second.metadata.trusted_epoch;
  }
  reply.flags |= GetFlagIf(host_.rollback_detector.IsEpochOfOtherFiles(trusted_epoch), kRecovering);
  reply.term = std::max(reply.term, newest.position.term);
  reply.position = newest.position;
  std::string payload;
  AppendBytes(host_.rollback_detector.EncodeEvidence(sender, disk_version), payload);
  AppendNodes(newest.voters, payload);
  if (replica != nullptr) {
    AppendTermBoundaries(replica->GetState().ListTermBoundaries(reply.commit_index), payload);
  }
  reply.payload = payload;
  if (replica == nullptr || !query.HasFlag(kRecovering)) return host_.outbox.Add(sender, reply);
  replica->UpdateConsensus().SendWhenEntriesDurable(sender, reply);
}

void ReplicaDirectory::NotifyIfRemoved(NodeId sender, GroupId id) {
  MembershipRecord record;
  LogPosition change_position;
  if (const HostedReplica* replica = FindReplica(id)) {
    const ReplicaState& state = replica->GetState();
    if (IsMember(state.GetMembership(), sender) || state.HasDiverged()) return;
    record = state.GetCommittedMembership();
    change_position = state.log.GetMembershipAt(state.commit_index).position;
  } else if (const auto tombstone = tombstones_.find(id); tombstone != tombstones_.end()) {
    record = tombstone->second.metadata.membership;
    change_position = record.position;
  }
  if (record.membership.voters.empty() || IsMember(record.membership, sender)) return;
  std::string payload;
  AppendMembershipRecord(record, payload);
  host_.outbox.Add(sender, {.type = MessageType::kRemoval,
                            .group = id,
                            .position = change_position,
                            .payload = payload});
}

void ReplicaDirectory::HandleRemoval(HostedReplica& replica, NodeId sender,
                                     const Message& removal) {
  ByteReader reader(removal.payload);
  MembershipRecord record = ReadMembershipRecord(reader);
  const ReplicaState& state = replica.GetState();
  // A newer membership in the local log means that this node may have been added since.
  if (!reader.ok() || IsMember(record.membership, host_.node) ||
      state.log.GetLatestMembership().position > record.position ||
      !replica.UpdateConsensus().PrepareToDiscardEntries(sender, removal.term, record)) {
    return;
  }
  std::vector<LogPosition> history = record.term_boundaries;
  history.push_back(record.position);
  if (!host_.handler.AcceptsRemovalFrom(sender, state.group, history)) return;
  RIDGEWAY_COVER("raft.replica_removed");
  RemoveReplica(replica, std::move(record));
}

void ReplicaDirectory::RemoveReplica(HostedReplica& replica, MembershipRecord record) {
  const ReplicaState& state = replica.GetState();
  const GroupId id = state.group;
  GroupMetadata metadata = state.metadata;
  metadata.is_removed = true;
  metadata.divergence = Divergence::kNone;
  metadata.is_state_mismatched = false;
  // If the node is added again, its empty log must not elect a candidate from before the removal.
  metadata.vote_floor.Merge({record.position, record.membership.voters});
  metadata.membership = std::move(record);
  host_.log->SetGroupMetadata(id, EncodeGroupMetadata(metadata));
  host_.log->Reset(id, 0, 0);
  tombstones_[id] = {{state.term, state.vote}, std::move(metadata)};
  replica.Retire();
  const auto detached_replica = replicas_.extract(id);  // Outlives its state machine.
  host_.handler.OnReplicaRemoved(id);
}

}  // namespace ridgeway::raft
