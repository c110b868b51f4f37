// A client that only reads, and that did not use the cluster during a failover.

#include <set>

#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

class ReaderFailoverTest : public ClusterFixture {
 protected:
  static constexpr int kShardCount = 12;

  void SetUp() override {
    StartCluster({.node_count = kShardCount});
    pb::ControlRequest request;
    request.mutable_set_balancer()->set_enabled(false);
    ASSERT_TRUE(cluster_->Control(request).ok());
    FillAllShards("/data");
    simulator_.RunFor(2s);
    ReplaceClient();
    ExpectFilledDirectory("/data");
  }

  // Returns the slowest lookup.
  Duration LookUpFiles(Duration interval) {
    Duration max_latency{};
    for (int index = 0; index < kFileCount; ++index) {
      const TimePoint start = simulator_.Now();
      EXPECT_EQ(Lookup("/data/" + std::to_string(index)), ErrorCode::kOk);
      max_latency = std::max(max_latency, simulator_.Now() - start);
      simulator_.RunFor(interval);
    }
    return max_latency;
  }

  // No shard loses two replicas.
  void PowerOffThreeNodes() {
    const pb::StatusReply status = GetStatus();
    std::vector<pb::GroupStatus> groups(status.shards().begin(), status.shards().end());
    groups.push_back(status.controller());
    std::set<NodeId> spared_nodes;
    int count = 0;
    for (const pb::GroupStatus& shard : status.shards()) {
      if (count == 3 || spared_nodes.contains(shard.leader())) continue;
      for (const pb::GroupStatus& group : groups) {
        if (std::ranges::count(group.replicas(), shard.leader()) > 0)
          spared_nodes.insert(group.replicas().begin(), group.replicas().end());
      }
      cluster_->GetMachine(GetIndex(shard.leader())).LosePower();
      ++count;
    }
    ASSERT_GE(count, 2);
    simulator_.RunFor(20s);  // Until replies no longer report the unresponsive leaders.
  }
};

TEST_P(ReaderFailoverTest, EachLostLeaderCostsOneHedge) {
  PowerOffThreeNodes();
  EXPECT_LT(LookUpFiles(/*interval=*/1ms) / 1ms, 60);
}

// An idle client would learn the location from its hedge through a relay, so this one is not idle.
TEST_P(ReaderFailoverTest, SlowReaderNeverReturnsToALostLeader) {
  PowerOffThreeNodes();
  LookUpFiles(/*interval=*/200ms);
  const uint64_t attempt_count = client_->GetStatistics().attempt_count;
  LookUpFiles(/*interval=*/200ms);
  EXPECT_EQ(client_->GetStatistics().attempt_count - attempt_count, uint64_t{kFileCount});
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReaderFailoverTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
