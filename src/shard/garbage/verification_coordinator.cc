#include "shard/garbage/verification_coordinator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "base/coverage.h"
#include "shard/known_shards.h"
#include "shard/state/apply_command.h"

namespace ridgeway {
namespace {

// On a busy cluster, the scans take at most 2% of a core.
constexpr int kBusyIntervalPerScanCost = 50;
constexpr Duration kMinBusyInterval = 5s;
// On any cluster, the cuts hold the writes for at most a tenth of the time.
constexpr int kIntervalPerCutTime = 10;
constexpr Duration kMaxIdleInterval = 1s;
constexpr Duration kMinRetryInterval = 20ms;
constexpr Duration kMaxRetryInterval = 1s;
// Of the polls that find out whether a busy cluster has become idle.
constexpr Duration kMinPollInterval = 200ms;
constexpr Duration kPollIntervalPerShard = 5ms;
// Of the begins that find out whether a slow shard has recovered, or the writes have ended.
constexpr Duration kDeferralInterval = 500ms;

// Gives each shard an equal part of the limit, and what one does not need to the others.
std::vector<uint64_t> DivideLocationLimit(const std::vector<pb::VerificationReply>& polls) {
  uint64_t remaining_count = kMaxVerifiedCount;
  for (const pb::VerificationReply& poll : polls)
    remaining_count = std::min<uint64_t>(remaining_count, poll.max_location_count());
  std::vector<size_t> indexes(polls.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, {}, [&](size_t index) { return polls[index].due_count(); });
  std::vector<uint64_t> counts(polls.size());
  for (size_t shard_count = polls.size(); const size_t index : indexes) {
    counts[index] = std::min(polls[index].due_count(), remaining_count / shard_count--);
    remaining_count -= counts[index];
  }
  // More entries become due before the begin.
  for (uint64_t& count : counts) count += remaining_count / polls.size();
  return counts;
}

}  // namespace

void VerificationCoordinator::AwaitVerification(Duration timeout, ShardReplyCallback respond) {
  const uint64_t id = next_waiter_id_++;
  Waiter& waiter = waiters_.try_emplace(id, context_.loop).first->second;
  waiter.respond = std::move(respond);
  waiter.timer.Start(timeout, [this, id] {
    ShardReplyCallback expired = std::move(waiters_.at(id).respond);
    waiters_.erase(id);
    expired(MakePendingReply());
  });
  if (!IsActive()) SchedulePoll(earliest_start_time_);
}

pb::ShardReply VerificationCoordinator::MakePendingReply() const {
  if (!failure_.ok() && !(round_ && round_->is_long()))
    return CommandResult::FromError(failure_.code(), failure_.message()).reply;
  const TimePoint start_time =
      std::max(round_ ? round_start_time_ : busy_start_time_, deferral_end_);
  pb::ShardReply reply;
  reply.mutable_verification()->set_is_pending(true);
  reply.mutable_verification()->set_expected_wait_ms(
      std::max<Duration>(start_time + last_round_time_ - context_.loop.Now(), 0ns) / 1ms);
  return reply;
}

void VerificationCoordinator::SchedulePoll(TimePoint time) {
  timer_.Start(std::max<Duration>(time - context_.loop.Now(), 0ns), [this] { PollShards(); });
}

void VerificationCoordinator::PollShards() {
  polled_waiter_end_ = next_waiter_id_;
  open_poll_count_ = std::max(FindMaxKnownShard(context_), kFirstShard);
  polls_.assign(open_poll_count_, {});
  poll_caller_ = std::make_unique<ShardCaller>(context_);
  pb::ShardRequest request;
  request.mutable_verification()->set_poll(true);
  for (ShardId shard = kFirstShard; shard <= polls_.size(); ++shard) {
    poll_caller_->Call(shard, request, kVerificationCallTimeout,
                       std::bind_front(&VerificationCoordinator::OnPollReply, this, shard));
  }
}

void VerificationCoordinator::OnPollReply(ShardId shard, const pb::ShardReply& reply) {
  const Status status = GetVerificationStatus(shard, reply);
  polls_[shard - kFirstShard] = reply.verification();
  if (status.ok() && --open_poll_count_ > 0) return;
  poll_caller_.reset();
  status.ok() ? OnPollFinished() : RecordFailure(status);
}

void VerificationCoordinator::OnPollFinished() {
  using Poll = pb::VerificationReply;
  const TimePoint now = context_.loop.Now();
  const bool is_suspended = std::ranges::any_of(polls_, &Poll::is_suspended);
  if (is_suspended || std::ranges::none_of(polls_, &Poll::due_count)) {
    failure_ = {};
    earliest_start_time_ = now + kMinRetryInterval;
    pb::ShardReply reply;
    reply.mutable_verification()->set_is_suspended(is_suspended);
    return AnswerWaiters(reply, polled_waiter_end_);
  }
  const bool is_urgent = std::ranges::any_of(polls_, &Poll::is_urgent);
  if (now < busy_start_time_ && !is_urgent && std::ranges::any_of(polls_, &Poll::is_busy)) {
    RIDGEWAY_COVER("overload.garbage_verification_paced");
    failure_ = {};
    const Duration interval =
        std::max<Duration>(kMinPollInterval, kPollIntervalPerShard * std::ssize(polls_));
    return SchedulePoll(std::min(now + interval, busy_start_time_));
  }
  round_start_time_ = now;
  round_ = std::make_unique<VerificationRound>(
      context_,
      VerificationRound::Options{DivideLocationLimit(polls_), last_cut_time_, max_pause_factor_,
                                 is_urgent},
      std::bind_front(&VerificationCoordinator::OnRoundEnded, this));
}

void VerificationCoordinator::OnRoundEnded(const VerificationRound::Summary& summary) {
  round_.reset();
  const TimePoint now = context_.loop.Now();
  deferral_end_ = summary.deferral_end.value_or(TimePoint());
  if (summary.deferral_end) {
    RIDGEWAY_COVER("overload.garbage_cut_deferred");
    failure_ = {};
    return SchedulePoll(now + kDeferralInterval);
  }
  if (summary.cut_time > 0ns) last_cut_time_ = now;
  earliest_start_time_ = now + std::min(kIntervalPerCutTime * summary.cut_time, kMaxIdleInterval);
  AdjustPauseFactor(summary);
  if (!summary.status.ok()) return RecordFailure(summary.status);
  failure_ = {};
  retry_interval_ = {};
  last_round_time_ = now - round_start_time_;
  // A backlog that one verification does not cover must not grow further.
  busy_start_time_ =
      summary.is_truncated
          ? now
          : std::max(round_start_time_ + kBusyIntervalPerScanCost * summary.scan_cost,
                     now + kMinBusyInterval);
  AnswerWaiters({}, next_waiter_id_);
}

// Paced scans must neither let the backlog grow, nor be so long that a fault aborts each one.
void VerificationCoordinator::AdjustPauseFactor(const VerificationRound::Summary& summary) {
  if (!summary.status.ok()) {
    if (summary.is_long) max_pause_factor_ /= 2;
    return;
  }
  if (!summary.is_truncated) {
    full_round_due_count_.reset();
    max_pause_factor_ = std::min(2 * max_pause_factor_ + 1, kMaxPauseFactor);
    return;
  }
  uint64_t due_count = 0;
  for (const pb::VerificationReply& poll : polls_) due_count += poll.due_count();
  if (due_count >= std::exchange(full_round_due_count_, due_count).value_or(UINT64_MAX)) {
    RIDGEWAY_COVER("overload.garbage_backlog_shortens_pauses");
    max_pause_factor_ /= 2;
  }
}

// The waiters stay for the next attempt, since most causes last only for a moment.
void VerificationCoordinator::RecordFailure(const Status& status) {
  if (retry_interval_ == kMaxRetryInterval && status.message() != failure_.message())
    spdlog::warn("event=garbage_verification_failed reason=[{}]", status.message());
  failure_ = status;
  retry_interval_ = std::clamp(2 * retry_interval_, kMinRetryInterval, kMaxRetryInterval);
  earliest_start_time_ = std::max(earliest_start_time_, context_.loop.Now() + retry_interval_);
  if (!waiters_.empty()) SchedulePoll(earliest_start_time_);
}

void VerificationCoordinator::AnswerWaiters(const pb::ShardReply& reply, uint64_t end_id) {
  while (!waiters_.empty() && waiters_.begin()->first < end_id) {
    ShardReplyCallback respond = std::move(waiters_.begin()->second.respond);
    waiters_.erase(waiters_.begin());
    respond(reply);
  }
  if (!waiters_.empty() && !IsActive()) SchedulePoll(earliest_start_time_);
}

}  // namespace ridgeway
