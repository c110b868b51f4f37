#pragma once

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "protocol/frame.h"
#include "runtime/event_loop.h"
#include "runtime/receive_queue.h"
#include "shard/serving/queue_monitor.h"
#include "shard/serving/send_interval_controller.h"

namespace ridgeway {

// How long a read may wait for CPU time. New listings are refused first. That keeps the queue short
// enough for all next pages, whose earlier pages would otherwise be wasted.
inline Duration GetMaxReadDelay(const Request& request) {
  const bool is_first_page =
      request.operation != Operation::kLookup && request.cursor.directory_id == 0;
  return ReceiveQueue::kMaxQueueDelay / (is_first_page ? 8 : 1);
}

// Decides from the delays of a replica's queues what to tell the clients.
class Admission {
 public:
  explicit Admission(EventLoop& loop) : loop_(loop) {}

  void ObserveFrame(std::string_view frame, TimePoint now, Duration delay) {
    now_ = now;
    Queue& queue = queues_[GetQueueIndex(static_cast<Operation>(frame[0]))];
    queue.cheap_byte_balance += IsCostly(frame) ? -std::ssize(frame) : std::ssize(frame);
    if (!queue.monitor.ObserveDelay(now, delay)) return;
    loop_.GetScheduler().backlog().ObserveQueue(now, queue.monitor.GetStandingDelay(now),
                                                QueueMonitor::kInterval);
    const bool is_mostly_cheap = std::exchange(queue.cheap_byte_balance, 0) > 0;
    // An interval only makes calls share frames. Once those are full, the clients' windows limit
    // the load, and a longer interval would outlast the overload.
    queue.controller.Update(now, is_mostly_cheap ? queue.monitor.GetStandingDelay(now) : 0ns,
                            kTargetDelay);
  }

  // Overdue writes have a queue of their own, whose delay limits no new write. But the interval
  // must also end if no other write arrives.
  void ObserveOverdueWrite(TimePoint now) {
    now_ = now;
    SendIntervalController& controller = queues_[GetQueueIndex(Operation::kCreate)].controller;
    if (now - controller.updated_at() > kMaxQueueDelay) controller.Update(now, 0ns, kTargetDelay);
  }

  const QueueMonitor& GetQueue(Operation operation) const {
    return queues_[GetQueueIndex(operation)].monitor;
  }

  // The interval stays in force for one more frame if the reply to the next one is lost. A
  // follower states its leader's delay, for the clients whose writes the leader has dropped.
  // Without `limits_sender`, the request is not part of the overload.
  void SetSendInterval(Operation operation, Reply& reply, bool limits_sender = true) const {
    // Refusing a listing costs little, and an interval would delay each of its pages.
    if (IsScan(operation)) return;
    Duration interval = queues_[GetQueueIndex(operation)].controller.GetInterval();
    if (reply.disposition == Disposition::kNotLeader && IsWrite(operation) &&
        now_ < leader_delay_expiry_) {
      interval = std::max(interval, leader_delay_);
    }
    // The load of a redirected request is leaving the shard.
    if (!limits_sender || reply.disposition == Disposition::kNotOwner) {
      reply.keeps_send_interval = interval != Duration::zero();
      return;
    }
    reply.send_interval_us = static_cast<uint32_t>(interval / 1us);
    reply.send_interval_lifetime_ms = static_cast<uint32_t>(2 * interval / 1ms);
  }

  // Of the queues that have had a frame just now.
  Duration GetMaxSendInterval(TimePoint now) const {
    Duration interval{};
    for (const Queue& queue : queues_) {
      if (queue.monitor.GetStandingDelay(now) > Duration::zero()) {
        interval = std::max(interval, queue.controller.GetInterval());
      }
    }
    return interval;
  }

  uint32_t GenerateRetryAfterUs() {
    const Duration delay = std::max(GetStandingDelay(), kTargetDelay);
    return static_cast<uint32_t>((delay + loop_.GenerateDuration(2 * delay)) / 1us);
  }

  // A follower learns from the log how long writes wait at the leader.
  void ObserveLeaderDelay(Duration delay) {
    if (delay <= kTargetDelay && leader_delay_ == Duration::zero()) return;
    leader_delay_ = delay > kTargetDelay ? std::min(delay, kMaxQueueDelay) : Duration::zero();
    leader_delay_expiry_ = loop_.Now() + kLeaderDelayLifetime;
  }

  // For a write that came to a follower. If the leader works but is behind, the write's earlier
  // attempt is probably still in its queue, and another would only lengthen that. Otherwise 0.
  uint32_t GenerateLeaderRetryAfterUs() {
    if (leader_delay_ == Duration::zero() || loop_.Now() >= leader_delay_expiry_) return 0;
    return static_cast<uint32_t>(
        (leader_delay_ + kLeaderDelayLifetime + loop_.GenerateDuration(leader_delay_ / 2)) / 1us);
  }

 private:
  struct Queue {
    QueueMonitor monitor;
    SendIntervalController controller;
    int64_t cheap_byte_balance =
        0;  // Of cheap frames minus costly ones, in the monitor's interval.
  };

  static constexpr Duration kTargetDelay = 5ms;
  static constexpr Duration kLeaderDelayLifetime = 50ms;
  // A node drops older datagrams, so a longer delay shows a pause that has ended, and no queue.
  static constexpr Duration kMaxQueueDelay = ReceiveQueue::kMaxQueueDelay;
  static constexpr size_t kMinCostlyFrameBytes = 1024;  // About eight requests.

  static bool IsScan(Operation operation) {
    return operation != Operation::kLookup && !IsWrite(operation);
  }

  static size_t GetQueueIndex(Operation operation) {
    if (operation == Operation::kLookup) return 0;
    return IsWrite(operation) ? 1 : 2;
  }

  static bool IsCostly(std::string_view frame) {
    return frame.size() >= kMinCostlyFrameBytes || IsScan(static_cast<Operation>(frame[0]));
  }

  Duration GetStandingDelay() const {
    Duration delay{};
    for (const Queue& queue : queues_)
      delay = std::max(delay, queue.monitor.GetStandingDelay(now_));
    return delay;
  }

  EventLoop& loop_;
  TimePoint now_;  // Of the last frame. Reading the clock for each reply would cost more.
  std::array<Queue, 3> queues_;  // For lookups, writes and scans.
  Duration leader_delay_{};
  TimePoint leader_delay_expiry_;
};

}  // namespace ridgeway
