#include "admin/progress_bar.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <cstdio>
#include <mutex>

namespace ridgeway {

ProgressBar::ProgressBar(std::string label, uint64_t total_bytes)
    : label_(std::move(label)),
      total_bytes_(total_bytes),
      thread_([this](const std::stop_token& stop_token) { RunDisplayLoop(stop_token); }) {}

double ProgressBar::GetElapsedSeconds() const {
  return ToSeconds(std::chrono::steady_clock::now() - start_time_);
}

void ProgressBar::RunDisplayLoop(const std::stop_token& stop_token) const {
  constexpr const char* kEraseLine = "\r\x1b[K";
  const bool is_terminal = isatty(STDERR_FILENO) != 0;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  while (!stopped.wait_for(lock, stop_token, is_terminal ? 200ms : 2000ms,
                           [&] { return stop_token.stop_requested(); })) {
    const std::string line = is_terminal ? kEraseLine + FormatProgress() : FormatProgress() + '\n';
    std::fputs(line.c_str(), stderr);
  }
  if (is_terminal) std::fputs(kEraseLine, stderr);
}

std::string ProgressBar::FormatProgress() const {
  const uint64_t entry_count = entry_count_;
  const std::string counts = fmt::format("{} entries, {:.0f}/s", entry_count,
                                         static_cast<double>(entry_count) / GetElapsedSeconds());
  if (total_bytes_ == 0) return fmt::format("{}: {}", label_, counts);
  constexpr uint64_t kBarWidth = 25;
  const uint64_t percent = std::min<uint64_t>(100, completed_bytes_ * 100 / total_bytes_);
  return fmt::format("{}: [{:<{}}] {:3}% {}", label_, std::string(percent * kBarWidth / 100, '#'),
                     kBarWidth, percent, counts);
}

}  // namespace ridgeway
