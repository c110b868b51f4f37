#pragma once

#include <algorithm>
#include <cstdint>

#include "base/check.h"
#include "base/time.h"

namespace ridgeway {

// Limits the requests that one shard has not replied to. It doubles in each round trip until the
// first congestion signal, then grows by an eighth in each round trip, and halves on congestion.
// Below a size of 1 it is closed, until a request that was sent beyond it gets an answer.
class CongestionWindow {
 public:
  CongestionWindow(uint16_t min_size, uint16_t initial_size, uint16_t max_size)
      : size_(initial_size), min_size_(min_size), max_size_(max_size) {}

  bool IsFull() const { return in_flight_count_ >= static_cast<uint32_t>(size_); }
  bool IsInUse() const { return in_flight_count_ > 0; }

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
    if (!is_limiting_) return;
    const bool is_slow_start = decreased_at_ == TimePoint::min();
    size_ = std::clamp<float>(size_ + (is_slow_start ? 1.0F : 0.125F), 1, max_size_);
  }

  // Requests that were sent before the last decrease report the same event, and do not count.
  void OnCongestion(TimePoint sent_at, TimePoint now) {
    if (sent_at < decreased_at_) return;
    size_ = std::max<float>(size_ / 2, min_size_);
    decreased_at_ = now;
  }

  void Open(uint16_t min_size = 1) { size_ = std::max<float>(size_, min_size); }

  void Reset() {
    size_ = min_size_;
    decreased_at_ = TimePoint::min();
  }

 private:
  float size_;
  uint32_t in_flight_count_ = 0;
  uint16_t min_size_;
  uint16_t max_size_;
  bool is_limiting_ = false;
  TimePoint decreased_at_ = TimePoint::min();
};

}  // namespace ridgeway
