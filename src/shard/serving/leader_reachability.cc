#include "shard/serving/leader_reachability.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "protocol/request_id.h"
#include "shard/serving/request_check.h"

namespace ridgeway {
namespace {

// One lost datagram does not last this long.
constexpr Duration kMinUnansweredDuration = 3 * kWriteTimeoutSlack;
// A client without retry budget asks each follower about this often.
constexpr Duration kMaxUnansweredDuration = 3s;
// Newer writes do not evict a write before its next retries.
constexpr Duration kMinRetentionTime = 300ms;
// If only the replies are lost, the leader applies an attempt for each retry at any follower.
constexpr uint64_t kMaxAppliedWritesPerRetry = 8;
// After a stall, the leader may read the report before the writes that wait in its socket.
constexpr Duration kDecisionDelay = 40ms;
constexpr Duration kHandoverDuration = 10s;

}  // namespace

void UnansweredWriteReporter::ObserveFrame(const ClientOrigin& origin, std::string_view frame) {
  ByteReader reader(frame);
  if (context_.group.GetLeader() == kNoNode ||
      !DecodeShardRequest(reader, /*is_write=*/true, request_).ok() ||
      !IsRetryId(request_.request_id) || !CheckRequest(*origin.principal, request_).ok() ||
      context_.state.IsFenced(request_)) {
    return;
  }
  if (std::exchange(term_, context_.group.GetTerm()) != context_.group.GetTerm()) writes_.clear();
  const TimePoint now = context_.loop.Now();
  while (!writes_.empty() && now - writes_.front().redirected_at > kMaxUnansweredDuration) {
    writes_.pop_front();
  }
  const RedirectedWrite write{request_.write_id, now, ++retry_count_,
                              context_.metrics.applied_write_count};
  const auto first = std::ranges::find_if(writes_, [&](const RedirectedWrite& other) {
    return other.id.client == write.id.client && other.id.sequence == write.id.sequence;
  });
  if (first == writes_.end()) {
    if (!writes_.full() || now - writes_.front().redirected_at > kMinRetentionTime) {
      writes_.push_back(write);
    }
    return;
  }
  const Duration duration = now - first->redirected_at;
  if (duration < kMinUnansweredDuration || now < next_report_at_ ||
      write.applied_write_count - first->applied_write_count >
          kMaxAppliedWritesPerRetry * (write.retry_count - first->retry_count)) {
    return;
  }
  next_report_at_ = now + kMinUnansweredDuration;
  pb::ShardRequest report;
  report.set_unanswered_writes_ms(duration / 1ms);
  caller_.Call(context_.state.shard(), report, kMinUnansweredDuration,
               [](const pb::ShardReply&) {});
}

void UnreachableLeaderHandover::OnReport(Duration unanswered_duration) {
  const TimePoint since = context_.loop.Now() - unanswered_duration;
  if (timer_.IsRunning() || since + kWriteTimeoutSlack < started_at_) return;
  timer_.Start(kDecisionDelay, [this, since] {
    if (write_delayed_at_ >= since - kMinUnansweredDuration) return;
    RIDGEWAY_COVER("shard.unreachable_leader_hands_over");
    spdlog::warn(
        "event=leader_unreachable shard={} message=[clients get no replies from this node]",
        context_.state.shard());
    context_.group.AvoidLeadership(kHandoverDuration);
  });
}

}  // namespace ridgeway
