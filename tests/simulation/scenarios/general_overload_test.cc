#include <gtest/gtest-spi.h>

#include "simulation/bursts/burst_run.h"

// All nodes get more than they can serve, with their production pacer and I/O thread.
namespace ridgeway::simulation {
namespace {

// The parameter is the number of threads of a node.
class GeneralOverloadTest : public testing::TestWithParam<size_t> {
 protected:
  // The mixed load that saturates a node while each call has a frame of its own, as a multiple of
  // BurstOptions::node_capacity.
  static double GetSaturatingLoad() { return GetParam() == 1 ? 0.8 : 1.7; }
};

TEST_P(GeneralOverloadTest, HalfAsMuchAgainAsTheCapacityIsServedWithoutAFailure) {
  const double load = GetSaturatingLoad();
  const BurstOptions options{.node_count = 3,
                             .thread_count = GetParam(),
                             .client_count = 3000,
                             .node_capacity = 20'000,
                             .round_trip_ms = 0.2,
                             .background_load = 0.5 * load,
                             .surge_load = load,
                             .burst_s = 2,
                             .recovery_s = 0};
  const BurstResult result = RunBurst(options);
  const LatencySummary lookups = result.Summarize(BurstClass::kLookup);
  ASSERT_GT(lookups.p50 / 1ms, 10);
  EXPECT_GT(result.GetGoodput(1s, 2s), 0.9 * load * options.node_capacity * options.node_count);
  EXPECT_EQ(lookups.failed_count + result.Summarize(BurstClass::kWrite).failed_count, 0U);
  EXPECT_LT(result.GetDrainTime(2s) / 1ms, 1000);
}

INSTANTIATE_TEST_SUITE_P(ThreadCounts, GeneralOverloadTest, testing::Values(1, 2));

// Each client is idle at times, so that its routes are stale when an attempt times out.
TEST(GeneralOverloadOfManyClientsTest, FewTimeoutsCauseARouteQuery) {
  const BurstOptions options{.node_count = 6,
                             .thread_count = 1,
                             .client_count = 1200,
                             .node_capacity = 1500,
                             .round_trip_ms = 4,
                             .background_load = 0.4,
                             .surge_load = 0.5,
                             .burst_s = 6,
                             .recovery_s = 1};
  const BurstResult result = RunBurst(options);
  ASSERT_GT(result.timeout_count, 10 * options.client_count);
  EXPECT_LT(result.route_query_count, 4 * options.client_count);  // One is its first.
}

// A known issue: with this many clients, even the longest send interval admits more frames than
// the nodes can read, and overdue calls get few attempts.
TEST(GeneralOverloadOfManyClientsTest, KnownIssueOldestCallsTimeOut) {
  const BurstOptions options{.node_count = 3,
                             .thread_count = 1,
                             .client_count = 1200,
                             .node_capacity = 1500,
                             .round_trip_ms = 0.2,
                             .background_load = 0.4,
                             .surge_load = 0.8,
                             .burst_s = 10,
                             .recovery_s = 1};
  const BurstResult result = RunBurst(options);
  EXPECT_GT(result.GetGoodput(0s, 10s), 0.9 * 0.8 * options.node_capacity * options.node_count);
  const size_t failed_count = result.Summarize(BurstClass::kLookup).failed_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failed_count, 0U), "failed_count");
}

// A known issue: only successful calls refill a client's retry budget.
TEST(LossyClientNetworkTest, KnownIssueNoRequestTimesOutWhileMostAttemptsAreLost) {
  const BurstResult result = RunBurst({.node_count = 3,
                                       .client_count = 3,
                                       .node_capacity = 10'000,
                                       .round_trip_ms = 1,
                                       .background_load = 0.02,
                                       .lost_share = 0.8,
                                       .burst_s = 20,
                                       .recovery_s = 1});
  const size_t failed_count = result.Summarize(BurstClass::kLookup).failed_count +
                              result.Summarize(BurstClass::kWrite).failed_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failed_count, 0U), "failed_count");
}

}  // namespace
}  // namespace ridgeway::simulation
