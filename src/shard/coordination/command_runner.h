#pragma once

#include <deque>
#include <optional>
#include <set>
#include <string>

#include "shard/coordination/conflict_queue.h"
#include "shard/coordination/shard_caller.h"
#include "shard/state/apply_command.h"

namespace ridgeway {

// Proposes the leader's commands and delivers their replies. A command that meets a conflict waits
// and is proposed again, unless it prepares a transaction that is younger than the lock's holder
// (wait-die).
class CommandRunner {
 public:
  CommandRunner(const ShardContext& context, ConflictQueue& conflicts)
      : context_(context), conflicts_(conflicts) {}

  // `done`, which may be null, runs directly after the command is applied. It never runs if the
  // leadership ends first. A command that is too large for the log has the outcome FAILED.
  void Run(const pb::ShardCommand& command, ShardReplyCallback done);

  // Like Run, for the prepare of a pin. The outcome is CONFLICT if it would cancel a handover.
  void RunYieldingPin(const pb::ShardCommand& command, ShardReplyCallback done);

  // `version` is one that the cluster has reached. Each later proposal applies at it or above.
  void RaiseFeatureVersion(uint32_t version);

  // Called for each applied command, in proposal order.
  void OnCommandApplied(std::string_view entry, CommandResult result);

  // `callback` proposes the writes that stopped waiting before a command did, so they stay ahead.
  void SetRetryCallback(Task callback) { before_retry_ = std::move(callback); }

  ConflictQueue& conflicts() { return conflicts_; }

  // The time from proposal to apply of the last command.
  Duration commit_latency() const { return commit_latency_; }

 private:
  struct Proposal {
    size_t entry_bytes = 0;
    raft::ProposalPriority priority{};
    TimePoint wait_deadline;
    ShardReplyCallback done;
    std::optional<std::string> yielding_prefix;  // Of RunYieldingPin.
    TimePoint proposal_time;
  };

  void PauseUpdatesForHandover(const pb::ShardCommand& command, ShardReplyCallback& done);
  void TrackProposedHold(const pb::ShardCommand& command, ShardReplyCallback& done);
  bool HasHandoverBelow(std::string_view prefix) const;
  void DeferConflictReply(ShardReplyCallback done);
  void Propose(std::string_view entry, Proposal proposal);

  const ShardContext& context_;
  ConflictQueue& conflicts_;
  std::deque<Proposal> proposed_;
  std::multiset<std::string> proposed_hold_paths_;  // Of the commands that are not applied yet.
  Duration commit_latency_{};
  uint32_t proposed_feature_version_ = context_.state.feature_version;
  Task before_retry_ = [] {};
  CallbackGuard guard_;
};

}  // namespace ridgeway
