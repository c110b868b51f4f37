#include <set>

#include "node/node_files.h"
#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

using FormationTest = ClusterFixture;

TEST_P(FormationTest, SpreadsReplicasAndLeadersEvenly) {
  const TimePoint start = simulator_.Now();
  StartCluster({.node_count = 16});
  EXPECT_LT(simulator_.Now() - start, 2s);
  const pb::StatusReply status = GetStatus();
  EXPECT_THAT(status.warnings(), IsEmpty());
  EXPECT_EQ(status.shards_size(), 16);
  EXPECT_EQ(status.controller().replicas_size(), 3);
  for (const pb::NodeStatus& node : status.nodes()) {
    EXPECT_EQ(node.leader_count(), 1);
    EXPECT_EQ(node.replica_count(), 3);
  }
  FillDirectory("/a");
  EXPECT_GE(GetStatus().shards(0).summary().entry_count(), kFileCount);
}

TEST_P(FormationTest, FormsOnALossyNetwork) {
  simulator_.GetNetwork().GetConditions() = {.loss_probability = 0.03,
                                             .duplication_probability = 0.05,
                                             .reorder_probability = 0.05,
                                             .long_delay_probability = 0.01};
  StartCluster({.node_count = 7});
  FillAllShards("/a");
  ExpectFilledDirectory("/a");
}

TEST_P(FormationTest, KeepsReplicasInDistinctFailureDomains) {
  StartCluster({.node_count = 9, .domain_count = 3});
  const pb::StatusReply status = GetStatus();
  for (const pb::GroupStatus& shard : status.shards()) {
    std::set<size_t> domains;
    for (const NodeId replica : shard.replicas()) domains.insert(GetIndex(replica) % 3);
    EXPECT_EQ(domains.size(), 3);
  }
}

TEST_P(FormationTest, WarnsOfASharedFailureDomain) {
  StartCluster({.node_count = 3, .domain_count = 1});
  EXPECT_THAT(GetStatus().warnings(), Contains(HasSubstr("failure domain")));
}

TEST_P(FormationTest, GrowsFromOneNode) {
  StartCluster({.node_count = 1});
  FillDirectory("/a");
  EXPECT_THAT(GetStatus().warnings(), Contains(HasSubstr("only 1 of 3 replicas")));
  for (int node_count = 2; node_count <= 5; ++node_count) {
    cluster_->AddNode();
    ASSERT_TRUE(cluster_->WaitUntilSettled()) << GetStatus().DebugString();
    EXPECT_EQ(GetStatus().shards_size(), node_count);
  }
  EXPECT_THAT(GetStatus().warnings(), IsEmpty());
  ReplaceClient();
  cluster_->GetMachine(0).LosePower();
  ExpectFilledDirectory("/a");
}

TEST_P(FormationTest, EmptyDirectoriesNeverStartACluster) {
  StartCluster({});
  for (size_t index = 0; index < 3; ++index) {
    cluster_->GetMachine(index).Kill();
    EXPECT_EQ(BootstrapCluster(cluster_->GetMachine(index).GetDisk(), {.cluster_id = 1}).code(),
              ErrorCode::kExists);
    cluster_->GetMachine(index).GetDisk().Erase();
  }
  for (size_t index = 0; index < 3; ++index) cluster_->StartNode(index);
  simulator_.RunFor(20s);
  for (size_t index = 0; index < 3; ++index) EXPECT_EQ(cluster_->FindMember(index), nullptr);
  EXPECT_THAT(cluster_->ControlAt(0, {}).status().message(), HasSubstr("not joined"));
}

TEST_P(FormationTest, IdleClusterChangesNothing) {
  StartCluster({.node_count = 7});
  simulator_.RunFor(10s);
  const ClusterMap& map = cluster_->FindMember(0)->map_copy().map();
  const uint64_t version = map.version();
  simulator_.RunFor(60s);
  EXPECT_EQ(map.version(), version);
}

TEST_P(FormationTest, SameSeedGivesTheSameRun) {
  const auto run_cluster = [] {
    Simulator simulator(GetParam());
    SimulatedCluster cluster(simulator, {.node_count = 6});
    EXPECT_TRUE(cluster.WaitUntilSettled());
    cluster.GetMachine(0).Kill();
    simulator.RunFor(25s);
    return simulator.GetTraceHash();
  };
  EXPECT_EQ(run_cluster(), run_cluster());
}

TEST_P(FormationTest, ExtraVotersOfTheControllerInThreeDomainsCauseNoWarning) {
  StartCluster({.node_count = 33, .domain_count = 3});
  ASSERT_TRUE(cluster_->WaitForStatus([](const pb::StatusReply& status) {
    return status.settled() && status.controller().replicas_size() == 5;
  }));
  EXPECT_THAT(GetStatus().warnings(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, FormationTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
