#pragma once

#include "admin/environment.h"

namespace ridgeway {

// While it exists, the first SIGINT, SIGTERM or SIGHUP only sets IsInterrupted, so that the command
// can clean up. The same signal again ends the process. At most one may exist.
class InterruptDeferral {
 public:
  InterruptDeferral() { GetEnvironment().DeferInterrupts(); }
  InterruptDeferral(const InterruptDeferral&) = delete;
  InterruptDeferral& operator=(const InterruptDeferral&) = delete;
  ~InterruptDeferral() { GetEnvironment().RestoreInterrupts(); }
};

// Thread-safe.
inline bool IsInterrupted() { return GetEnvironment().IsInterrupted(); }

}  // namespace ridgeway
