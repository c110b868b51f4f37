#include "shard/coordination/prepare_queue.h"

#include <algorithm>

#include "shard/coordination/preparation.h"

namespace ridgeway {
namespace {

// A longer wait would make the source shrink its window for all paths.
constexpr Duration kMaxWaitTime = kMaxPrepareTimeout / 8;

}  // namespace

void PrepareQueue::RunPrepare(const pb::ShardCommand& command, ShardReplyCallback done) {
  Waiter waiter{&command, context_.loop.Now() + kMaxWaitTime, std::move(done)};
  const auto [waiters, is_first] = waiters_.try_emplace(command.prepare().destination().path());
  is_first ? StartPrepare(std::move(waiter)) : waiters->second.push_back(std::move(waiter));
}

void PrepareQueue::StartPrepare(Waiter waiter) {
  const pb::ShardCommand& command = *waiter.command;
  commands_.Run(command, [this, waiter = std::move(waiter)](const pb::ShardReply& reply) mutable {
    StartNextPrepare(waiter.command->prepare().destination().path());
    waiter.done(reply);
  });
}

void PrepareQueue::StartNextPrepare(const std::string& path) {
  std::vector<Waiter> waiters = std::move(waiters_.extract(path).mapped());
  if (waiters.empty()) return;
  const auto oldest = std::ranges::min_element(waiters, [](const Waiter& left,
                                                           const Waiter& right) {
    return IsOlder(left.command->prepare().transaction(), right.command->prepare().transaction());
  });
  StartPrepare(std::move(*oldest));
  waiters.erase(oldest);
  std::vector<Waiter> expired_waiters;
  std::vector<Waiter>& remaining_waiters = waiters_[path];
  for (Waiter& waiter : waiters) {
    (context_.loop.Now() < waiter.deadline ? remaining_waiters : expired_waiters)
        .push_back(std::move(waiter));
  }
  for (Waiter& waiter : expired_waiters) {
    waiter.done(CommandResult::FromOutcome(pb::ShardReply::CONFLICT).reply);
  }
}

}  // namespace ridgeway
