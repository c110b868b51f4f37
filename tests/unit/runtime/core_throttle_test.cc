#include "runtime/linux/loop/core_throttle.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace ridgeway {
namespace {

// Returns the share of one second for which a loop sleeps, if it runs out of work after each
// `busy_time` and a yield takes `yield_time`.
double MeasureSleepShare(Duration busy_time, Duration yield_time) {
  CoreThrottle throttle;
  int64_t yield_count = 0;
  Duration total_sleep_time{};
  TimePoint idle_time;
  for (TimePoint now; now < TimePoint() + 1s; now += 50us) {
    if (throttle.IsYieldDue(now)) {
      throttle.OnYielded(now, now + yield_time);
      throttle.RecordPreemptionCount(++yield_count, now);
      now += yield_time;
    }
    const Duration sleep_time = throttle.TakeSleepTime(now);
    total_sleep_time += sleep_time;
    now += sleep_time;
    if (now >= idle_time) {
      throttle.OnIdleEnded(now);
      idle_time = now + busy_time;
    }
  }
  return ToSeconds(total_sleep_time);
}

TEST(CoreThrottleTest, LoopWithIdleTimeAndItsOwnCoreNeverSleeps) {
  EXPECT_EQ(MeasureSleepShare(1ms, 1us), 0);
}

TEST(CoreThrottleTest, SaturatedLoopWithItsOwnCoreSleepsBriefly) {
  EXPECT_NEAR(MeasureSleepShare(1s, 1us), 0.0125, 0.001);
}

// P5 for new clients. Without a spare core, the handshake thread runs only while the loop sleeps.
TEST(CoreThrottleTest, KnownIssueSaturatedLoopMoreThanDoublesTheDurationOfAHandshake) {
  const double slowdown_factor = 1 / MeasureSleepShare(1s, 1us);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(slowdown_factor, 2), "slowdown_factor");
}

TEST(CoreThrottleTest, SharedCoreStaysBelowTheKernelsRealTimeLimit) {
  EXPECT_NEAR(MeasureSleepShare(1ms, 200us), 0.07, 0.015);
}

TEST(CoreThrottleTest, YieldIsDueAfterAShortRun) {
  CoreThrottle throttle;
  const TimePoint start = TimePoint() + 1s;
  throttle.OnIdleEnded(start);
  EXPECT_FALSE(throttle.IsYieldDue(start + 50us));
  EXPECT_TRUE(throttle.IsYieldDue(start + 150us));
}

TEST(CoreThrottleTest, YieldsAreFrequentOnlyAfterAPreemption) {
  CoreThrottle throttle;
  TimePoint now = TimePoint() + 1s;
  const auto count_yields = [&](int64_t preemption_count) {
    int yield_count = 0;
    for (const TimePoint end_time = now + 100ms; now < end_time; now += 100us) {
      if (!throttle.IsYieldDue(now)) continue;
      ++yield_count;
      throttle.OnYielded(now, now);
      if (throttle.IsPreemptionCountDue(now)) throttle.RecordPreemptionCount(preemption_count, now);
    }
    return yield_count;
  };
  EXPECT_EQ(count_yields(/*preemption_count=*/0), 25);
  EXPECT_EQ(count_yields(/*preemption_count=*/1), 1000);
  EXPECT_EQ(count_yields(/*preemption_count=*/1), 25);
}

}  // namespace
}  // namespace ridgeway
