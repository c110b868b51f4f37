#include "base/fork_count.h"

#include <pthread.h>

#include "base/check.h"

namespace ridgeway {
namespace {

uint64_t fork_count = 0;  // Changes only while the process has one thread.
// Not a local variable: a fork during its initialization would leave it locked in the child.
const int error_number = pthread_atfork(nullptr, nullptr, [] { ++fork_count; });

}  // namespace

uint64_t GetForkCount() {
  RIDGEWAY_CHECK(error_number == 0);
  return fork_count;
}

}  // namespace ridgeway
