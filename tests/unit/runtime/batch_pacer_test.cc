#include "runtime/linux/loop/batch_pacer.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

constexpr Duration kInterval = 200us;

class BatchPacerTest : public testing::Test {
 protected:
  BatchPacerTest() { pacer_.SetInterval(kInterval); }

  // Polls once for each arrival, and returns the time spent batching.
  Duration RunArrivals(Duration duration, Duration gap, Duration gap_while_batching) {
    Duration batching_time{};
    for (const TimePoint end = now_ + duration; now_ < end;) {
      const bool is_batching = pacer_.GetActiveInterval() > 0ns;
      if (is_batching) batching_time += gap_while_batching;
      now_ += is_batching ? gap_while_batching : gap;
      pacer_.RecordPoll(now_);
      pacer_.CountArrivals(1);
    }
    return batching_time;
  }

  BatchPacer pacer_;
  TimePoint now_ = TimePoint(1h);
};

TEST_F(BatchPacerTest, LowRateIsNeverDelayed) {
  EXPECT_EQ(RunArrivals(1s, 200us, 200us), 0ns);
  EXPECT_EQ(pacer_.GetNextPollTime(), now_);
}

TEST_F(BatchPacerTest, HighRateIsBatchedUntilItEnds) {
  EXPECT_GT(RunArrivals(1s, 20us, 20us), 970ms);
  EXPECT_EQ(pacer_.GetNextPollTime(), now_ + kInterval);
  pacer_.RecordPoll(now_ + 1s);
  EXPECT_EQ(pacer_.GetActiveInterval(), 0ns);
}

TEST_F(BatchPacerTest, SynchronousClientThatSlowsDownIsRarelyBatched) {
  EXPECT_LT(RunArrivals(10s, 30us, 2 * kInterval), 300ms);
}

TEST_F(BatchPacerTest, ZeroIntervalDisablesBatching) {
  pacer_.SetInterval(0ns);
  EXPECT_EQ(RunArrivals(1s, 20us, 20us), 0ns);
}

}  // namespace
}  // namespace ridgeway
