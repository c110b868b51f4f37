#include <fmt/format.h>

#include <cmath>

#include "base/coverage.h"
#include "client/client_factory.h"
#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

// Open-loop lookups of production clients, on nodes that serve about 10,000 a second.
class HotShardTest : public testing::Test {
 protected:
  HotShardTest() {
    for (ShardId shard = 1; shard <= Scenario::kShardCount; ++shard) {
      test_.MkdirOnShard(fmt::format("/{}", shard), shard);
    }
    test_.simulator().RunFor(1s);
    while (clients_.size() < 500) {
      clients_.push_back(
          &process_.Adopt(CreateAsyncClient(process_.GetLoop(), process_.CreateClientTransport(),
                                            {test_.cluster().GetAddresses()}, {})));
      SendLookup(*clients_.back(), 1);
      test_.simulator().RunFor(2ms);
    }
    test_.simulator().GetCpuCosts() = {
        .client_frame = 40us, .client_reply = 55us, .peer_message = 12us};
    test_.simulator().GetNetwork().GetConditions() = {.min_latency = 500us, .max_latency = 1500us};
  }
  ~HotShardTest() override {
    test_.simulator().RunUntil([this] { return pending_count_ == 0; }, 20s);
  }

  // Offers `rate` lookups a second to `shard`, or to all shards together if it is 0. Returns the
  // highest latency of those that ended meanwhile.
  Duration RunLookups(ShardId shard, double rate, Duration duration) {
    max_latency_ = {};
    ScheduleLookup(shard, rate, test_.simulator().Now() + duration);
    test_.simulator().RunFor(duration);
    return max_latency_;
  }

  uint64_t SumMetric(uint64_t HotReadMetrics::*metric) {
    uint64_t sum = 0;
    for (size_t index = 0; index < Scenario::kShardCount; ++index) sum += GetMetrics(index).*metric;
    return sum;
  }

  HotReadMetrics GetMetrics(size_t index) {
    return test_.cluster().FindMember(index)->GetMetrics().hot_reads;
  }

  Scenario test_;
  size_t pending_count_ = 0;

 private:
  void ScheduleLookup(ShardId shard, double rate, TimePoint end) {
    Random& random = test_.simulator().GetRandom();
    const double uniform = static_cast<double>(random.GenerateBelow(1 << 30) + 1) / (1 << 30);
    process_.GetLoop().StartTimer(FromSeconds(-std::log(uniform) / rate), [=, this, &random] {
      if (test_.simulator().Now() >= end) return;
      AsyncClient& client = *clients_[random.GenerateBelow(clients_.size())];
      SendLookup(client, shard != 0 ? shard : 1 + random.GenerateBelow(Scenario::kShardCount));
      ScheduleLookup(shard, rate, end);
    });
  }

  void SendLookup(AsyncClient& client, ShardId shard) {
    ++pending_count_;
    client.Lookup(fmt::format("/{}", shard), {},
                  [this, start = test_.simulator().Now()](const Result<Entry>& entry) {
                    EXPECT_TRUE(entry.ok());
                    --pending_count_;
                    max_latency_ = std::max(max_latency_, test_.simulator().Now() - start);
                  });
  }

  Process& process_ = test_.simulator().AddMachine().Start();
  std::vector<AsyncClient*> clients_;
  Duration max_latency_{};
};

TEST_F(HotShardTest, PlanIsStableWhileTheLoadLastsAndEndsAfterIt) {
  EXPECT_LT(RunLookups(2, 25'000, 2s) / 1ms, 200);
  const uint64_t plan_count = SumMetric(&HotReadMetrics::published_plan_count);
  EXPECT_LT(RunLookups(2, 25'000, 4s) / 1ms, 30);
  EXPECT_LE(SumMetric(&HotReadMetrics::published_plan_count), plan_count + 2);  // Renewals.
  EXPECT_GT(SumMetric(&HotReadMetrics::relayed_read_count),
            4 * SumMetric(&HotReadMetrics::batch_count));
  EXPECT_EQ(SumMetric(&HotReadMetrics::hot_shard_count), Scenario::kShardCount);

  RunLookups(2, 1000, 1600ms);
  EXPECT_EQ(SumMetric(&HotReadMetrics::hot_shard_count), 0U);
}

TEST_F(HotShardTest, MoveOfAllClientsToAnotherShardBuildsNoQueue) {
  RunLookups(2, 25'000, 2s);
  EXPECT_LT(RunLookups(5, 25'000, 1s) / 1ms, 50);
  EXPECT_LT(pending_count_, 500U);
}

TEST_F(HotShardTest, EvenLoadNearCapacityIsNotSpread) {
  RunLookups(0, 10'000, 500ms);
  RunLookups(0, 50'000, 1500ms);
  EXPECT_EQ(SumMetric(&HotReadMetrics::published_plan_count), 0U);
  EXPECT_LT(pending_count_, 2000U);
}

TEST_F(HotShardTest, OnlyLoadedShardIsNotSpreadWhileItsLeaderHasSpareCapacity) {
  test_.simulator().RunFor(1s);
  RunLookups(2, 5, 2s);  // Fixed costs dominate the time for each frame.
  RunLookups(2, 3000, 2s);
  EXPECT_EQ(SumMetric(&HotReadMetrics::published_plan_count), 0U);
}

TEST_F(HotShardTest, NodeWithdrawsTheReportOfItsShortPause) {
  const auto count_withdrawals = [] {
    return GetCoverageCounts()["relay.unresponsive_report_withdrawn"];
  };
  const uint64_t previous_count = count_withdrawals();
  RunLookups(0, 10'000, 1s);
  Machine& leader = test_.GetLeaderMachine(2);
  leader.Pause();
  RunLookups(0, 10'000, 120ms);
  EXPECT_EQ(count_withdrawals(), previous_count);
  leader.Resume();
  RunLookups(0, 10'000, 100ms);
  EXPECT_GT(count_withdrawals(), previous_count);
}

TEST_F(HotShardTest, ClientsAvoidAPausedRelay) {
  RunLookups(2, 20'000, 2s);
  size_t relay_index = 0;
  while (GetMetrics(relay_index).relayed_read_count == 0) ++relay_index;
  test_.cluster().GetMachine(relay_index).Pause();
  EXPECT_LT(RunLookups(2, 20'000, 1500ms) / 1ms, 300);
  EXPECT_LT(RunLookups(2, 20'000, 500ms) / 1ms, 30);
  test_.cluster().GetMachine(relay_index).Resume();
}

}  // namespace
}  // namespace ridgeway::simulation
