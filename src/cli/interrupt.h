#pragma once

#include <array>
#include <csignal>

namespace ridgeway {

// While it exists, the first SIGINT, SIGTERM or SIGHUP only sets IsInterrupted, so that the command
// can clean up. The same signal again ends the process. At most one may exist.
class InterruptDeferral {
 public:
  InterruptDeferral();
  InterruptDeferral(const InterruptDeferral&) = delete;
  InterruptDeferral& operator=(const InterruptDeferral&) = delete;
  ~InterruptDeferral();

 private:
  static constexpr std::array kSignals = {SIGINT, SIGTERM, SIGHUP};

  std::array<struct sigaction, kSignals.size()> old_actions_{};
};

// Thread-safe.
bool IsInterrupted();

}  // namespace ridgeway
