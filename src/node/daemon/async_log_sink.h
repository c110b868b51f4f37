#pragma once

#include <spdlog/sinks/sink.h>

#include <condition_variable>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "base/time.h"

namespace ridgeway {

// Writes the text log on its own thread, so that a stalled disk or a full pipe blocks no caller.
// Drops the lines that exceed kMaxQueuedBytes, and later logs their count. Thread-safe.
class AsyncLogSink final : public spdlog::sinks::sink {
 public:
  static constexpr size_t kMaxQueuedBytes = 1 << 20;
  static constexpr Duration kFlushTimeout = 2s;

  // Does not own `descriptor`.
  explicit AsyncLogSink(int descriptor);

  // Waits until the queued lines are written.
  ~AsyncLogSink() override;

  void log(const spdlog::details::log_msg& message) override;

  // Waits up to kFlushTimeout until the queued lines are written. For the exit of the process.
  void flush() override;

  void set_pattern(const std::string& pattern) override;
  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override;

 private:
  // Requires `mutex_`.
  void AppendLine(const spdlog::details::log_msg& message);
  void WriteLines();

  const int descriptor_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::unique_ptr<spdlog::formatter> formatter_;
  std::string queued_text_;
  uint64_t dropped_line_count_ = 0;
  bool is_writing_ = false;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace ridgeway
