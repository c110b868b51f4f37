#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/open_loop_load.h"

// P5: a burst on one shard raises the lookup p99 of other shards by a factor of 2 at most.
namespace ridgeway::simulation {
namespace {

// The parameter is the number of threads of a node. Its production pacer then decides when it
// batches, and the other shards have enough load for that. With 0, nodes batch at random times.
class BurstIsolationTest : public testing::TestWithParam<size_t> {
 protected:
  static constexpr Duration kStep = 100us;

  BurstIsolationTest() {
    test_.MkdirOnShard("/burst", kFirstShard);
    for (ShardId shard = kFirstShard + 1; shard <= Scenario::kShardCount; ++shard) {
      test_.MkdirOnShard(fmt::format("/{}", shard), shard);
      test_.Create(fmt::format("/{}/file", shard));
    }
    test_.simulator().GetNetwork().GetConditions() = {50us, 100us};  // As on one host.
    test_.simulator().GetCpuCosts().peer_message = 5us;
    for (size_t index = 0; GetParam() > 0 && index < test_.cluster().GetNodeCount(); ++index) {
      test_.cluster().GetMachine(index).GetProcess()->GetLoop().ModelThreads(GetParam());
    }
  }

  // Looks up files of the other shards for 200 ms, and calls `run_step` every kStep.
  double MeasureP99(absl::FunctionRef<void()> run_step) {
    OpenLoopLoad load(test_, static_cast<size_t>(background_rate_ / 100));
    const OpenLoopLoad::RequestStarter look_up = [this](AsyncClient& client, const auto& done) {
      const uint64_t shard =
          test_.simulator().GetRandom().GenerateBetween(kFirstShard + 1, Scenario::kShardCount);
      client.Lookup(fmt::format("/{}/file", shard), {},
                    [done](const auto& entry) { done(entry.ok()); });
    };
    for (int step = 0; step < 200ms / kStep; ++step) {
      run_step();
      load.OfferRequests(look_up, background_rate_, kStep);
    }
    const OpenLoopLoad::Summary summary = load.Summarize({});
    EXPECT_EQ(summary.failed_count, 0);
    return summary.p99_ms;
  }

  // Returns the p99 while `start_request` runs `rate` times a second, relative to the quiet p99.
  double MeasureP99Ratio(double rate, absl::FunctionRef<Future(size_t index)> start_request) {
    quiet_p99_ms_ = MeasureP99([] {});
    std::vector<Future> requests;
    const double burst_p99_ms = MeasureP99([&] {
      for (int count = 0; count < rate * ToSeconds(kStep); ++count) {
        requests.push_back(start_request(requests.size()));
      }
    });
    for (const Future& request : requests) EXPECT_EQ(test_.Wait(request), ErrorCode::kOk);
    fmt::print("p99 in ms: {:.2f} quiet, {:.2f} in the burst\n", quiet_p99_ms_, burst_p99_ms);
    return burst_p99_ms / quiet_p99_ms_;
  }

  double MeasureP99RatioOfOverload() {
    std::vector<AsyncClient*> clients(2000);
    for (AsyncClient*& client : clients) {
      EXPECT_EQ(test_.Lookup("/burst"), ErrorCode::kOk);
      client = test_.ReplaceClient();
    }
    return MeasureP99Ratio(400'000, [&](size_t index) {
      test_.UseClient(clients[index % clients.size()]);
      return test_.StartLookup("/burst");
    });
  }

  Scenario test_;
  double background_rate_ = GetParam() == 0 ? 10'000 : 100'000;
  double quiet_p99_ms_ = 0;
};

TEST_P(BurstIsolationTest, CheckpointAtMostDoublesTheLookupP99OfOtherShards) {
  std::vector<AsyncClient*> clients(2000);
  for (AsyncClient*& client : clients) {
    ASSERT_EQ(test_.Lookup("/burst"), ErrorCode::kOk);
    client = test_.ReplaceClient();
  }
  const double p99_ratio = MeasureP99Ratio(150'000, [&](size_t index) {
    test_.UseClient(clients[index % clients.size()]);
    return test_.StartCreate(fmt::format("/burst/{}", index));
  });
  EXPECT_LE(p99_ratio, 2);
}

TEST_P(BurstIsolationTest, OverloadAtMostDoublesTheLookupP99OfOtherShards) {
  EXPECT_LE(MeasureP99RatioOfOverload(), 2);
}

TEST_P(BurstIsolationTest, JobStartAtMostDoublesTheLookupP99OfOtherShards) {
  test_.Create("/burst/manifest");
  const double p99_ratio = MeasureP99Ratio(150'000, [&](size_t) {
    test_.ReplaceClient();
    return test_.StartLookup("/burst/manifest");
  });
  EXPECT_LE(p99_ratio, 2);
}

INSTANTIATE_TEST_SUITE_P(ThreadCounts, BurstIsolationTest, testing::Values(0, 1, 2));

using QuietClusterIsolationTest = BurstIsolationTest;

// A known issue: the burst makes its nodes batch, so their other reads wait for the next round too.
TEST_P(QuietClusterIsolationTest, KnownIssueStartOfBatchingMoreThanDoublesTheLookupP99) {
  background_rate_ = 10'000;
  test_.simulator().GetNetwork().GetConditions() = {20us, 40us};
  const double p99_ratio = MeasureP99RatioOfOverload();
  EXPECT_LT((p99_ratio - 1) * quiet_p99_ms_, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(p99_ratio, 2), "p99_ratio");
}

INSTANTIATE_TEST_SUITE_P(ThreadCounts, QuietClusterIsolationTest, testing::Values(2));

}  // namespace
}  // namespace ridgeway::simulation
