#include "base/fork_count.h"

#include <pthread.h>

#include "base/check.h"

namespace ridgeway {

uint64_t GetForkCount() {
  static uint64_t fork_count = 0;  // Changes only while the process has one thread.
  static const int error_number = pthread_atfork(nullptr, nullptr, [] { ++fork_count; });
  RIDGEWAY_CHECK(error_number == 0);
  return fork_count;
}

}  // namespace ridgeway
