#include "runtime/linux/loop/halt_inhibitor.h"

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <ctime>
#include <utility>

#include "runtime/linux/loop/background_thread.h"

namespace ridgeway {
namespace {

constexpr Duration kMaxSpinTime = 1ms;
// Covers the usual delay of a timer's interrupt.
constexpr Duration kTimerMargin = 40us;

std::atomic<Duration::rep> total_cpu_time_ns = 0;

// Adds the calling thread's CPU time since its previous call to the total.
void AccountCpuTime() {
  thread_local Duration accounted_time{};
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  const Duration cpu_time = time.tv_sec * 1s + time.tv_nsec * 1ns;
  total_cpu_time_ns += (cpu_time - std::exchange(accounted_time, cpu_time)).count();
}

// Takes about 20 us. A dependent chain leaves the execution units to an SMT sibling, whereas a
// hypervisor may answer a loop of PAUSE instructions by descheduling the virtual CPU.
void Spin() {
  constexpr int kStepCount = 2000;
  volatile double value = 3;
  for (int step = 0; step < kStepCount; ++step) value = std::sqrt(value + 2);
}

}  // namespace

HaltInhibitor::HaltInhibitor()
    : thread_(StartThread(
          kThreadName, [this] { RunThread(); }, /*inherits_affinity=*/true)) {}

HaltInhibitor::~HaltInhibitor() {
  EndWait();
  state_ = State::kStopping;
  state_.notify_one();
  thread_.join();
}

void HaltInhibitor::BeginWait(TimePoint now, Duration timeout) {
  spin_end_time_.store(now + std::min(timeout + kTimerMargin, kMaxSpinTime),
                       std::memory_order_relaxed);
  if (state_ != State::kBlocked) return;
  state_ = State::kRunning;
  state_.notify_one();
}

Duration HaltInhibitor::GetTotalCpuTime() { return Duration(total_cpu_time_ns); }

// A wake-up that is lost between the spin and the block is repeated by the next BeginWait.
void HaltInhibitor::RunThread() {
  const sched_param parameters{};
  if (sched_setscheduler(0, SCHED_IDLE, &parameters) != 0) return;
  while (true) {
    SpinUntilWaitEnds();
    State state = State::kRunning;
    if (!state_.compare_exchange_strong(state, State::kBlocked)) return;
    state_.wait(State::kBlocked);
  }
}

void HaltInhibitor::SpinUntilWaitEnds() const {
  while (std::chrono::steady_clock::now() < spin_end_time_.load(std::memory_order_relaxed)) {
    Spin();
    AccountCpuTime();
    // SCHED_IDLE ranks a thread only within its cgroup or autogroup. A kernel worker that completes
    // a log sync is outside it, and could wait for a scheduler tick.
    sched_yield();
  }
}

}  // namespace ridgeway
