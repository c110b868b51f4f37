#pragma once

#include <optional>
#include <vector>

#include "raft/core/election.h"
#include "raft/core/follower.h"
#include "raft/core/leader.h"
#include "raft/core/position_rounds.h"
#include "raft/core/read_queue.h"
#include "raft/core/recovery.h"
#include "raft/incarnation.h"

namespace ridgeway::raft {

// The Raft protocol for one replica. Messages, ticks and disk completions go in; messages and disk
// requests go out through Environment. The owner calls Flush after any batch of inputs, and at
// GetDeadline.
class Consensus {
 public:
  Consensus(NodeId self, GroupId group, const Options& options, Environment& environment,
            const PersistentState& persistent);

  const ReplicaState& GetState() const { return state_; }
  Conditions& GetConditions() { return state_.conditions; }
  ReadQueue& GetReads() { return reads_; }
  PositionRounds& GetPositionRounds() { return position_rounds_; }

  // The usual time that the confirmation of a read takes. Zero before the first.
  Duration GetReadRoundTrip() const {
    return leader_ ? leader_->GetReadRounds().GetRoundTrip() : reads_.GetRoundTrip();
  }

  // Returns nullptr unless this replica leads. Any other call may invalidate the result.
  Leader* GetLeader() { return leader_ ? &*leader_ : nullptr; }
  const Leader* GetLeader() const { return leader_ ? &*leader_ : nullptr; }

  // Writes the first entry, which is the same on every voter. Does nothing if the replica has ever
  // had any state.
  void Bootstrap(const std::vector<NodeId>& voters, const LogStart& start = {});

  // See Host::ReformGroup.
  void Reform(uint64_t incarnation, std::string_view first_command,
              LogIndex first_overwritten_index);

  // Ignores the types that concern the host or the snapshots.
  void HandleMessage(NodeId sender, const Message& message);

  // Required before each message of `sender`. Returns true if this replica has stopped leading.
  bool RecordPeerBoot(NodeId sender, uint64_t boot_nonce);

  void HandleDurable(LogSequence sequence);
  void HandlePeerDisconnected(NodeId peer);

  // Runs every Options::tick_interval.
  void Tick();

  void Flush();

  // The part of Flush that new reads need.
  void FlushReads();

  TimePoint GetDeadline() const;

  // Makes a durable snapshot the base of the log. Keeps the later entries if the log contains
  // `position`. `membership` is in effect there.
  void AdoptSnapshot(LogPosition position, const MembershipRecord& membership);

  // Becomes a follower of `term`, if that is later than the current one.
  void AdoptTerm(uint64_t term);

  // Commits up to `position` if the log has it. Requires that a replica has committed it in the
  // current term or before.
  void LearnCommittedPosition(LogPosition position);

  // The owner must then read the unapplied entries from the disk.
  void EvictCommittedEntries() { state_.log.TrimCache(state_.commit_index, 0); }

  // Becomes a follower of the current term that knows no leader.
  void StepDown();

  // Starts recovery anew after the disk epoch has changed.
  void RestartRecovery();
  bool IsBlockedAsCopy() const { return recovery_ && recovery_->IsBlockedAsCopy(); }

  // See Conditions::is_state_mismatched. Unless `may_store`, a restart clears it.
  void SetStateMismatched(bool is_mismatched, bool may_store);

  // See GroupMetadata::trusted_epoch.
  void SetTrustedEpoch(uint64_t epoch);

  // Returns false, and records a conflict with `sender`, if the replica must keep its entries or
  // `history`, which is to replace them, contradicts them.
  bool PrepareToDiscardEntries(NodeId sender, uint64_t sender_term,
                               const MembershipRecord& history);

  void SendWhenEntriesDurable(NodeId peer, const Message& message) {
    state_.SendWhenEntriesDurable(peer, message);
  }

 private:
  static constexpr uint64_t kCacheIdleTickCount = 25;
  static constexpr Duration kConflictLifetime = 10s;  // In a replica that has a leader.

  bool ShowsConflict(NodeId sender, const Message& message) const;
  void RejectEarlierLeader(NodeId leader);
  void HandleCurrentTermMessage(NodeId sender, const Message& message);
  void HandleReadReply(NodeId leader, const Message& reply);
  void AdvanceRecovery();
  void SendReadRequest();
  void UpdateLeader();
  void TrimIdleCache();

  ReplicaState state_;
  Election election_{state_};
  Follower follower_{state_};
  ReadQueue reads_{state_};
  PositionRounds position_rounds_{state_, reads_.GetNonce()};
  std::optional<Recovery> recovery_;
  std::optional<Leader> leader_;
  bool is_preferred_leader_ = false;
  LogIndex last_index_at_tick_ = 0;
  uint64_t idle_tick_count_ = 0;
};

}  // namespace ridgeway::raft
