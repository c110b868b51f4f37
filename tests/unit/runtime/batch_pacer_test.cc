#include "runtime/linux/loop/batch_pacer.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

constexpr Duration kInterval = 200us;
constexpr uint64_t kManySenders = 25'000;

class BatchPacerTest : public testing::Test {
 protected:
  BatchPacerTest() { pacer_.SetInterval(kInterval); }

  // Polls once for each arrival, and returns the time spent batching.
  Duration RunArrivals(Duration duration, Duration gap, uint64_t sender_count = kManySenders) {
    Duration batching_time{};
    for (const TimePoint end = now_ + duration; now_ < end;) {
      if (pacer_.GetActiveInterval() > 0ns) batching_time += gap;
      now_ += gap;
      pacer_.RecordPoll(now_);
      pacer_.CountArrival(++arrival_count_ % sender_count);
    }
    return batching_time;
  }

  BatchPacer pacer_;
  TimePoint now_ = TimePoint(1h);
  uint64_t arrival_count_ = 0;
};

TEST_F(BatchPacerTest, LowRateIsNeverDelayed) {
  EXPECT_EQ(RunArrivals(1s, 200us), 0ns);
  EXPECT_EQ(pacer_.GetNextPollTime(), now_);
}

TEST_F(BatchPacerTest, HighRateIsBatchedUntilItEnds) {
  EXPECT_GT(RunArrivals(1s, 20us), 970ms);
  EXPECT_EQ(pacer_.GetNextPollTime(), now_ + kInterval);
  pacer_.RecordPoll(now_ + 1s);
  EXPECT_EQ(pacer_.GetActiveInterval(), 0ns);
}

TEST_F(BatchPacerTest, PollsAreShorterOnlyWhileFreeIdleTimeIsPlentiful) {
  for (const auto& [idle_time, expected_interval] :
       {std::pair{50us, 120us}, {10us, 200us}, {30us, 120us}, {0us, 200us}}) {
    for (int count = 0; count < 500; ++count) {
      pacer_.RecordFreeIdleTime(idle_time);
      RunArrivals(100us, 20us);
    }
    EXPECT_EQ(pacer_.GetActiveInterval(), kInterval);
    EXPECT_EQ(pacer_.GetNextPollTime(), now_ + expected_interval);
  }
}

TEST_F(BatchPacerTest, FewSynchronousClientsAreNeverBatched) {
  EXPECT_EQ(RunArrivals(1s, 5us, /*sender_count=*/32), 0ns);
}

TEST_F(BatchPacerTest, ShortBurstDoesNotDelayTheBatchingOfALaterLoad) {
  RunArrivals(15ms, 20us);
  RunArrivals(100ms, 5ms);
  EXPECT_GT(RunArrivals(100ms, 20us), 80ms);
}

TEST_F(BatchPacerTest, StallDoesNotEndBatching) {
  RunArrivals(100ms, 20us);
  RunArrivals(50ms, 25ms);
  EXPECT_EQ(pacer_.GetActiveInterval(), kInterval);
}

TEST_F(BatchPacerTest, IntervalGrowsWithTheSenders) {
  RunArrivals(1s, 20us, /*sender_count=*/90);
  EXPECT_GT(pacer_.GetActiveInterval(), kInterval / 4);
  EXPECT_LT(pacer_.GetActiveInterval(), 3 * kInterval / 4);
}

TEST_F(BatchPacerTest, ZeroIntervalDisablesBatching) {
  pacer_.SetInterval(0ns);
  EXPECT_EQ(RunArrivals(1s, 20us), 0ns);
}

}  // namespace
}  // namespace ridgeway
