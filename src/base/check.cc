#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace ridgeway {

void AbortOnFailedCheck(const char* file, int line, const char* condition) {
  std::fprintf(stderr, "%s:%d: check failed: %s\n", file, line, condition);
  std::abort();
}

}  // namespace ridgeway
