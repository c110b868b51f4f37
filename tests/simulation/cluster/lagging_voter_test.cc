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

TEST_P(LaggingVoterTest, ClusterWithSlowSyncsSettles) {
  StartCluster({});
  for (size_t index = 0; index < 3; ++index) {
    DiskConditions& conditions = cluster_->GetMachine(index).GetDisk().GetConditions();
    conditions.min_latency = conditions.max_latency = 300ms;
  }
  for (int count = 0; count < 5; ++count) {
    ASSERT_EQ(Create("/" + std::to_string(count)), ErrorCode::kOk);
  }
  EXPECT_TRUE(cluster_->WaitUntilSettled(10s)) << GetStatus().DebugString();
  cluster_->GetMachine(0).Kill();
  cluster_->StartNode(0);
  simulator_.RunFor(5s);
  EXPECT_TRUE(cluster_->WaitUntilSettled(30s)) << GetStatus().DebugString();
}

TEST_P(LaggingVoterTest, ShardWithSlowSyncsElectsALeaderAfterARestart) {
  constexpr Duration kDiskLatency = 1200ms;
  StartCluster({});
  const auto set_disk_latency = [&](Duration latency) {
    for (size_t index = 0; index < 3; ++index) {
      DiskConditions& conditions = cluster_->GetMachine(index).GetDisk().GetConditions();
      conditions.min_latency = conditions.max_latency = latency;
    }
  };
  set_disk_latency(kDiskLatency);
  for (int count = 0; count < 3; ++count) {
    ASSERT_EQ(Create("/" + std::to_string(count)), ErrorCode::kOk);
  }
  const size_t leader_index = GetLeaderIndex(kFirstShard);
  cluster_->GetMachine(leader_index).Kill();
  cluster_->StartNode(leader_index);
  const bool has_leader = simulator_.RunUntil(
      [&] { return cluster_->FindLeaderIndex(kFirstShard).has_value(); }, 15 * kDiskLatency);
  EXPECT_TRUE(has_leader);
  set_disk_latency(1ms);
  ASSERT_TRUE(cluster_->WaitUntilSettled(30s));
  EXPECT_EQ(Create("/after"), ErrorCode::kOk);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LaggingVoterTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
