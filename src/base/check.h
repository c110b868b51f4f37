#pragma once

#include "ridgeway/status.h"

namespace ridgeway {

[[noreturn]] void AbortOnFailedCheck(const char* file, int line, const char* condition);

}  // namespace ridgeway

// Aborts unless `condition` holds, in every build. For invariants only, never for input.
#define RIDGEWAY_CHECK(condition)                    \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void()                                      \
       : ::ridgeway::AbortOnFailedCheck(__FILE__, __LINE__, #condition))

#define RIDGEWAY_RETURN_IF_ERROR(expression)                                      \
  do {                                                                            \
    if (::ridgeway::Status checked_status = (expression); !checked_status.ok()) { \
      return checked_status;                                                      \
    }                                                                             \
  } while (false)
