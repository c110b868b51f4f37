#include "runtime/linux/loop/halt_inhibitor.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

TimePoint ReadClock() { return std::chrono::steady_clock::now(); }

// Returns false if the inhibitor took no CPU time. On a busy host its thread runs rarely.
bool WaitWithInhibitor(HaltInhibitor& inhibitor) {
  const Duration initial_cpu_time = HaltInhibitor::GetTotalCpuTime();
  for (const TimePoint end = ReadClock() + 60s; ReadClock() < end;) {
    inhibitor.BeginWait(ReadClock());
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

}  // namespace
}  // namespace ridgeway
