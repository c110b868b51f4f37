#include "shard/coordination/command_runner.h"

#include "base/check.h"
#include "base/coverage.h"
#include "base/path.h"
#include "shard/coordination/optimistic_renames.h"
#include "shard/coordination/preparation.h"
#include "shard/state/command_entry.h"

namespace ridgeway {
namespace {

// Below the coordinator's prepare timeout, so that it learns of the conflict.
Duration GetMaxWaitTime(const ShardContext& context) { return GetPrepareTimeout(context) * 3 / 4; }

// An optimistic rename holds no other lock, so it can wait without a deadlock.
bool MustDie(const Conflict& conflict) {
  const auto* lock = std::get_if<LockConflict>(&conflict);
  return lock != nullptr && lock->own.number() != 0 && lock->own.number() < kMinOptimisticNumber &&
         IsOlder(lock->holder, lock->own);
}

// A client waits for several steps of a transaction in a row, so none waits for a batch. A handover
// holds the writes to a whole partition. Renames of files are too frequent for a log commit each.
raft::ProposalPriority GetPriority(const pb::ShardCommand& command) {
  using enum raft::ProposalPriority;
  switch (command.kind_case()) {
    case pb::ShardCommand::kPrepare:
      return command.prepare().transaction().number() < kMinOptimisticNumber ? kUrgent : kPrompt;
    case pb::ShardCommand::kDecide:
      return kUrgent;
    case pb::ShardCommand::kResolveBatch:
    case pb::ShardCommand::kFinish:
    case pb::ShardCommand::kReleaseResults:
    case pb::ShardCommand::kReclaimEntryCount:
      return kBatched;
    default:
      return kPrompt;
  }
}

// Returns the partition whose export `command` begins, holds or decides, or null.
const Partition* FindExportOfCommand(const ShardState& state, const pb::ShardCommand& command) {
  const pb::MigrateRequest& begin = command.begin_export();
  return command.has_begin_export() ? state.name_space.partitions().FindByDirectory(
                                          begin.directory_id(), begin.first_hash())
         : command.has_hold_export() ? state.FindExportedPartition(command.hold_export())
         : command.has_decide()      ? state.FindExportedPartition(command.decide().number())
                                     : nullptr;
}

}  // namespace

void CommandRunner::Run(const pb::ShardCommand& command, ShardReplyCallback done) {
  // Waiting could deadlock: a handover may wait for this transaction's lock on its destination.
  if (const pb::SubtreeIntent& subtree = command.prepare().subtree();
      subtree.action() == pb::SubtreeIntent::CHANGE && done &&
      conflicts_.AreUpdatesPaused(subtree.prefix())) {
    return DeferConflictReply(std::move(done));
  }
  PauseUpdatesForHandover(command, done);
  TrackProposedHold(command, done);
  const std::string entry = EncodeCommandEntry(command);
  Propose(entry, {entry.size(), GetPriority(command),
                  context_.loop.Now() + GetMaxWaitTime(context_), std::move(done)});
}

void CommandRunner::RunYieldingPin(const pb::ShardCommand& command, ShardReplyCallback done) {
  const std::string entry = EncodeCommandEntry(command);
  Propose(entry,
          {entry.size(), GetPriority(command), context_.loop.Now() + GetMaxWaitTime(context_),
           std::move(done), command.prepare().subtree().prefix()});
}

void CommandRunner::DeferConflictReply(ShardReplyCallback done) {
  context_.loop.Defer(guard_.Wrap([done = std::move(done)]() mutable {
    done(CommandResult::FromOutcome(pb::ShardReply::CONFLICT).reply);
  }));
}

// The export of a small partition, and an inline split, begin with their holds.
void CommandRunner::TrackProposedHold(const pb::ShardCommand& command, ShardReplyCallback& done) {
  const Partition* partition =
      command.has_decide() ? nullptr : FindExportOfCommand(context_.state, command);
  if (partition == nullptr && !command.has_split_and_export()) return;
  const auto path = proposed_hold_paths_.insert(
      partition != nullptr ? partition->prefix : command.split_and_export().path());
  done = [this, path, done = std::move(done)](const pb::ShardReply& reply) mutable {
    proposed_hold_paths_.erase(path);
    if (done) done(reply);
  };
}

bool CommandRunner::HasHandoverBelow(std::string_view prefix) const {
  return std::ranges::any_of(
             proposed_hold_paths_,
             [&](const std::string& path) { return HasPathPrefix(path, prefix); }) ||
         std::ranges::any_of(context_.state.name_space.partitions().FindBelow(prefix),
                             [](const Partition* partition) { return partition->outgoing.held; });
}

// The pause lasts from the proposal of a hold to that of the decision, so the log has no update
// between them. The export of a small partition begins with its hold. The merges that follow
// renames are too frequent to pause anything.
void CommandRunner::PauseUpdatesForHandover(const pb::ShardCommand& command,
                                            ShardReplyCallback& done) {
  const Partition* partition = FindExportOfCommand(context_.state, command);
  if (partition == nullptr || partition->created_by_rename) return;
  const uint64_t pause_id = partition->directory_id ^ partition->range.first;
  if (command.has_decide()) return conflicts_.ResumeUpdates(pause_id);
  conflicts_.PauseUpdates(partition->prefix, pause_id);
  if (!command.has_begin_export()) return;
  done = [this, pause_id, done = std::move(done)](const pb::ShardReply& reply) mutable {
    const Partition* exported =
        reply.id() == 0 ? nullptr : context_.state.FindExportedPartition(reply.id());
    if (exported == nullptr || !exported->outgoing.held) conflicts_.ResumeUpdates(pause_id);
    if (done) done(reply);
  };
}

void CommandRunner::RaiseFeatureVersion(uint32_t version) {
  if (version <= proposed_feature_version_) return;
  proposed_feature_version_ = version;
  pb::ShardCommand command;
  command.set_raise_feature_version(version);
  Run(command, nullptr);
}

void CommandRunner::Propose(std::string_view entry, Proposal proposal) {
  // Also after a wait for a lock, during which a handover may have begun.
  if (proposal.yielding_prefix && HasHandoverBelow(*proposal.yielding_prefix)) {
    RIDGEWAY_COVER("scan.pin_yields_to_handover");
    return DeferConflictReply(std::move(proposal.done));
  }
  proposal.proposal_time = context_.loop.Now();
  const Status status = context_.group.Propose(entry, proposal.priority);
  if (status.ok()) return proposed_.push_back(std::move(proposal));
  if (status.code() == ErrorCode::kUnavailable || !proposal.done) return;
  context_.loop.Defer(guard_.Wrap([status, done = std::move(proposal.done)]() mutable {
    done(CommandResult::FromError(status.code(), status.message()).reply);
  }));
}

void CommandRunner::OnCommandApplied(std::string_view entry, CommandResult result) {
  RIDGEWAY_CHECK(!proposed_.empty() && proposed_.front().entry_bytes == entry.size());
  Proposal proposal = std::move(proposed_.front());
  proposed_.pop_front();
  commit_latency_ = context_.loop.Now() - proposal.proposal_time;
  if (!proposal.done) return;
  if (!result.conflict) return proposal.done(result.reply);
  if (MustDie(*result.conflict)) {
    RIDGEWAY_COVER("shard.younger_transaction_dies");
    return proposal.done(result.reply);
  }
  RIDGEWAY_COVER("shard.command_waits_for_lock");
  const TimePoint deadline = proposal.wait_deadline;
  conflicts_.Wait(std::move(*result.conflict), deadline,
                  [this, entry = std::string(entry), proposal = std::move(proposal),
                   reply = std::move(result.reply)](bool timed_out) mutable {
                    if (timed_out) return proposal.done(reply);
                    before_retry_();
                    Propose(entry, std::move(proposal));
                  });
}

}  // namespace ridgeway
