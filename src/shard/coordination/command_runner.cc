#include "shard/coordination/command_runner.h"

#include "base/check.h"
#include "base/coverage.h"
#include "shard/state/log_entry.h"

namespace ridgeway {
namespace {

// Below the coordinator's prepare timeout, so that it learns of the conflict.
constexpr Duration kMaxWaitTime = 150ms;

bool MustDie(const Conflict& conflict) {
  const auto* lock = std::get_if<LockConflict>(&conflict);
  return lock != nullptr && lock->own.number() != 0 && IsOlder(lock->holder, lock->own);
}

}  // namespace

void CommandRunner::Run(const pb::ShardCommand& command, ShardReplyCallback done) {
  std::string entry;
  AppendFixed(LogEntryKind::kCommand, entry);
  command.AppendToString(&entry);
  Propose(entry, {entry.size(), context_.loop.Now() + kMaxWaitTime, std::move(done)});
}

void CommandRunner::Propose(std::string_view entry, Proposal proposal) {
  const Status status = context_.group.Propose(entry);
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
  if (!proposal.done) return;
  if (!result.conflict) return proposal.done(result.reply);
  if (MustDie(*result.conflict)) {
    RIDGEWAY_COVER("shard.younger_transaction_dies");
    return proposal.done(result.reply);
  }
  RIDGEWAY_COVER("shard.command_parked");
  const TimePoint deadline = proposal.wait_deadline;
  conflicts_.Wait(std::move(*result.conflict), deadline,
                  [this, entry = std::string(entry), proposal = std::move(proposal),
                   reply = std::move(result.reply)](bool timed_out) mutable {
                    timed_out ? proposal.done(reply) : Propose(entry, std::move(proposal));
                  });
}

}  // namespace ridgeway
