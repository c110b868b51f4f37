#include "node/read_relay/arrival_rate.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

// Starts at a steady 10,000 frames a second.
class ArrivalRateTest : public testing::Test {
 protected:
  ArrivalRateTest() { RunIntervals(500, 100); }

  // Returns the highest rate. The queue's delay changes by `delay_change` in each interval.
  double RunIntervals(int interval_count, double frames_per_interval, Duration delay_change = 0ms) {
    double max_rate = 0;
    for (int interval = 0; interval < interval_count; ++interval) {
      now_ += 10ms;
      delay_ += delay_change;
      if (frames_per_interval > 0) rate_.AddFrame(frames_per_interval, now_ - delay_);
      rate_.Update(now_, 10ms);
      max_rate = std::max(max_rate, rate_.rate());
    }
    return max_rate;
  }

  ArrivalRate rate_;
  TimePoint now_;
  Duration delay_{};
};

TEST_F(ArrivalRateTest, RiseShowsWithinTensOfMilliseconds) {
  EXPECT_GT(RunIntervals(4, 300), 20'000);
}

TEST_F(ArrivalRateTest, BacklogOfAStalledNetworkIsNoRise) {
  RunIntervals(15, 0);
  EXPECT_LT(RunIntervals(5, 400), 13'000);
}

TEST_F(ArrivalRateTest, ReceivedRateOmitsLateFrames) {
  RunIntervals(15, 0);
  EXPECT_GT(rate_.rate(), 9000);
  EXPECT_LT(rate_.GetReceivedRate(), 1000);
}

TEST_F(ArrivalRateTest, GrowingQueueShowsTheOfferedRate) {
  EXPECT_NEAR(RunIntervals(30, 100, 5ms), 20'000, 1000);
}

TEST_F(ArrivalRateTest, BacklogShowsAFloodAfterOneInterval) {
  EXPECT_FALSE(rate_.IsBacklogLarge());
  RunIntervals(1, 2000, 8ms);
  EXPECT_TRUE(rate_.IsBacklogLarge());
  EXPECT_NEAR(rate_.GetBacklogRate(), 1'000'000, 1000);
  RunIntervals(1, 100, -8ms);
  EXPECT_FALSE(rate_.HasBacklog());
}

TEST_F(ArrivalRateTest, BacklogOfAStalledNetworkIsNoFlood) {
  RunIntervals(15, 0);
  RunIntervals(3, 200, 10ms);
  EXPECT_TRUE(rate_.HasBacklog());
  EXPECT_FALSE(rate_.IsBacklogLarge());
}

TEST_F(ArrivalRateTest, DrainingQueueIsNoRise) {
  RunIntervals(20, 50, 5ms);
  EXPECT_LT(RunIntervals(5, 300, -20ms), 11'000);
}

TEST_F(ArrivalRateTest, FallShowsWithinASecond) {
  RunIntervals(100, 10);
  EXPECT_LT(rate_.rate(), 2000);
}

TEST(BacklogRateTest, OldFramesOfAnotherQueueAreNoFlood) {
  ArrivalRate rate;
  TimePoint now = TimePoint() + 1s;
  for (int tick = 0; tick < 20; ++tick, now += 5ms) {
    rate.AddFrame(/*weight=*/40, /*arrival=*/now - 200ms);
    rate.Update(now, 5ms);
  }
  EXPECT_NEAR(rate.GetBacklogRate(), 8000, 1000);
}

}  // namespace
}  // namespace ridgeway
