#include <fmt/format.h>

#include "simulation/scenarios/open_loop_load.h"

// A replica refuses a write at once, so nothing but the client limits the attempts to a shard that
// has no leader.
namespace ridgeway::simulation {
namespace {

constexpr ShardId kShard = 2;

class LeaderlessShardTest : public testing::Test {
 protected:
  LeaderlessShardTest() { test_.MkdirOnShard("/a", kShard); }

  std::vector<size_t> ListReplicaIndexes() {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < test_.cluster().GetNodeCount(); ++index) {
      if (test_.cluster().FindMember(index)->replicas().FindReplica(kShard) != nullptr) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  void PartitionReplicas() {
    const std::vector<size_t> indexes = ListReplicaIndexes();
    for (const size_t source : indexes) {
      for (const size_t destination : indexes) {
        network_.BlockOneWay(test_.cluster().GetMachine(source).GetAddress(),
                             test_.cluster().GetMachine(destination).GetAddress());
      }
    }
  }

  // Offers `rate` requests a second for 4 s, and returns the attempts for each of them.
  static double MeasureAttemptsPerCall(OpenLoopLoad& load,
                                       const OpenLoopLoad::RequestStarter& start, double rate) {
    const uint64_t attempt_count = load.CountAttempts();
    load.OfferRequests(start, rate, 4s);
    const double result = static_cast<double>(load.CountAttempts() - attempt_count) / (4 * rate);
    RecordProperty("attempts_per_call", fmt::format("{:.2f}", result));
    return result;
  }

  // Returns the longest write of several failovers.
  double MeasureFailoversMs(size_t client_count, bool is_killed) {
    constexpr int kFailoverCount = 8;
    OpenLoopLoad load(test_, client_count);
    std::string latencies;
    double max_ms = 0;
    for (int count = 0; count < kFailoverCount; ++count) {
      load.OfferRequests(create_, 500, 1s);
      const size_t index = test_.GetLeaderIndex(kShard);
      Machine& leader = test_.cluster().GetMachine(index);
      is_killed ? leader.Kill() : leader.Pause();
      const OpenLoopLoad::Summary summary = load.Summarize(load.OfferRequests(create_, 500, 1s));
      EXPECT_EQ(summary.failed_count, 0U);
      max_ms = std::max(max_ms, summary.max_ms);
      latencies += fmt::format("{:.0f} ", summary.max_ms);
      is_killed ? test_.cluster().StartNode(index) : leader.Resume();
      test_.simulator().RunFor(40s);
    }
    RecordProperty("max_latencies_ms", latencies);
    return max_ms;
  }

  Scenario test_;
  Network& network_ = test_.simulator().GetNetwork();
  size_t file_count_ = 0;
  const OpenLoopLoad::RequestStarter create_ = [this](AsyncClient& client, const auto& done) {
    client.Create(fmt::format("/a/{}", ++file_count_), {},
                  [done](const auto& entry) { done(entry.ok()); });
  };
  const OpenLoopLoad::RequestStarter lookup_ = [](AsyncClient& client, const auto& done) {
    client.Lookup("/a/1", {}, [done](const auto& entry) { done(entry.ok()); });
  };
};

TEST_F(LeaderlessShardTest, WritesOfOneClientShareOneProbe) {
  OpenLoopLoad load(test_, 1);
  const TimePoint begin = load.OfferRequests(create_, 125, 1s);
  PartitionReplicas();
  load.OfferRequests(create_, 125, 2s);
  EXPECT_LT(MeasureAttemptsPerCall(load, create_, 125), 0.1);
  network_.Heal();
  const TimePoint healed_at = load.OfferRequests(create_, 125, 4s);
  EXPECT_EQ(load.Summarize(begin).failed_count, 0U);
  EXPECT_LT(load.Summarize(healed_at + 2s).max_ms, 50);
}

TEST_F(LeaderlessShardTest, KilledMajorityGetsFewAttempts) {
  OpenLoopLoad load(test_, 1);
  load.OfferRequests(create_, 125, 1s);
  const std::vector<size_t> indexes = ListReplicaIndexes();
  for (const size_t index : {indexes[0], indexes[1]}) test_.cluster().GetMachine(index).Kill();
  const TimePoint begin = test_.simulator().Now();
  EXPECT_LT(MeasureAttemptsPerCall(load, create_, 125), 0.5);
  EXPECT_LT(MeasureAttemptsPerCall(load, lookup_, 125), 5);
  for (const size_t index : {indexes[0], indexes[1]}) test_.cluster().StartNode(index);
  EXPECT_EQ(load.Summarize(begin + 2s).failed_count, 0U);
}

TEST_F(LeaderlessShardTest, OneClientFollowsAKilledLeaderAtOnce) {
  EXPECT_LT(MeasureFailoversMs(1, /*is_killed=*/true), 100);
}

TEST_F(LeaderlessShardTest, ManyClientsFollowAKilledLeaderAtOnce) {
  EXPECT_LT(MeasureFailoversMs(200, /*is_killed=*/true), 100);
}

TEST_F(LeaderlessShardTest, OneClientFollowsAPausedLeaderAfterOneElection) {
  EXPECT_LT(MeasureFailoversMs(1, /*is_killed=*/false), 400);
}

TEST_F(LeaderlessShardTest, ManyClientsFollowAPausedLeaderAfterOneElection) {
  EXPECT_LT(MeasureFailoversMs(200, /*is_killed=*/false), 400);
}

}  // namespace
}  // namespace ridgeway::simulation
