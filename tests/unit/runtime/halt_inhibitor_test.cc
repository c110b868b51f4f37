#include "runtime/linux/loop/halt_inhibitor.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

TimePoint ReadClock() { return std::chrono::steady_clock::now(); }

// Returns false if the inhibitor took no CPU time. On a busy host its thread runs rarely.
bool WaitWithInhibitor(HaltInhibitor& inhibitor) {
  const Duration initial_cpu_time = HaltInhibitor::GetTotalCpuTime();
  for (const TimePoint end = ReadClock() + 60s; ReadClock() < end;) {
    inhibitor.BeginWait(ReadClock(), 1s);
    std::this_thread::sleep_for(200us);
    if (HaltInhibitor::GetTotalCpuTime() > initial_cpu_time) return true;
  }
  return false;
}

TEST(HaltInhibitorTest, SpinsOnlyDuringShortWaits) {
  const Duration initial_cpu_time = HaltInhibitor::GetTotalCpuTime();
  HaltInhibitor inhibitor;
  std::this_thread::sleep_for(20ms);
  EXPECT_EQ(HaltInhibitor::GetTotalCpuTime(), initial_cpu_time);

  for (int repetition = 0; repetition < 2; ++repetition) {
    ASSERT_TRUE(WaitWithInhibitor(inhibitor));
    const Duration cpu_time = HaltInhibitor::GetTotalCpuTime();
    std::this_thread::sleep_for(200ms);
    EXPECT_LT(HaltInhibitor::GetTotalCpuTime() - cpu_time, 100ms);
  }
}

// The kernel may run the spinning thread ahead of a saturated real-time loop, which then cannot
// call EndWait.
TEST(HaltInhibitorTest, DoesNotSpinAfterTheTimeoutOfAWait) {
  const Duration initial_cpu_time = HaltInhibitor::GetTotalCpuTime();
  HaltInhibitor inhibitor;
  for (int repetition = 0; repetition < 500; ++repetition) {
    inhibitor.BeginWait(ReadClock() - 200us, 50us);
    std::this_thread::sleep_for(200us);
  }
  EXPECT_EQ(HaltInhibitor::GetTotalCpuTime(), initial_cpu_time);
}

}  // namespace
}  // namespace ridgeway
