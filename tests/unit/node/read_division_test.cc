#include "node/read_relay/read_division.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

ReadDivision DivideRate(double read_rate, size_t max_relay_count, double leader_headroom = 20'000) {
  return DivideReads({read_rate, leader_headroom, 4000, 2, max_relay_count});
}

TEST(ReadDivisionTest, SmallExcessNeedsOnlyFollowers) {
  EXPECT_EQ(DivideRate(20'000, 100).leader_fraction, 1);
  const ReadDivision division = DivideRate(32'000, 100);
  EXPECT_EQ(division.relay_count, 0U);
  EXPECT_DOUBLE_EQ(division.leader_fraction, 0.75);
  EXPECT_DOUBLE_EQ(division.follower_fraction, 0.25);
}

TEST(ReadDivisionTest, FollowersTakeMoreIfThatAvoidsRelays) {
  ReadDemand demand{50'000, 20'000, 4000, 2, 100};
  demand.max_rate_per_follower = 10'000;
  EXPECT_EQ(DivideReads(demand).relay_count, 0U);
  EXPECT_DOUBLE_EQ(DivideReads(demand).follower_fraction, 0.4);
  demand.read_rate = 51'000;
  EXPECT_GT(DivideReads(demand).relay_count, 0U);
}

TEST(ReadDivisionTest, LeaderWithABacklogGetsOnlyWhatTheOthersCannotTake) {
  ReadDemand demand{100'000, 20'000, 4000, 2, 5};
  demand.has_leader_backlog = true;
  EXPECT_EQ(DivideReads(demand).leader_fraction, 0);
  demand.spare_rate_per_node = 8000;
  EXPECT_DOUBLE_EQ(DivideReads(demand).leader_fraction, 0.5);
}

TEST(ReadDivisionTest, RelayCountFollowsTheRate) {
  for (const double read_rate : {60e3, 120e3, 300e3}) {
    const ReadDivision division = DivideRate(read_rate, 100);
    const double relayed_rate =
        read_rate * (1 - division.leader_fraction - division.follower_fraction);
    EXPECT_NEAR(relayed_rate / static_cast<double>(division.relay_count), 3750, 250);
  }
}

TEST(ReadDivisionTest, ReplicasShareAllReadsWithoutRelays) {
  const ReadDivision division = DivideRate(600'000, 0);
  EXPECT_NEAR(division.leader_fraction, 0.35, 0.02);
  EXPECT_DOUBLE_EQ(division.leader_fraction + division.follower_fraction, 1);
}

TEST(ReadDivisionTest, LeaderThatIsFloodedWithWritesKeepsNoReads) {
  const ReadDivision division = DivideRate(20'000, 100, -100'000);
  EXPECT_EQ(division.leader_fraction, 0);
  EXPECT_LE(division.relay_count, 5U);
}

TEST(ReadDivisionTest, NoNodeGetsMoreThanItsSpareRate) {
  ReadDemand demand{100'000, 20'000, 4000, 2, 10, /*spare_rate_per_node=*/2000};
  ReadDivision division = DivideReads(demand);
  EXPECT_EQ(division.relay_count, 10U);
  EXPECT_NEAR(division.leader_fraction + division.follower_fraction, 0.8, 1e-9);

  demand.min_rate_per_relay = 3000;
  division = DivideReads(demand);
  EXPECT_EQ(division.relay_count, 0U);
  EXPECT_NEAR(division.follower_fraction, 0.04, 1e-9);
}

TEST(ReadDivisionTest, LeaderOfAnIdleClusterEndsWithAFollowersShare) {
  const ReadDivision division = DivideReads({.read_rate = 600'000,
                                             .leader_headroom = 26'000,
                                             .rate_per_node = 10'000,
                                             .follower_count = 2,
                                             .max_relay_count = 13,
                                             .peer_headroom = 26'000});
  EXPECT_NEAR(division.leader_fraction, division.follower_fraction / 2, 1e-9);
}

}  // namespace
}  // namespace ridgeway
