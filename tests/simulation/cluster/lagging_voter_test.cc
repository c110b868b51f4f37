#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

using LaggingVoterTest = ClusterFixture;

TEST_P(LaggingVoterTest, ClusterSettlesOnlyAfterARestartedFollowerHasCaughtUp) {
  StartCluster({.configure_node = [](size_t, NodeOptions& options) {
    options.raft.min_snapshot_log_bytes = 1 << 10;
  }});
  const size_t index = (GetLeaderIndex(kFirstShard) + 1) % 3;
  const NodeId id = GetId(index);
  simulator_.RunFor(2s);
  cluster_->GetMachine(index).Kill();
  FillDirectory("/a");
  simulator_.RunFor(2s);
  simulator_.GetNetwork().SetFilter(
      [](const Message& message) { return message.kind != MessageKind::kBulkPeer; });
  cluster_->StartNode(index);
  EXPECT_FALSE(cluster_->WaitUntilSettled(10s));
  EXPECT_THAT(GetStatus().shards(0).lagging_replicas(), testing::ElementsAre(id));
  simulator_.GetNetwork().SetFilter(nullptr);
  EXPECT_TRUE(cluster_->WaitUntilSettled(10s)) << GetStatus().DebugString();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LaggingVoterTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
