#include <fmt/format.h>

#include "base/coverage.h"
#include "simulation/scenarios/open_loop_load.h"

// The nodes' links are the bottleneck, so the queue of an overload stands in the network.
namespace ridgeway::simulation {
namespace {

// The links carry about 17,000 requests a second without a queue, and 14,000 without a loss in the
// shortest one.
constexpr double kLinkBytesPerSecond = 1e6;
constexpr double kRate = 14'500;
constexpr size_t kNodeCount = Scenario::kShardCount;

class CongestedLinkTest : public testing::Test {
 protected:
  CongestedLinkTest() {
    for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
      test_.MkdirOnShard(fmt::format("/{}", shard), shard);
    }
    test_.simulator().RunFor(2s);
  }

  uint64_t SumTerms() {
    uint64_t sum = 0;
    for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
      uint64_t term = 0;
      for (size_t index = 0; index < test_.cluster().GetNodeCount(); ++index) {
        const raft::Group* group =
            test_.cluster().FindMember(index)->replicas().host().FindGroup(shard);
        if (group != nullptr) term = std::max(term, group->GetTerm());
      }
      sum += term;
    }
    return sum;
  }

  void LimitLinks(size_t node_count, LinkLimits limits) {
    for (size_t index = 0; index < node_count; ++index) {
      network_.LimitLink(test_.cluster().GetMachine(index).GetAddress(), limits);
    }
  }

  // Triples `rate` for 5 s. Returns the growth of the shards' terms.
  uint64_t ExpectRecoveryFromBurst(size_t limited_node_count, LinkLimits limits, double rate) {
    OpenLoopLoad load(test_, 1000);
    load.OfferRequests(start_request_, kRate, 1500ms);
    LimitLinks(limited_node_count, limits);
    const uint64_t term_sum = SumTerms();
    load.OfferRequests(start_request_, 3 * rate, 5s);
    load.OfferRequests(start_request_, rate, 10s);
    const TimePoint recovered_at = load.OfferRequests(start_request_, rate, 2s);
    const uint64_t term_growth = SumTerms() - term_sum;
    EXPECT_GT(load.GetGoodput(recovered_at, recovered_at + 2s), 0.9 * rate);
    EXPECT_EQ(load.Summarize(recovered_at).failed_count, 0U);
    EXPECT_TRUE(test_.cluster().WaitUntilSettled(10min));
    return term_growth;
  }

  static uint64_t CountCongestedTicks() { return GetCoverageCounts()["node.link_is_congested"]; }

  Scenario test_;
  Network& network_ = test_.simulator().GetNetwork();
  size_t request_count_ = 0;
  const OpenLoopLoad::RequestStarter start_request_ = [this](AsyncClient& client,
                                                             const auto& done) {
    const uint64_t index = test_.simulator().GetRandom().GenerateBelow(Scenario::kShardCount);
    const std::string path = fmt::format("/{}/file-{}", kFirstShard + index, ++request_count_);
    if (request_count_ % 16 == 0) {
      return client.Create(path, {}, [done](const auto& entry) { done(entry.ok()); });
    }
    client.Lookup(path, {},
                  [done](const auto& entry) { done(entry.code() == ErrorCode::kNotFound); });
  };
};

TEST_F(CongestedLinkTest, BurstIntoLongQueuesDeposesNoLeader) {
  EXPECT_EQ(ExpectRecoveryFromBurst(kNodeCount, {kLinkBytesPerSecond, 500ms}, 17'000), 0U);
}

TEST_F(CongestedLinkTest, BurstIntoMediumQueuesDeposesNoLeader) {
  EXPECT_EQ(ExpectRecoveryFromBurst(kNodeCount, {kLinkBytesPerSecond, 100ms}, kRate), 0U);
}

TEST_F(CongestedLinkTest, BurstIntoShortQueuesDeposesNoLeader) {
  EXPECT_EQ(ExpectRecoveryFromBurst(kNodeCount, {kLinkBytesPerSecond, 10ms}, 12'000), 0U);
}

// Such a queue can fill before six probes have returned, so the burst may still depose leaders.
TEST_F(CongestedLinkTest, LightlyLoadedNodesRecoverFromABurstOnSlowLinks) {
  ExpectRecoveryFromBurst(kNodeCount, {0.3 * kLinkBytesPerSecond, 500ms}, 1200);
}

// Without a gap in the congestion, the nodes must not take their lost probes for a fault.
TEST_F(CongestedLinkTest, LastingOverloadKeepsItsGoodputAndItsLeaders) {
  OpenLoopLoad load(test_, 1000);
  load.OfferRequests(start_request_, kRate, 1500ms);
  LimitLinks(kNodeCount, {kLinkBytesPerSecond, 10ms});
  const uint64_t term_sum = SumTerms();
  const TimePoint begin = load.OfferRequests(start_request_, 2 * kRate, 15s);
  EXPECT_EQ(SumTerms(), term_sum);
  for (TimePoint time = begin; time < begin + 15s; time += 3s) {
    EXPECT_GT(load.GetGoodput(time, time + 3s), kRate);
  }
  load.Summarize(begin);
  EXPECT_TRUE(test_.cluster().WaitUntilSettled(10min));
}

TEST_F(CongestedLinkTest, BurstOnOneLinkDeposesNoLeader) {
  EXPECT_EQ(ExpectRecoveryFromBurst(1, {kLinkBytesPerSecond, 100ms}, kRate), 0U);
}

// As on a host that is too slow for its packets, in a cluster whose other hosts have short queues.
TEST_F(CongestedLinkTest, NodeWithAFarLongerQueueThanItsPeersHandsOver) {
  constexpr double kLowRate = 3000;
  OpenLoopLoad load(test_, 200);
  load.OfferRequests(start_request_, kLowRate, 1500ms);
  const size_t slow_index = test_.GetLeaderIndex(2);
  for (int step = 0; step < 40; ++step) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      const Duration short_delay = step % 2 == 0 ? 20ms : 0ms;
      network_.SetInboundDelay(test_.cluster().GetMachine(index).GetAddress(),
                               index == slow_index ? (step + 1) * 50ms : short_delay);
    }
    load.OfferRequests(start_request_, kLowRate, 500ms);
  }
  EXPECT_NE(test_.GetLeaderIndex(2), slow_index);
  for (size_t index = 0; index < kNodeCount; ++index) {
    network_.SetInboundDelay(test_.cluster().GetMachine(index).GetAddress(), 0ms);
  }
  load.Summarize(TimePoint());
  EXPECT_TRUE(test_.cluster().WaitUntilSettled(10min));
}

TEST_F(CongestedLinkTest, SaturatedCpuIsNoCongestion) {
  OpenLoopLoad load(test_, 1000);
  const uint64_t initial_count = CountCongestedTicks();
  test_.simulator().GetCpuCosts() = {
      .client_frame = 400us, .client_reply = 550us, .peer_message = 50us};
  const TimePoint begin = load.OfferRequests(start_request_, kRate, 3s);
  test_.simulator().GetCpuCosts() = {};
  ASSERT_GT(load.Summarize(begin).p50_ms, 100);
  EXPECT_EQ(CountCongestedTicks(), initial_count);
}

// The nodes take turns on one core, so every probe waits for two of them.
TEST_F(CongestedLinkTest, StarvedCoresAreNoCongestion) {
  OpenLoopLoad load(test_, 100);
  load.OfferRequests(start_request_, kRate, 200ms);
  const uint64_t initial_count = CountCongestedTicks();
  for (size_t index = 0; index < kNodeCount; ++index) test_.cluster().GetMachine(index).Pause();
  for (size_t turn = 0; turn < 200; ++turn) {
    Machine& machine = test_.cluster().GetMachine(turn % kNodeCount);
    machine.Resume();
    load.OfferRequests(start_request_, kRate, 15ms);
    machine.Pause();
  }
  for (size_t index = 0; index < kNodeCount; ++index) test_.cluster().GetMachine(index).Resume();
  EXPECT_EQ(CountCongestedTicks(), initial_count);
  EXPECT_TRUE(test_.cluster().WaitUntilSettled(10min));
}

TEST_F(CongestedLinkTest, FailoverWithoutCongestionIsNotDelayed) {
  OpenLoopLoad load(test_, 100);
  load.OfferRequests(start_request_, kRate, 1s);
  Machine& leader = test_.GetLeaderMachine(2);
  leader.Pause();
  const TimePoint begin = load.OfferRequests(start_request_, kRate, 1s);
  EXPECT_LT(load.Summarize(begin).max_ms, 400);
  leader.Resume();
  EXPECT_TRUE(test_.cluster().WaitUntilSettled(10min));
}

}  // namespace
}  // namespace ridgeway::simulation
