#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <thread>

#include "base/time.h"

namespace ridgeway {

// Shows progress on standard error from a thread of its own: as a bar on a terminal, and otherwise
// as a line every few seconds. Shows nothing for a short job. Thread-safe.
class ProgressBar {
 public:
  // `total_bytes` is 0 if it is unknown.
  ProgressBar(std::string label, uint64_t total_bytes);

  void AddEntries(uint64_t entry_count) { entry_count_ += entry_count; }
  void AddCompletedBytes(uint64_t byte_count) { completed_bytes_ += byte_count; }
  void SetCompletedBytes(uint64_t byte_count) { completed_bytes_ = byte_count; }

  double GetElapsedSeconds() const;

 private:
  void RunDisplayLoop(const std::stop_token& stop_token) const;
  std::string FormatProgress() const;

  const std::string label_;
  const uint64_t total_bytes_;
  const TimePoint start_time_ = std::chrono::steady_clock::now();
  std::atomic<uint64_t> entry_count_ = 0;
  std::atomic<uint64_t> completed_bytes_ = 0;
  std::jthread thread_;
};

}  // namespace ridgeway
