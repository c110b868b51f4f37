#include "node/daemon/async_log_sink.h"

#include <fmt/format.h>
#include <spdlog/pattern_formatter.h>
#include <unistd.h>

#include <utility>

#include "runtime/linux/loop/background_thread.h"

namespace ridgeway {
namespace {

// An error cannot be reported anywhere, and discards the rest of `text`.
void WriteText(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(write(descriptor, text.data(), text.size()));
    if (byte_count <= 0) return;
    text.remove_prefix(byte_count);
  }
}

}  // namespace

AsyncLogSink::AsyncLogSink(int descriptor)
    : descriptor_(descriptor),
      formatter_(std::make_unique<spdlog::pattern_formatter>()),
      thread_(StartThread("ridgeway-text", [this] { WriteLines(); })) {}

AsyncLogSink::~AsyncLogSink() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_all();
  thread_.join();
}

void AsyncLogSink::log(const spdlog::details::log_msg& message) {
  {
    const std::lock_guard lock(mutex_);
    if (queued_text_.size() < kMaxQueuedBytes) {
      AppendLine(message);
    } else {
      ++dropped_line_count_;
    }
  }
  condition_.notify_all();
}

void AsyncLogSink::flush() {
  std::unique_lock lock(mutex_);
  condition_.wait_for(lock, kFlushTimeout, [this] { return queued_text_.empty() && !is_writing_; });
}

void AsyncLogSink::set_pattern(const std::string& pattern) {
  set_formatter(std::make_unique<spdlog::pattern_formatter>(pattern));
}

void AsyncLogSink::set_formatter(std::unique_ptr<spdlog::formatter> formatter) {
  const std::lock_guard lock(mutex_);
  formatter_ = std::move(formatter);
}

void AsyncLogSink::AppendLine(const spdlog::details::log_msg& message) {
  spdlog::memory_buf_t line;
  formatter_->format(message, line);
  queued_text_.append(line.data(), line.size());
}

void AsyncLogSink::WriteLines() {
  std::unique_lock lock(mutex_);
  while (true) {
    condition_.wait(lock, [this] { return is_stopping_ || !queued_text_.empty(); });
    if (queued_text_.empty()) return;
    if (const uint64_t line_count = std::exchange(dropped_line_count_, 0); line_count > 0) {
      AppendLine({"", spdlog::level::warn,
                  fmt::format("event=log_lines_dropped line_count={}", line_count)});
    }
    const std::string text = std::exchange(queued_text_, {});
    is_writing_ = true;
    lock.unlock();
    WriteText(descriptor_, text);
    lock.lock();
    is_writing_ = false;
    condition_.notify_all();
  }
}

}  // namespace ridgeway
