#pragma once

#include <algorithm>
#include <cstdint>

#include "base/check.h"
#include "base/time.h"

namespace ridgeway {

// Limits the requests of bulk work that one shard has not replied to. It doubles in each round trip
// until the first congestion signal, then grows by an eighth in each round trip, and halves on
// congestion.
class CongestionWindow {
 public:
  CongestionWindow(uint16_t initial_size, uint16_t max_size)
      : size_(initial_size), max_size_(max_size) {}

  bool IsFull() const { return in_flight_count_ >= static_cast<uint32_t>(size_); }

  // A retry acquires its slot even if the window is full.
  void Acquire() {
    ++in_flight_count_;
    is_limiting_ = 2.0F * static_cast<float>(in_flight_count_) >= size_;
  }

  void Release() {
    RIDGEWAY_CHECK(in_flight_count_ > 0);
    --in_flight_count_;
  }

  // A window that is mostly unused has not been tested, and does not grow.
  void OnAnswer() {
    const bool is_slow_start = decreased_at_ == TimePoint::min();
    if (is_limiting_) size_ = std::min<float>(size_ + (is_slow_start ? 1.0F : 0.125F), max_size_);
  }

  // Requests that were sent before the last decrease report the same event, and do not count.
  void OnCongestion(TimePoint sent_at, TimePoint now) {
    if (sent_at < decreased_at_) return;
    size_ = std::min<float>(std::max(size_ / 2, kMinSize), max_size_);
    decreased_at_ = now;
  }

 private:
  // Fills a datagram. Also, one request that waits for a lock must not block others.
  static constexpr float kMinSize = 128;

  float size_;
  uint32_t in_flight_count_ = 0;
  uint16_t max_size_;
  bool is_limiting_ = false;
  TimePoint decreased_at_ = TimePoint::min();
};

}  // namespace ridgeway
