#pragma once

#include <map>
#include <memory>
#include <vector>

#include "shard/garbage/verification_limits.h"
#include "shard/garbage/verification_round.h"

namespace ridgeway {

// Decides, on the first shard's leader, when a verification runs: only after a reader has asked for
// one, and on a busy cluster only after an interval. Nothing here affects safety.
class VerificationCoordinator {
 public:
  explicit VerificationCoordinator(const ShardContext& context)
      : context_(context), timer_(context.loop) {}

  // Replies once a verification has ended, or a poll has found none to be needed or possible. After
  // `timeout` it replies with `is_pending`, and the verification still takes place.
  void AwaitVerification(Duration timeout, ShardReplyCallback respond);

 private:
  struct Waiter {
    explicit Waiter(EventLoop& loop) : timer(loop) {}

    Timer timer;
    ShardReplyCallback respond;
  };

  bool IsActive() const { return timer_.IsRunning() || poll_caller_ || round_; }
  void SchedulePoll(TimePoint time);
  void PollShards();
  void OnPollReply(ShardId shard, const pb::ShardReply& reply);
  void OnPollFinished();
  void OnRoundEnded(const VerificationRound::Summary& summary);
  void AdjustPauseFactor(const VerificationRound::Summary& summary);
  void RecordFailure(const Status& status);
  pb::ShardReply MakePendingReply() const;
  // Answers the waiters below `end_id`, and polls again for the others.
  void AnswerWaiters(const pb::ShardReply& reply, uint64_t end_id);

  const ShardContext& context_;
  std::map<uint64_t, Waiter> waiters_;
  uint64_t next_waiter_id_ = 0;
  uint64_t polled_waiter_end_ = 0;  // The waiters below it have preceded the last poll.
  Timer timer_;
  std::unique_ptr<ShardCaller> poll_caller_;
  std::vector<pb::VerificationReply> polls_;  // By shard.
  size_t open_poll_count_ = 0;
  std::unique_ptr<VerificationRound> round_;
  TimePoint round_start_time_;
  Duration last_round_time_{};
  std::optional<TimePoint> last_cut_time_;
  TimePoint deferral_end_;  // See VerificationRound::Summary.
  TimePoint earliest_start_time_;
  TimePoint busy_start_time_;  // The earliest one while a shard is busy.
  uint32_t max_pause_factor_ = kMaxPauseFactor;
  // The due entries before the last round, if that was full.
  std::optional<uint64_t> full_round_due_count_;
  Duration retry_interval_{};
  Status failure_;  // Of the last poll or round.
};

}  // namespace ridgeway
