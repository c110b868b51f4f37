#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>

#include "base/time.h"

// The mechanisms that limit what a client sends to one shard. A process may hold a million of
// each, so they are small.
namespace ridgeway {

// The estimator of RFC 6298.
class RoundTripEstimator {
 public:
  void AddSample(Duration round_trip) {
    const auto sample_ns = static_cast<float>(std::min(round_trip, kMaxTimeout).count());
    if (mean_ns_ == 0) {
      mean_ns_ = sample_ns;
      deviation_ns_ = sample_ns / 2;
      return;
    }
    deviation_ns_ += (std::abs(sample_ns - mean_ns_) - deviation_ns_) / 4;
    mean_ns_ += (sample_ns - mean_ns_) / 8;
  }

  bool HasSample() const { return mean_ns_ != 0; }

  // `slack` covers delays that a few samples do not predict, such as a scheduler's or a disk's.
  Duration GetTimeout(Duration slack) const {
    const float margin_ns = std::max(4 * deviation_ns_, mean_ns_);
    return std::min(slack + Duration(static_cast<int64_t>(mean_ns_ + margin_ns)), kMaxTimeout);
  }

 private:
  static constexpr Duration kMaxTimeout = 2s;

  float mean_ns_ = 0;
  float deviation_ns_ = 0;
};

// Doubles the timeout while a shard sends no reply at all. The state is the shard's and not the
// call's, so that new calls do not start again from the short timeout.
class TimeoutBackoff {
 public:
  void OnReply(TimePoint now) {
    replied_at_ = now;
    unresponsive_since_ = TimePoint::max();
  }

  void OnTimeout(TimePoint sent_at) {
    if (sent_at >= replied_at_) unresponsive_since_ = std::min(unresponsive_since_, sent_at);
  }

  // The time since the first attempt that timed out with no reply after it, or 0.
  Duration GetUnresponsiveDuration(TimePoint now) const {
    return now - std::min(unresponsive_since_, now);
  }

  Duration GetMinTimeout(TimePoint now) const {
    return std::min(GetUnresponsiveDuration(now), kMaxTimeout);
  }

 private:
  static constexpr Duration kMaxTimeout = 500ms;

  TimePoint replied_at_;
  TimePoint unresponsive_since_ = TimePoint::max();
};

// Limits the requests in flight. It doubles in each round trip until the first congestion signal,
// then grows by an eighth in each round trip, and halves on congestion.
class CongestionWindow {
 public:
  CongestionWindow(uint32_t initial_size, uint32_t max_size)
      : size_(static_cast<float>(initial_size)), max_size_(static_cast<float>(max_size)) {}

  uint32_t GetFreeCount() const {
    const auto size = static_cast<uint32_t>(size_);
    return size - std::min(size, in_flight_count_);
  }

  void Acquire() {
    ++in_flight_count_;
    is_limiting_ = 2.0F * static_cast<float>(in_flight_count_) >= size_;
  }

  void Release() { --in_flight_count_; }

  // A window that is mostly unused has not been tested, and does not grow.
  void OnAnswer() {
    const bool is_slow_start = decreased_at_ == TimePoint::min() || size_ < kSlowStartSize;
    if (is_limiting_) size_ = std::min(size_ + (is_slow_start ? 1.0F : 0.125F), max_size_);
  }

  // Requests that were sent before the last decrease report the same event, and do not count.
  void OnCongestion(TimePoint sent_at, TimePoint now) {
    if (sent_at < decreased_at_) return;
    size_ = std::max(size_ / 2, kMinSize);
    decreased_at_ = now;
  }

 private:
  // Fills a datagram. Also, one request that waits for a lock must not block others.
  static constexpr float kMinSize = 12;
  static constexpr float kSlowStartSize = 32;

  float size_;
  float max_size_;
  uint32_t in_flight_count_ = 0;
  bool is_limiting_ = false;
  TimePoint decreased_at_ = TimePoint::min();
};

// Spaces the frames to an overloaded shard, so that waiting calls share them. A window cannot do
// this: with thousands of clients, even one request in flight for each is too many.
class Pacer {
 public:
  bool IsActive() const { return interval_ > Duration::zero(); }
  TimePoint GetNextSendTime() const { return next_send_at_; }
  Duration GetInterval() const { return interval_; }

  void OnSend(TimePoint next_send_at) {
    next_send_at_ = next_send_at;
    has_feedback_ = false;
  }

  // The interval changes once for each send, however many calls it had.
  void OnLoss(Duration timeout, Duration max_interval) {
    if (std::exchange(has_feedback_, true) && IsActive()) return;
    interval_ = std::min({std::max(2 * interval_, timeout), max_interval, kMaxInterval});
  }

  void OnAnswer(bool is_shard_busy) {
    if (!IsActive()) return;
    if (!std::exchange(has_feedback_, true)) interval_ -= interval_ / 4;
    if (!is_shard_busy || interval_ < kMinInterval) *this = {};
  }

 private:
  static constexpr Duration kMinInterval = 10ms;
  static constexpr Duration kMaxInterval = 2s;

  Duration interval_{};
  TimePoint next_send_at_;
  bool has_feedback_ = false;
};

// A token bucket for retransmissions after a timeout or an overloaded reply. A retransmission that
// is answered gets its token back, so only those that fail too use up the budget.
class RetryBudget {
 public:
  static constexpr Duration kRefillInterval = 125ms;

  bool TryAcquire(TimePoint now) {
    if (now < GetNextTokenTime()) return false;
    full_at_ = std::max(full_at_, now) + kRefillInterval;
    return true;
  }

  // Ten first attempts earn one token.
  void OnAnswer(bool used_token, TimePoint now) {
    if (full_at_ > now) full_at_ -= used_token ? kRefillInterval : kRefillInterval / 10;
  }

  TimePoint GetNextTokenTime() const { return full_at_ - (kCapacity - 1) * kRefillInterval; }

 private:
  static constexpr int kCapacity = 16;

  TimePoint full_at_;
};

}  // namespace ridgeway
