#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

class RevocationTest : public ClusterFixture {
 protected:
  static constexpr uint64_t kFirstSerial = 1000;

  void StartNodes(size_t node_count) {
    StartCluster(
        {.node_count = node_count, .configure_node = [](size_t index, NodeOptions& options) {
           options.process.set_certificate_serial(kFirstSerial + index);
         }});
  }

  Status RevokeNode(size_t index) {
    pb::ControlRequest request;
    request.mutable_revoke_credential()->set_serial(kFirstSerial + index);
    return cluster_->Control(request).status();
  }
};

TEST_P(RevocationTest, IsRefusedWhileAnotherVoterIsDown) {
  StartNodes(3);
  cluster_->GetMachine(2).Kill();
  simulator_.RunFor(5s);
  EXPECT_THAT(RevokeNode(1).message(), testing::HasSubstr("with 1 of 3 replicas"));
  EXPECT_TRUE(RevokeNode(2).ok());
}

TEST_P(RevocationTest, CountsAnEarlierRevocationAndCanBeRepeated) {
  StartNodes(3);
  EXPECT_TRUE(RevokeNode(2).ok());
  EXPECT_EQ(RevokeNode(1).code(), ErrorCode::kInvalidArgument);
  EXPECT_TRUE(RevokeNode(2).ok());
}

TEST_P(RevocationTest, ProtectsTheMajorityOfEachShard) {
  StartNodes(9);
  ASSERT_TRUE(RevokeNode(8).ok());
  const pb::StatusReply status = GetStatus();
  size_t refused_count = 0;
  for (const pb::GroupStatus& shard : status.shards()) {
    const std::vector<NodeId> replicas(shard.replicas().begin(), shard.replicas().end());
    if (std::ranges::count(replicas, GetId(8)) == 0) continue;
    for (const NodeId node : replicas) {
      if (node == GetId(8)) continue;
      EXPECT_EQ(RevokeNode(GetIndex(node)).code(), ErrorCode::kInvalidArgument);
      ++refused_count;
    }
  }
  EXPECT_GT(refused_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RevocationTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
