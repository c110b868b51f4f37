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
constexpr Duration kReportTimeout = 200ms;
// A leader of release 0.2.0 would take a query for a report.
constexpr uint32_t kQueryFeatureVersion = 6;
constexpr Duration kQueryInterval = kWriteTimeoutSlack;
constexpr Duration kForwardingDuration = 10s;
// Outlasts the forwarding, so that a query can renew that once without a new report's delay.
constexpr Duration kEvidenceLifetime = kForwardingDuration + 2s;
constexpr Duration kHandoverDuration = 10s;
constexpr size_t kMinHandoverHostCount = 16;
constexpr int64_t kMaxHandoversPerSecond = 4;  // In the whole cluster.

}  // namespace

void UnansweredWriteReporter::ObserveFrame(const ClientOrigin& origin, std::string_view frame) {
  ByteReader reader(frame);
  if (context_.group.GetLeader() == kNoNode ||
      !DecodeShardRequest(reader, /*is_write=*/true, request_).ok() ||
      !IsRetryId(request_.request_id) || !CheckRequest(*origin.principal, request_).ok() ||
      context_.state.IsFenced(request_)) {
    return;
  }
  if (std::exchange(term_, context_.group.GetTerm()) != context_.group.GetTerm()) {
    writes_.clear();
    forwarding_expiries_.clear();
    general_forwarding_expiry_ = {};
  }
  const TimePoint now = context_.loop.Now();
  while (!writes_.empty() && now - writes_.front().redirected_at > kMaxUnansweredDuration) {
    writes_.pop_front();
  }
  RecordHost(origin.address.ip, now);
  // Once another follower forwards, no write returns to this one.
  if (!writes_.empty() && now >= next_query_at_ &&
      context_.state.feature_version >= kQueryFeatureVersion) {
    next_query_at_ = now + kQueryInterval;
    SendReport(0ns, now - kMinUnansweredDuration);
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
  if (duration < kMinUnansweredDuration ||
      write.applied_write_count - first->applied_write_count >
          kMaxAppliedWritesPerRetry * (write.retry_count - first->retry_count)) {
    return;
  }
  if (now < next_report_at_) return;
  next_report_at_ = now + kMinUnansweredDuration;
  SendReport(duration, first->redirected_at);
}

void UnansweredWriteReporter::RecordHost(const HostAddress& host, TimePoint now) {
  last_retry_times_[host] = now;
  if (last_retry_times_.size() <= kMinHandoverHostCount) return;
  last_retry_times_.erase(std::ranges::min_element(last_retry_times_, {},
                                                   [](const auto& item) { return item.second; }));
}

void UnansweredWriteReporter::SendReport(Duration unanswered_duration, TimePoint start_time) {
  std::erase_if(forwarding_expiries_,
                [this](const auto& item) { return item.second <= context_.loop.Now(); });
  std::vector<HostAddress> hosts;
  for (const auto& [host, time] : last_retry_times_) {
    if (time >= start_time) hosts.push_back(host);
  }
  pb::ShardRequest report;
  report.set_unanswered_writes_ms(unanswered_duration / 1ms);
  report.set_unanswered_host_count(hosts.size());
  caller_.Call(context_.state.shard(), report, kReportTimeout,
               [this, hosts = std::move(hosts)](const pb::ShardReply& reply) {
                 if (reply.outcome() != pb::ShardReply::OK) return;
                 RIDGEWAY_COVER("shard.follower_forwards_unanswered_writes");
                 const TimePoint expiry = context_.loop.Now() + kForwardingDuration;
                 if (hosts.size() + forwarding_expiries_.size() >= kMinHandoverHostCount) {
                   general_forwarding_expiry_ = expiry;
                   return;
                 }
                 for (const HostAddress& host : hosts) forwarding_expiries_[host] = expiry;
               });
}

bool UnansweredWriteReporter::ForwardsWrites(const ClientOrigin& origin) const {
  if (term_ != context_.group.GetTerm()) return false;
  const auto found = forwarding_expiries_.find(origin.address.ip);
  const TimePoint host_expiry = found == forwarding_expiries_.end() ? TimePoint() : found->second;
  return context_.loop.Now() < std::max(host_expiry, general_forwarding_expiry_);
}

void UnreachableLeaderHandover::OnReport(const pb::ShardRequest& report,
                                         ShardReplyCallback respond) {
  if (report.unanswered_writes_ms() == 0) {
    pb::ShardReply reply;
    if (context_.loop.Now() >= confirmation_expiry_) reply.set_outcome(pb::ShardReply::CONFLICT);
    return respond(reply);
  }
  const TimePoint since = context_.loop.Now() - report.unanswered_writes_ms() * 1ms;
  auto decide = [this, since, host_count = report.unanswered_host_count(),
                 respond = std::move(respond)]() mutable {
    pb::ShardReply reply;
    if (since + kWriteTimeoutSlack < started_at_ ||
        write_delayed_at_ >= since - kMinUnansweredDuration) {
      reply.set_outcome(pb::ShardReply::CONFLICT);
    } else {
      confirmation_expiry_ = context_.loop.Now() + kEvidenceLifetime;
      if (host_count >= kMinHandoverHostCount) ScheduleHandover();
    }
    respond(reply);
  };
  context_.loop.StartTimer(kDecisionDelay, guard_.Wrap(std::move(decide)));
}

// The shards take turns by the wall time. That bounds the cluster's rate without the controller.
void UnreachableLeaderHandover::ScheduleHandover() {
  evidence_expiry_ = context_.loop.Now() + kEvidenceLifetime;
  if (handover_timer_.IsRunning()) return;
  const Duration slot = Duration(1s) / kMaxHandoversPerSecond;
  const Duration period = slot * std::max<int64_t>(context_.node.cluster.GetShardCount(), 1);
  const Duration phase = context_.loop.GetWallTimeNs() * 1ns % period;
  handover_timer_.Start((slot * context_.state.shard() + period - phase) % period, [this] {
    if (context_.loop.Now() >= evidence_expiry_) return;
    RIDGEWAY_COVER("handover.leader_unreachable");
    spdlog::warn(
        "event=leader_unreachable shard={} message=[many client hosts get no replies from this "
        "node]",
        context_.state.shard());
    context_.group.AvoidLeadership(kHandoverDuration);
  });
}

}  // namespace ridgeway
