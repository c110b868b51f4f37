#include <fmt/format.h>
#include <gmock/gmock.h>

#include "shard/load/fragment_planner.h"
#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

using enum ErrorCode;

constexpr ShardId kSource = 2;
constexpr char kPath[] = "/parent/hot";

class HotDirectoryScenarioTest : public testing::Test {
 protected:
  HotDirectoryScenarioTest() {
    test_.MkdirOnShard("/parent", kSource);
    test_.Mkdir(kPath);
  }

  // Gives a quarter of the hashes to each of `destinations`.
  void StartSplit(const std::vector<ShardId>& destinations, std::vector<ShardId> fallbacks = {}) {
    FragmentPlan plan{.fallback_destinations = std::move(fallbacks)};
    for (NameHash index = 0; index < destinations.size(); ++index) {
      plan.fragments.push_back({{index << 30, ((index + 1) << 30) - 1}, destinations[index]});
    }
    ClusterMember& node = *test_.cluster().FindMember(test_.GetLeaderIndex(kSource));
    test_.GetLeaderMachine(kSource).GetProcess()->GetLoop().StartTimer({}, [&node, plan] {
      node.replicas().FindReplica(kSource)->SplitHotDirectory(kPath, plan);
    });
  }

  void WaitForFragments(ShardId shard, size_t fragment_count = 1) {
    test_.WaitForState(shard, [&](const ShardState& state) {
      return state.name_space.partitions().FindBelow(kPath).size() == fragment_count;
    });
  }

  // Creates `count` files at once, and returns the time until the last has succeeded.
  Duration MeasureCreates(size_t count) {
    const TimePoint start = test_.simulator().Now();
    std::vector<Future> creates(count);
    for (Future& create : creates) {
      create = test_.StartCreate(fmt::format("{}/new-{}", kPath, ++created_count_));
    }
    for (const Future& create : creates) EXPECT_EQ(test_.Wait(create), kOk);
    return test_.simulator().Now() - start;
  }

  void SetRoundTrip(Duration round_trip) {
    test_.simulator().GetNetwork().GetConditions() = {.min_latency = round_trip / 2,
                                                      .max_latency = round_trip / 2};
    test_.simulator().RunFor(10s);
  }

  // The balancer then calls about 8,000 writes a second hot.
  void EnableBalancer() {
    pb::ControlRequest request;
    request.mutable_set_balancer()->set_enabled(true);
    ASSERT_EQ(test_.Wait(test_.StartControl(request)), kOk);
    test_.simulator().RunFor(5s);
  }

  // Sends 12,000 single creates a second, from enough clients that none is a bulk client.
  void SendHotCreates(Duration duration) {
    std::vector<AsyncClient*> clients(200);
    for (AsyncClient*& client : clients) {
      client = test_.ReplaceClient();
      ASSERT_EQ(test_.Lookup(kPath), kOk);
    }
    for (const TimePoint end = test_.simulator().Now() + duration; test_.simulator().Now() < end;) {
      test_.UseClient(clients[++created_count_ % clients.size()]);
      test_.StartCreate(fmt::format("{}/new-{}", kPath, created_count_));
      test_.simulator().RunFor(83us);
    }
    test_.simulator().RunFor(1s);
  }

  uint64_t CountMigrations() { return test_.FindLeaderState(kSource)->counters.migrations(); }

  Scenario test_;
  size_t created_count_ = 0;
};

TEST_F(HotDirectoryScenarioTest, FragmentsMoveAndAllNodesKnowThemWithinSevenRoundTrips) {
  test_.CreateFiles(kPath, 1000);
  SetRoundTrip(10ms);
  test_.BlockCallsTo(kControllerGroup);
  StartSplit({3, 4, 5, 6});
  test_.simulator().RunFor(70ms);
  for (NameHash index = 0; index < 4; ++index) {
    EXPECT_EQ(test_.FindLeaderState(3 + index)->name_space.partitions().FindBelow(kPath).size(), 1);
    for (size_t node_index = 0; node_index < Scenario::kShardCount; ++node_index) {
      const MapCopy& copy = test_.cluster().FindMember(node_index)->map_copy();
      EXPECT_EQ(copy.FindRoute({kPath, index << 30}).value_or(pb::Route()).shard(), 3 + index);
    }
  }
  test_.UnblockCalls();
  EXPECT_EQ(test_.Walk(kPath).size(), 1000);
}

// The reply of another shard tells the client of the split, and a later one of the routes.
TEST_F(HotDirectoryScenarioTest, ClientThatKnowsOfTheSplitSendsNoWriteToTheSource) {
  SetRoundTrip(10ms);
  MeasureCreates(1);
  const ReplicaMetrics& metrics = test_.cluster()
                                      .FindMember(test_.GetLeaderIndex(kSource))
                                      ->replicas()
                                      .FindReplica(kSource)
                                      ->metrics();
  const uint64_t write_count = metrics.write_count;
  StartSplit({3, 4, 5, 6});
  std::vector<Future> creates;
  for (int elapsed_ms = 0; elapsed_ms < 100; ++elapsed_ms) {
    test_.StartLookup("/missing");
    if (elapsed_ms > 22) {  // The first lookup takes two round trips.
      creates.push_back(test_.StartCreate(fmt::format("{}/{}", kPath, elapsed_ms)));
    }
    test_.simulator().RunFor(1ms);
  }
  for (const Future& create : creates) EXPECT_EQ(test_.Wait(create), kOk);
  EXPECT_EQ(metrics.write_count, write_count);
}

TEST_F(HotDirectoryScenarioTest, UnresponsiveDestinationHoldsWritesOnceAndKeepsNoFragment) {
  test_.CreateFiles(kPath, 100);
  test_.BlockCallsTo(3);
  StartSplit({3, 4, 5, 6}, /*fallbacks=*/{3});
  test_.simulator().RunFor(1ms);
  EXPECT_LT(MeasureCreates(100), 300ms);
  EXPECT_EQ(test_.FindLeaderState(kSource)->counters.migrations(), 3);
  test_.UnblockCalls();
  EXPECT_EQ(test_.Walk(kPath).size(), 200);
}

TEST_F(HotDirectoryScenarioTest, DestinationAcceptsSeveralFragmentsAtOnce) {
  test_.CreateFiles(kPath, 100);
  StartSplit({3, 3, 3, 3});
  WaitForFragments(3, 4);
  const auto& fences = test_.FindLeaderState(kSource)->fences.fences();
  ASSERT_EQ(fences.size(), 1);
  EXPECT_EQ(fences.begin()->second.first_hash(), 0);
  EXPECT_EQ(fences.begin()->second.last_hash(), kMaxNameHash);
  EXPECT_EQ(test_.Walk(kPath).size(), 100);
}

// The split cancels the parent's migration, whose garbage on shard 3 includes the directory's keys.
TEST_F(HotDirectoryScenarioTest, DestinationWithStaleEntriesIsReplacedByAFallback) {
  test_.CreateFiles(kPath, 100);
  test_.CreateFiles("/parent", 10'000);
  test_.StartMigrate("/parent", 3);
  test_.WaitForState(
      3, [](const ShardState& state) { return state.name_space.tree().entry_count() > 8000; });
  StartSplit({3}, /*fallbacks=*/{4});
  WaitForFragments(4);
  test_.simulator().RunFor(1s);
  EXPECT_EQ(test_.Walk(kPath).size(), 100);
}

TEST_F(HotDirectoryScenarioTest, LargeDirectoryIsCopiedWhileItsWritesGoOn) {
  test_.CreateFiles(kPath, 60'000);
  StartSplit({3, 4, 5, 6});
  test_.WaitForState(3, [](const ShardState& state) { return state.intents.import() != nullptr; });
  MeasureCreates(100);
  EXPECT_EQ(test_.FindLeaderState(kSource)->counters.migrations(), 0);
  for (const ShardId shard : {3, 4, 5, 6}) WaitForFragments(shard);
  EXPECT_EQ(test_.Walk(kPath).size(), 60'100);
}

TEST_F(HotDirectoryScenarioTest, ShortBurstSplitsASmallDirectory) {
  EnableBalancer();
  SendHotCreates(150ms);
  EXPECT_GT(CountMigrations(), 0);
}

TEST_F(HotDirectoryScenarioTest, LargeDirectoryWithinCapacitySplitsOnlyAtASustainedRate) {
  test_.CreateFiles(kPath, 20'000, /*location_count=*/8);
  EnableBalancer();
  ASSERT_EQ(CountMigrations(), 0);
  SendHotCreates(150ms);
  EXPECT_EQ(CountMigrations(), 0);
  SendHotCreates(1300ms);
  EXPECT_GE(CountMigrations(), 4);
}

TEST_F(HotDirectoryScenarioTest, SlowCommitsPostponeASplitWithinCapacity) {
  EnableBalancer();
  SetRoundTrip(90ms);
  MeasureCreates(1);
  SendHotCreates(150ms);
  EXPECT_EQ(CountMigrations(), 0);
}

}  // namespace
}  // namespace ridgeway::simulation
