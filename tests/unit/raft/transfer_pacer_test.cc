#include <gtest/gtest.h>

#include "raft/snapshot/block_interval.h"
#include "runtime/backlog_meter.h"

namespace ridgeway::raft {
namespace {

constexpr TimePoint kStartTime(1h);

class TransferPacerTest : public testing::Test {
 protected:
  // Returns the number of blocks that are sent in `duration`.
  int SendBlocks(Duration duration, Duration requested_interval) {
    int block_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; ++block_count) {
      now_ += pacer_.AddBlock(now_, requested_interval);
    }
    return block_count;
  }

  TimePoint now_ = kStartTime;
  TransferPacer pacer_{now_};
};

TEST_F(TransferPacerTest, IdleNodesAreNotPaced) {
  for (int count = 0; count < 100; ++count) EXPECT_EQ(pacer_.AddBlock(now_, 0ns), 0ns);
}

TEST_F(TransferPacerTest, BusyNodesReachTheirRateOverSeconds) {
  EXPECT_LT(SendBlocks(1s, 4ms), 50);
  EXPECT_LT(SendBlocks(2s, 4ms), 125);
  SendBlocks(4s, 4ms);
  EXPECT_EQ(SendBlocks(1s, 4ms), 250);
}

TEST_F(TransferPacerTest, LastingBacklogLeavesTheGuaranteedRate) {
  EXPECT_EQ(SendBlocks(10s, kMaxSnapshotBlockInterval), 250);
  SendBlocks(10s, kMaxSnapshotBlockInterval);
  EXPECT_NEAR(SendBlocks(60s, kMaxSnapshotBlockInterval), 5000, 5);
}

TEST_F(TransferPacerTest, FastTransferYieldsToALaterBacklog) {
  SendBlocks(30s, 4ms);
  EXPECT_EQ(SendBlocks(30s, kMaxSnapshotBlockInterval), 750);
}

TEST(BacklogMeterTest, RisesWithLongQueuesOnlyAndCountsConcurrentOnesOnce) {
  BacklogMeter meter;
  TimePoint now = kStartTime;
  for (int count = 0; count < 100; ++count) meter.ObserveQueue(now += 10ms, 100ms, 10ms);
  EXPECT_EQ(meter.GetLevel(now), 0);
  for (int count = 0; count < 10; ++count) {
    meter.ObserveQueue(now += 10ms, 200ms, 10ms);
    meter.ObserveQueue(now, 200ms, 10ms);
  }
  EXPECT_NEAR(meter.GetLevel(now), 0.48, 0.02);
  for (int count = 0; count < 100; ++count) meter.ObserveQueue(now += 10ms, 200ms, 10ms);
  EXPECT_EQ(meter.GetLevel(now), 1);
  EXPECT_LT(meter.GetLevel(now + 3s), 0.1);
}

}  // namespace
}  // namespace ridgeway::raft
