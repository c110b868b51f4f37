#pragma once

#include <cstdint>

#include "runtime/event_loop.h"

namespace ridgeway {

// Limits the bytes of client writes that are proposed and not yet applied. A log is first-in,
// first-out, so this limit is what keeps the commands of transactions and migrations fast.
//
// The limit is twice the commit rate times the base latency, which is the recent latency of
// writes that had no queue before them in the log. The minimum latency would starve a log whose
// round trips vary. See journal/design/write-admission.md.
class LogWindow {
 public:
  static constexpr uint64_t kMinBytes = 64 << 10;  // Two full append messages.
  static constexpr uint64_t kMaxBytes = 1 << 20;

  explicit LogWindow(const EventLoop& loop) : loop_(loop) {}

  bool IsFull() const { return GetUnappliedBytes() >= current_limit_bytes_; }
  // For the writes that overtake a flood, which keeps the window full.
  bool HasReserve() const { return GetUnappliedBytes() < limit_bytes_ + limit_bytes_ / 4; }

  void OnProposed(uint64_t bytes) {
    if (sample_end_offset_ == kNoSample) StartSample(bytes);
    proposed_bytes_ += bytes;
    was_full_ |= IsFull();
  }

  // Writes are applied in proposal order.
  void OnApplied(uint64_t bytes) {
    applied_bytes_ += bytes;
    if (applied_bytes_ >= sample_end_offset_) FinishSample();
  }

  // The latest time from proposal to apply. It keeps growing while the log is stalled.
  Duration GetLatency(TimePoint now) const;

 private:
  static constexpr uint64_t kNoSample = UINT64_MAX;

  uint64_t GetUnappliedBytes() const { return proposed_bytes_ - applied_bytes_; }
  // What the log holds without a queue.
  double GetPipelineBytes() const { return bytes_per_second_ * ToSeconds(base_latency_); }
  void StartSample(uint64_t bytes);
  void FinishSample();

  const EventLoop& loop_;
  uint64_t limit_bytes_ = kMinBytes;
  uint64_t current_limit_bytes_ = kMinBytes;  // Lower than `limit_bytes_` before a probe.
  bool was_full_ = false;                     // Since the last sample ended.
  int full_sample_count_ = 0;  // Consecutive samples with `was_full_` that were no base samples.
  uint64_t proposed_bytes_ = 0;
  uint64_t applied_bytes_ = 0;

  // One write at a time is timed.
  uint64_t sample_end_offset_ = kNoSample;
  TimePoint sample_start_;
  bool is_base_sample_ = false;

  TimePoint last_sample_end_;
  uint64_t last_applied_bytes_ = 0;  // `applied_bytes_` at `last_sample_end_`.
  Duration last_latency_{};
  Duration base_latency_{};
  double bytes_per_second_ = 0;
};

}  // namespace ridgeway
