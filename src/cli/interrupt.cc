#include "cli/interrupt.h"

#include <atomic>

namespace ridgeway {
namespace {

std::atomic<bool> is_interrupted = false;

}  // namespace

InterruptDeferral::InterruptDeferral() {
  struct sigaction action {};
  action.sa_handler = [](int /*signal_number*/) { is_interrupted = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  for (size_t index = 0; index < kSignals.size(); ++index) {
    sigaction(kSignals[index], nullptr, &old_actions_[index]);
    // Under nohup, for example, the signal stays ignored.
    if (old_actions_[index].sa_handler != SIG_IGN) sigaction(kSignals[index], &action, nullptr);
  }
}

InterruptDeferral::~InterruptDeferral() {
  for (size_t index = 0; index < kSignals.size(); ++index) {
    sigaction(kSignals[index], &old_actions_[index], nullptr);
  }
}

bool IsInterrupted() { return is_interrupted; }

}  // namespace ridgeway
