#include <gtest/gtest.h>

#include "simulation/bursts/burst_run.h"

// A burst grows with the cluster, and the capacity of a node does not. Each test offers one shard
// four times the capacity of a node, over a round trip of 15 ms.
namespace ridgeway::simulation {
namespace {

void ExpectBurstIsAbsorbed(const BurstOptions& options, BurstClass burst_class) {
  const BurstResult result = RunBurst(options);
  for (const BurstClass traffic_class : {BurstClass::kLookup, BurstClass::kWrite, burst_class}) {
    SCOPED_TRACE(kBurstClassNames[static_cast<size_t>(traffic_class)]);
    const LatencySummary summary = result.Summarize(traffic_class);
    EXPECT_GT(summary.count, 1000U);
    EXPECT_EQ(summary.failed_count, 0U);
    EXPECT_LT(summary.max / 1ms, 1000);
  }
  EXPECT_LT(result.Summarize(BurstClass::kLookup).p99 / 1ms,
            2 * result.Summarize(BurstClass::kLookup, -500ms, 0s).p99 / 1ms);
}

TEST(CollapseTest, CheckpointIsAbsorbed) {
  ExpectBurstIsAbsorbed({.checkpoint_load = 4, .burst_s = 1, .recovery_s = 0.25},
                        BurstClass::kCheckpoint);
}

TEST(CollapseTest, HotReadsAreAbsorbed) {
  ExpectBurstIsAbsorbed({.hot_read_load = 4, .burst_s = 1, .recovery_s = 0.25},
                        BurstClass::kHotRead);
}

// Each client loses requests to most shards at once, on a network where 5% time out anyway.
TEST(CollapseTest, LostRequestsToManyShardsEndWithinASecond) {
  const BurstResult result = RunBurst({.client_count = 140,
                                       .round_trip_ms = 25,
                                       .max_stall_ms = 100,
                                       .delayed_share = 0.02,
                                       .background_load = 0.05,
                                       .loss = BurstLoss::kClients,
                                       .burst_s = 0.25,
                                       .recovery_s = 1});
  EXPECT_LT(result.GetDrainTime(250ms) / 1ms, 1000);
}

TEST(CollapseTest, HotShardIsFoundWhileAllLoadStarts) {
  const BurstResult result = RunBurst({.background_load = 0.4,
                                       .hot_read_load = 3,
                                       .burst_s = 1,
                                       .recovery_s = 0,
                                       .starts_idle = true});
  EXPECT_LT(result.first_plan_delay.value_or(1s) / 1ms, 200);
  EXPECT_LT(result.Summarize(BurstClass::kHotRead).max / 1ms, 1000);
}

// The first lookups of the idle clients alone would take the leader 200 ms.
TEST(CollapseTest, IdleClientsThatTurnToOneShardWaitForNoQueue) {
  const BurstResult result = RunBurst({.node_count = 8,
                                       .client_count = 12'500,
                                       .node_capacity = 60'000,
                                       .round_trip_ms = 0.15,
                                       .background_load = 0,
                                       .hot_read_load = 5,
                                       .burst_s = 0.4,
                                       .recovery_s = 0,
                                       .starts_idle = true});
  EXPECT_LT(result.first_plan_delay.value_or(1s) / 1ms, 30);
  EXPECT_LT(result.Summarize(BurstClass::kHotRead).max / 1ms, 100);
  EXPECT_LT(result.Summarize(BurstClass::kHotRead, 250ms).p99 / 1ms, 5);
}

TEST(CollapseTest, QueueOfOneShardNearCapacityAddsFewAttempts) {
  const BurstResult result = RunBurst({.node_count = 16,
                                       .round_trip_ms = 0.2,
                                       .background_load = 0.65,
                                       .hot_read_load = 0.24,
                                       .burst_s = 1,
                                       .recovery_s = 0});
  EXPECT_LT(result.attempt_count, result.samples.size() * 105 / 100);
}

// The leader is saturated at only 1.4 times the load of its peers.
TEST(CollapseTest, QueueOfOneShardNearCapacityIsSpreadAtOnce) {
  const BurstResult result = RunBurst({.node_count = 8,
                                       .client_count = 8000,
                                       .node_capacity = 35'000,
                                       .round_trip_ms = 0.15,
                                       .background_load = 0.58,
                                       .hot_read_load = 0.5,
                                       .burst_s = 0.5,
                                       .recovery_s = 0});
  EXPECT_LT(result.first_plan_delay.value_or(1s) / 1ms, 100);
  EXPECT_LT(result.Summarize(BurstClass::kHotRead).p99 / 1ms, 20);
}

TEST(CollapseTest, GeneralSurgeNearCapacityStartsNoRelays) {
  const BurstResult result = RunBurst({.node_count = 16,
                                       .client_count = 4500,
                                       .round_trip_ms = 0.2,
                                       .background_load = 0.65,
                                       .surge_load = 0.6,
                                       .burst_s = 0.3,
                                       .recovery_s = 0.7});
  EXPECT_EQ(result.Summarize(BurstClass::kLookup).failed_count, 0U);
  EXPECT_EQ(result.relayed_read_count, 0U);
}

TEST(CollapseTest, QueuesOnAllNodesStartNoPlan) {
  const BurstResult result = RunBurst({.seed = 2,
                                       .node_count = 16,
                                       .client_count = 4500,
                                       .round_trip_ms = 0.2,
                                       .background_load = 0.65,
                                       .surge_load = 0.6,
                                       .burst_s = 0.3,
                                       .recovery_s = 0.2});
  EXPECT_EQ(result.first_plan_delay, std::nullopt);
}

TEST(CollapseTest, StallsNearCapacityStartNoRelays) {
  const BurstResult result = RunBurst({.node_count = 16,
                                       .max_stall_ms = 100,
                                       .background_load = 0.55,
                                       .burst_s = 1,
                                       .recovery_s = 0});
  EXPECT_EQ(result.Summarize(BurstClass::kLookup).failed_count, 0U);
  EXPECT_EQ(result.relayed_read_count, 0U);
}

}  // namespace
}  // namespace ridgeway::simulation
