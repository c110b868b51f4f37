#include <absl/algorithm/container.h>

#include "simulation/cluster/cluster_fixture.h"
#include "storage/atomic_file.h"

namespace ridgeway::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

bool HasReplicaOn(const pb::StatusReply& status, NodeId node) {
  const auto has_replica = [&](const pb::GroupStatus& group) {
    return absl::c_linear_search(group.replicas(), node);
  };
  return has_replica(status.controller()) || absl::c_any_of(status.shards(), has_replica);
}

class RepairTest : public ClusterFixture {
 protected:
  ErrorCode RemoveNode(NodeId node) {
    pb::ControlRequest request;
    request.mutable_remove_node()->set_node(node);
    return cluster_->Control(request).code();
  }

  void ExpectReplacement(size_t index, NodeId old_id) {
    ASSERT_TRUE(cluster_->WaitForStatus(
        [&](const auto& status) { return status.settled() && !HasReplicaOn(status, old_id); }, 10s))
        << GetStatus().DebugString();
    EXPECT_NE(GetId(index), old_id);
    EXPECT_EQ(GetStatus().nodes_size(), cluster_->GetNodeCount());
    EXPECT_THAT(GetStatus().warnings(), IsEmpty());
  }
};

TEST_P(RepairTest, RestartedNodeGetsItsLeadershipBack) {
  StartCluster({.node_count = 5});
  const size_t index = GetLeaderIndex(kFirstShard);
  const NodeId id = GetId(index);
  cluster_->GetMachine(index).Kill();
  FillDirectory("/a");
  EXPECT_THAT(GetStatus().warnings(), Contains(HasSubstr("down: " + std::to_string(id))));
  simulator_.RunFor(5s);
  cluster_->StartNode(index);
  ASSERT_TRUE(cluster_->WaitUntilSettled(3s)) << GetStatus().DebugString();
  EXPECT_EQ(GetStatus().shards(0).leader(), id);
}

TEST_P(RepairTest, ReplacesTheReplicasOfANodeThatStaysDown) {
  StartCluster({.node_count = 5});
  FillAllShards("/a");
  for (const size_t index : {0, 1}) {
    const NodeId id = GetId(index);
    cluster_->GetMachine(index).LosePower();
    simulator_.RunFor(15s);
    EXPECT_TRUE(HasReplicaOn(GetStatus(), id));
    ASSERT_TRUE(
        cluster_->WaitForStatus([&](const auto& status) { return !HasReplicaOn(status, id); }, 15s))
        << GetStatus().DebugString();
  }
  cluster_->GetMachine(2).LosePower();
  ExpectFilledDirectory("/a");

  // The nodes that return have outdated maps and replicas, and are given work again.
  for (const size_t index : {0, 1, 2}) cluster_->StartNode(index);
  EXPECT_TRUE(cluster_->WaitForStatus([](const pb::StatusReply& status) {
    return status.settled() && absl::c_all_of(status.nodes(), [](const auto& node) {
             return node.leader_count() == 1;
           });
  })) << GetStatus().DebugString();
  ExpectFilledDirectory("/a");
}

TEST_P(RepairTest, EmptiedDisksAreReplacedAtOnce) {
  StartCluster({});
  FillAllShards("/a");
  for (size_t index = 0; index < 3; ++index) {
    const NodeId old_id = GetId(index);
    cluster_->GetMachine(index).Kill();
    cluster_->GetMachine(index).GetDisk().Erase();
    cluster_->StartNode(index);
    ExpectReplacement(index, old_id);
  }
  EXPECT_EQ(GetStatus().shards_size(), 3);
  ExpectFilledDirectory("/a");
}

TEST_P(RepairTest, NodeWithACorruptLogJoinsUnderANewId) {
  StartCluster({});
  FillAllShards("/a");
  for (const std::string file : {"identity", "log.manifest"}) {
    ASSERT_FALSE(HasFatalFailure());
    const NodeId old_id = GetId(1);
    cluster_->GetMachine(1).Kill();
    cluster_->GetMachine(1).GetDisk().FlipBit("log-0000000000000001", 20);
    cluster_->GetMachine(1).GetDisk().FlipBit(file, 20);
    cluster_->GetMachine(1).GetDisk().FlipBit(file + kSecondCopySuffix, 20);
    cluster_->StartNode(1);
    ExpectReplacement(1, old_id);
  }
  cluster_->GetMachine(0).Kill();
  ExpectFilledDirectory("/a");
}

TEST_P(RepairTest, NodeWithACorruptMapFetchesAnother) {
  StartCluster({.node_count = 5});
  simulator_.RunFor(1s);
  const NodeId id = GetId(4);
  cluster_->GetMachine(4).Kill();
  cluster_->GetMachine(4).GetDisk().FlipBit("cluster-map", 20);
  ASSERT_TRUE(cluster_->GetMachine(4).GetDisk().FlipRandomBit("cluster-map.copy"));
  cluster_->StartNode(4);
  EXPECT_TRUE(cluster_->WaitUntilSettled(5s));
  EXPECT_EQ(GetId(4), id);
}

TEST_P(RepairTest, DrainsAndRemovesTheControllersLeader) {
  StartCluster({.node_count = 5});
  FillAllShards("/a");
  const size_t index = GetLeaderIndex(kControllerGroup);
  const NodeId id = GetId(index);
  EXPECT_EQ(RemoveNode(id), ErrorCode::kInvalidArgument);
  EXPECT_EQ(RemoveNode(99), ErrorCode::kNotFound);

  pb::ControlRequest request;
  request.mutable_drain_node()->set_node(id);
  ASSERT_TRUE(cluster_->Control(request).ok());
  ASSERT_TRUE(cluster_->WaitForStatus(
      [&](const auto& status) { return status.nodes(id - 1).state() == pb::NODE_STATE_DRAINED; },
      10s))
      << GetStatus().DebugString();
  EXPECT_EQ(RemoveNode(id), ErrorCode::kOk);
  EXPECT_TRUE(simulator_.RunUntil(
      [&] { return cluster_->FindMember(index)->replicas().members().empty(); }, 30s));
  cluster_->GetMachine(index).Kill();
  EXPECT_TRUE(cluster_->WaitUntilSettled(5s));
  ExpectFilledDirectory("/a");
}

TEST_P(RepairTest, GracefulStopHandsOverFirst) {
  StartCluster({});
  for (size_t index = 0; index < 3; ++index) {
    cluster_->StopNode(index);
    ASSERT_TRUE(simulator_.RunUntil([&] { return !cluster_->GetMachine(index).IsRunning(); }, 1s));
    for (GroupId group = 0; group <= 3; ++group) EXPECT_TRUE(cluster_->FindLeaderIndex(group));
    cluster_->StartNode(index);
    ASSERT_TRUE(cluster_->WaitUntilSettled(10s));
  }
}

TEST_P(RepairTest, SurvivesPowerLossOfTheWholeCluster) {
  StartCluster({.node_count = 6});
  FillAllShards("/a");
  for (size_t index = 0; index < 6; ++index) cluster_->GetMachine(index).LosePower();
  for (size_t index = 0; index < 6; ++index) cluster_->StartNode(index);
  ASSERT_TRUE(cluster_->WaitUntilSettled(10s)) << GetStatus().DebugString();
  ReplaceClient();
  ExpectFilledDirectory("/a");
}

TEST_P(RepairTest, ServesWithoutTheController) {
  StartCluster({.node_count = 9});
  FillDirectory("/a");
  const pb::StatusReply before = GetStatus();
  const std::vector<NodeId> victims(before.controller().replicas().begin() + 1,
                                    before.controller().replicas().end());
  const auto survives = [&](const pb::GroupStatus& shard) {
    return absl::c_none_of(victims,
                           [&](NodeId id) { return absl::c_linear_search(shard.replicas(), id); });
  };
  const auto shard = absl::c_find_if(before.shards(), survives);
  ASSERT_NE(shard, before.shards().end());
  pb::ControlRequest migration;
  migration.mutable_migrate()->set_path("/a");
  migration.mutable_migrate()->set_destination(shard->id());
  ASSERT_TRUE(cluster_->Control(migration).ok());
  simulator_.RunFor(1s);

  // Every other node restarts too, and has only its stored map.
  for (size_t index = 0; index < 9; ++index) {
    const bool is_victim = absl::c_linear_search(victims, GetId(index));
    cluster_->GetMachine(index).LosePower();
    if (!is_victim) cluster_->StartNode(index);
  }
  ReplaceClient();
  ExpectFilledDirectory("/a");
  // Reads need no leader, so the election may not have ended yet.
  ASSERT_TRUE(
      simulator_.RunUntil([&] { return cluster_->FindLeaderIndex(shard->id()).has_value(); }, 5s));
  cluster_->GetMachine(GetLeaderIndex(shard->id())).Kill();
  EXPECT_EQ(Create("/a/new"), ErrorCode::kOk);
  EXPECT_EQ(Await([&](auto done) { client_->Rename("/a/new", "/a/newer", {}, done); }),
            ErrorCode::kOk);
  const pb::StatusReply status = GetStatus();
  EXPECT_FALSE(status.controller_available());
  EXPECT_GT(status.shards(shard->id() - 1).summary().entry_count(), kFileCount);
  EXPECT_THAT(status.warnings(), Contains(HasSubstr("the controller has no leader")));
}

TEST_P(RepairTest, FollowerThatIsShortOfMemoryStopsCreates) {
  uint64_t resident_bytes = 0;
  StartCluster({.configure_node = [&](size_t index, NodeOptions& options) {
    options.memory_limit_bytes = 1000;
    options.measure_usage = [&, index] { return ProcessUsage{index == 2 ? resident_bytes : 0}; };
  }});
  FillDirectory("/a");
  ASSERT_NE(GetLeaderIndex(kFirstShard), 2);
  resident_bytes = 960;
  simulator_.RunFor(300ms);
  EXPECT_EQ(Create("/b"), ErrorCode::kNoSpace);
  EXPECT_EQ(Await([&](auto done) { client_->Delete("/a/0", done); }), ErrorCode::kOk);
  EXPECT_THAT(GetStatus().warnings(), Contains(HasSubstr("out of memory")));
  resident_bytes = 500;
  simulator_.RunFor(300ms);
  EXPECT_EQ(Create("/b"), ErrorCode::kOk);
}

TEST_P(RepairTest, LogEntryOfALaterReleaseEndsTheNodeWithAnError) {
  StartCluster({});
  Replica& replica = *cluster_->FindMember(0)->replicas().FindReplica(kFirstShard);
  replica.Apply(0, "\x7f");
  ASSERT_EQ(cluster_->GetFatalErrors().size(), 1);
  EXPECT_EQ(cluster_->GetFatalErrors()[0].code(), ErrorCode::kVersionMismatch);
  cluster_.reset();  // TearDown expects no fatal error.
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepairTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
