#pragma once

#include <algorithm>
#include <string_view>

#include "protocol/frame.h"
#include "runtime/event_loop.h"
#include "shard/serving/queue_monitor.h"

namespace ridgeway {

// Decides from the delays of a replica's two queues what to refuse, and what to tell the clients.
class Admission {
 public:
  explicit Admission(EventLoop& loop) : loop_(loop) {}

  void ObserveDelay(Operation operation, TimePoint now, Duration delay) {
    now_ = now;
    (IsWrite(operation) ? writes_ : reads_).ObserveDelay(now, delay);
  }

  const QueueMonitor& GetQueue(Operation operation) const {
    return IsWrite(operation) ? writes_ : reads_;
  }

  // Followers should share the reads.
  bool IsBusy() const { return GetStandingDelay() > kBusyDelay; }

  // For a frame with one lookup or write, a refusal costs almost as much as the answer, and the
  // retry costs the same again. So only costly frames are refused, and only a sample of the late
  // ones, which is enough to shrink their clients' windows. The kernel drops any other excess.
  bool ShouldShed(std::string_view frame, Duration delay) {
    const auto operation = static_cast<Operation>(frame[0]);
    const bool is_costly = frame.size() >= kMinCostlyFrameBytes ||
                           (operation != Operation::kLookup && !IsWrite(operation));
    return is_costly && GetQueue(operation).GetStandingDelay(now_) > kTargetDelay &&
           delay > 2 * kTargetDelay && loop_.GenerateRandom() % kShedPeriod == 0;
  }

  void SetSendInterval(Operation operation, Reply& reply) const {
    const Duration delay = GetQueue(operation).GetStandingDelay(now_);
    if (delay <= kTargetDelay) return;
    reply.send_interval_us = static_cast<uint32_t>(delay / 1us);
    reply.send_interval_lifetime_ms = static_cast<uint32_t>(2 * delay / 1ms);
  }

  uint32_t GenerateRetryAfterUs() {
    return GenerateRetryAfterUs(std::max(GetStandingDelay(), kTargetDelay));
  }

  // A follower learns from the log how long writes wait at the leader.
  void ObserveLeaderDelay(Duration delay) {
    if (delay <= kTargetDelay && leader_delay_ == Duration::zero()) return;
    leader_delay_ = delay > kTargetDelay ? std::min(delay, kMaxLeaderDelay) : Duration::zero();
    leader_delay_expiry_ = loop_.Now() + kLeaderDelayLifetime;
  }

  // For a write that came to a follower. If the leader works but is behind, the write's earlier
  // attempt is probably still in its queue, and another would only lengthen that. Otherwise 0.
  uint32_t GenerateLeaderRetryAfterUs() {
    if (leader_delay_ == Duration::zero() || loop_.Now() >= leader_delay_expiry_) return 0;
    return GenerateRetryAfterUs(leader_delay_ / 2) +
           (leader_delay_ / 2 + kLeaderDelayLifetime) / 1us;
  }

 private:
  // Reads on followers need more messages than on the leader. A lower threshold made a cluster near
  // its capacity spread all reads, and so exceed it.
  static constexpr Duration kBusyDelay = 3ms;
  static constexpr Duration kTargetDelay = 5ms;
  static constexpr Duration kLeaderDelayLifetime = 50ms;
  // A node drops older datagrams, so a longer delay shows a pause that has ended, and no queue.
  static constexpr Duration kMaxLeaderDelay = 200ms;
  static constexpr uint64_t kShedPeriod = 8;
  static constexpr size_t kMinCostlyFrameBytes = 1024;  // About eight requests.

  Duration GetStandingDelay() const {
    return std::max(reads_.GetStandingDelay(now_), writes_.GetStandingDelay(now_));
  }

  uint32_t GenerateRetryAfterUs(Duration delay) {
    return static_cast<uint32_t>((delay + loop_.GenerateDuration(2 * delay)) / 1us);
  }

  EventLoop& loop_;
  TimePoint now_;  // Of the last frame. Reading the clock for each reply would cost more.
  QueueMonitor reads_;
  QueueMonitor writes_;
  Duration leader_delay_{};
  TimePoint leader_delay_expiry_;
};

}  // namespace ridgeway
