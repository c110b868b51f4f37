#pragma once

#include <string>

#include "admin/output.h"
#include "base/time.h"

namespace ridgeway::bench {

// Prints a line on standard error every few seconds. For one thread.
class ProgressPrinter {
 public:
  // Calls `format_line` only if a line is due.
  template <typename Formatter>
  void Update(const Formatter& format_line) {
    const TimePoint now = std::chrono::steady_clock::now();
    if (now < next_time_) return;
    next_time_ = now + kInterval;
    PrintMessage(format_line());
  }

 private:
  static constexpr Duration kInterval = 5s;

  TimePoint next_time_ = std::chrono::steady_clock::now() + 2s;
};

}  // namespace ridgeway::bench
