// A library for LD_PRELOAD that shifts a process's wall clock by RIDGEWAY_TEST_CLOCK_SHIFT_S
// seconds. The programs hang at their start under libfaketime.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

extern "C" int clock_gettime(clockid_t clock_id, timespec* result) noexcept {
  if (syscall(SYS_clock_gettime, clock_id, result) != 0) return -1;
  const char* shift_s =
      clock_id == CLOCK_REALTIME ? getenv("RIDGEWAY_TEST_CLOCK_SHIFT_S") : nullptr;
  if (shift_s != nullptr) result->tv_sec += strtol(shift_s, nullptr, 10);
  return 0;
}

extern "C" time_t time(time_t* result) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  return result == nullptr ? now.tv_sec : *result = now.tv_sec;
}

// The kernel's timestamps of datagrams cannot be shifted, so they are not enabled.
extern "C" int setsockopt(int descriptor, int level, int name, const void* value,
                          socklen_t size) noexcept {
  const bool enables_timestamps = level == SOL_SOCKET && name == SO_TIMESTAMPNS;
  return enables_timestamps ? 0 : syscall(SYS_setsockopt, descriptor, level, name, value, size);
}
