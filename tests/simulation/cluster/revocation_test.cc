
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

  const pb::ClusterSettings& GetSettings() {
    return cluster_->FindMember(0)->map_copy().map().settings();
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

TEST_P(RevocationTest, IsRefusedRightAfterAnotherVoterHasCrashed) {
  StartNodes(3);
  const size_t leader_index = GetLeaderIndex(kControllerGroup);
  cluster_->GetMachine((leader_index + 1) % 3).Kill();
  simulator_.RunFor(100ms);
  EXPECT_THAT(RevokeNode((leader_index + 2) % 3).message(),
              testing::HasSubstr("with 1 of 3 replicas"));
}

TEST_P(RevocationTest, SerialOfARemovedNodeReplacesTheTicketKeys) {
  StartNodes(4);
  pb::ControlRequest request;
  request.mutable_remove_node()->set_node(GetId(3));
  cluster_->GetMachine(3).Kill();
  simulator_.RunFor(30s);
  ASSERT_TRUE(cluster_->Control(request).ok());
  const uint32_t exposed_key_id = GetSettings().issuing_key_id();
  ASSERT_TRUE(RevokeNode(3).ok());
  simulator_.RunFor(1s);
  EXPECT_GT(GetSettings().ticket_keys(0).id(), exposed_key_id);
}

TEST_P(RevocationTest, RoutineRotationsDropNoRecentKey) {
  StartNodes(3);
  simulator_.RunFor(6s);
  const uint32_t key_id = GetSettings().issuing_key_id();
  pb::ControlRequest request;
  request.mutable_rotate_ticket_keys();
  int rotation_count = 0;
  for (; rotation_count < 20 && cluster_->Control(request).ok(); ++rotation_count) {
    simulator_.RunFor(6s);
  }
  EXPECT_EQ(rotation_count, 14);
  EXPECT_LE(GetSettings().ticket_keys(0).id(), key_id);
}

TEST_P(RevocationTest, InitialTicketKeyIsRetiredSoon) {
  StartNodes(3);
  simulator_.RunFor(120s);
  EXPECT_NE(GetSettings().ticket_keys(0).secret(), "");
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

// `credentials revoke` names each node whose probe stays below the revocation's map version.
TEST_P(RevocationTest, NodeWithAFullCopyOnWriteDiskConfirmsItOnlyOnceItHasSpace) {
  StartNodes(3);
  simulator_.RunFor(10s);
  const size_t full_index = (GetLeaderIndex(kControllerGroup) + 1) % 3;
  Disk& disk = cluster_->GetMachine(full_index).GetDisk();
  disk.GetConditions().copies_on_write = true;
  disk.GetConditions().can_disable_copy_on_write = false;
  disk.GetConditions().capacity_bytes = 1;
  pb::ControlRequest revocation;
  revocation.mutable_revoke_credential()->set_serial(1);
  const Result<pb::ControlReply> reply = cluster_->Control(revocation);
  ASSERT_TRUE(reply.ok()) << reply.status().ToString();
  const auto confirms_revocation = [&](size_t index) {
    pb::ControlRequest request;
    request.mutable_probe_replica()->set_group(kNodeService);
    const Result<pb::ControlReply> probe = cluster_->ControlAt(index, request);
    return probe.ok() && probe->replica_probe().map_version() >= reply->map_version();
  };
  simulator_.RunFor(10s);
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(confirms_revocation(index), index != full_index) << index;
  }

  disk.GetConditions() = {};
  if (!cluster_->GetMachine(full_index).IsRunning()) cluster_->StartNode(full_index);
  simulator_.RunFor(10s);
  EXPECT_TRUE(confirms_revocation(full_index));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RevocationTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
