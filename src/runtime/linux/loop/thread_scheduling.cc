#include "runtime/linux/loop/thread_scheduling.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace ridgeway {
namespace {

constexpr uint64_t kTimerSlackNs = 1'000;
constexpr uint64_t kShortSliceNs = 500'000;

// The longest that long work keeps a saturated event loop waiting.
constexpr uint64_t kBackgroundSliceNs = 200'000;

constexpr int kMaxNice = 19;

std::atomic<bool> is_any_thread_pinned = false;

// The sched_attr of sched_setattr(2). The kernel's header conflicts with <sched.h>.
struct SchedulingAttributes {
  uint32_t size = sizeof(SchedulingAttributes);
  uint32_t policy = 0;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t runtime_ns = 0;  // The time slice, or 0 for the default.
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

bool ReadScheduling(SchedulingAttributes& attributes) {
  return syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) == 0;
}

bool IsRealTime(const SchedulingAttributes& attributes) {
  return attributes.policy == SCHED_FIFO || attributes.policy == SCHED_RR;
}

// Keeps a policy that the operator has chosen, except a real-time one for long work, which would
// keep an event loop off its core until it ends.
void ChangeScheduling(uint32_t policy, int nice_increment, uint64_t slice_ns) {
  SchedulingAttributes attributes;
  if (!ReadScheduling(attributes)) return;
  if (attributes.policy != SCHED_OTHER && !(IsRealTime(attributes) && policy == SCHED_BATCH))
    return;
  attributes.priority = 0;
  attributes.policy = policy;
  attributes.nice = std::min(attributes.nice + nice_increment, kMaxNice);
  attributes.runtime_ns = slice_ns;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

// Fixed at the first call, which precedes any pinning. Empty if the query failed.
const cpu_set_t& GetProcessCores() {
  static const cpu_set_t process_cores = [] {
    cpu_set_t cores{};
    sched_getaffinity(0, sizeof(cores), &cores);
    return cores;
  }();
  return process_cores;
}

}  // namespace

void PreferLowLatency() {
  prctl(PR_SET_TIMERSLACK, kTimerSlackNs);
  ChangeScheduling(SCHED_OTHER, 0, kShortSliceNs);
}

void PreferThroughput(CpuShare share) {
  ChangeScheduling(SCHED_BATCH, static_cast<int>(share), kBackgroundSliceNs);
}

void PreemptEventLoops() {
  SchedulingAttributes attributes;
  if (!ReadScheduling(attributes) || !IsRealTime(attributes)) return;
  ++attributes.priority;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

bool IsRealTimeThread() {
  SchedulingAttributes attributes;
  return ReadScheduling(attributes) && IsRealTime(attributes);
}

void PinToCore(size_t core_index) {
  const cpu_set_t& process_cores = GetProcessCores();
  core_index %= std::max(CPU_COUNT(&process_cores), 1);
  for (size_t core = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &process_cores) || core_index-- > 0) continue;
    cpu_set_t cores{};
    CPU_SET(core, &cores);
    is_any_thread_pinned = true;
    sched_setaffinity(0, sizeof(cores), &cores);
    return;
  }
}

void UnpinFromCore() {
  if (is_any_thread_pinned) sched_setaffinity(0, sizeof(cpu_set_t), &GetProcessCores());
}

int64_t GetThreadPreemptionCount() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

}  // namespace ridgeway
