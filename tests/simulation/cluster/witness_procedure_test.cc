// The procedures of "A diverged replica", for a diverged replica of the controller. The other two
// nodes have intact disks, and may have the map of the history that the operator gives up.

#include <gtest/gtest-spi.h>

#include "node/rpc/controller_call.h"
#include "simulation/cluster/witness_fixture.h"

namespace ridgeway::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;

using WitnessProcedureTest = WitnessFixture;

TEST_P(WitnessProcedureTest, NodesWithTheMapOfTheForkFollowTheRecoveredController) {
  LoseMapChanges(2, /*are_others_running=*/false);
  StartNodes(fork_indexes_);
  StartNodes(other_indexes_);
  StartWitness();
  KillNodes(fork_indexes_);
  KillNodes(other_indexes_);
  RecoverControllerFromWitness();
  StartNodes(other_indexes_);
  simulator_.RunFor(10s);
  for (const size_t index : other_indexes_) {
    EXPECT_EQ(GetId(index), ids_[index]);
    EXPECT_EQ(GetMapTermAt(index), GetMapTermAt(witness_index_));
  }
}

TEST_P(WitnessProcedureTest, NodesWithTheLostMapFollowTheForkOnceTheWitnessIsEmpty) {
  LoseMapChanges(2, /*are_others_running=*/true);
  StartNodes(fork_indexes_);
  StartNodes(other_indexes_);
  ExpectForkToSettleOnlyWithoutWitness();
}

TEST_P(WitnessProcedureTest, NodesAdoptAMapWithALowerVersion) {
  LoseMapChanges(200, /*are_others_running=*/true);
  StartNodes(fork_indexes_);
  StartNodes(other_indexes_);
  ExpectForkToSettleOnlyWithoutWitness();
}

TEST_P(WitnessProcedureTest, VotersThatHaveFetchedTheLostMapAdoptTheirOwn) {
  LoseMapChanges(200, /*are_others_running=*/true);
  StartNodes(other_indexes_);
  StartNodes({fork_indexes_[1]});
  KillNodes(other_indexes_);  // They would tell the rolled-back node of its old disk.
  StartNodes({fork_indexes_[0]});
  StartNodes(other_indexes_);
  ExpectForkToSettleOnlyWithoutWitness();
}

TEST_P(WitnessProcedureTest, EmptiedWitnessDoesNotGetTheIdOfANodeThatJoinedTheLostHistory) {
  size_t joined_index = 0;
  NodeId joined_id = kNoNode;
  LoseMapChanges(2, /*are_others_running=*/true, [&] {
    joined_index = cluster_->AddNode();
    simulator_.RunFor(10s);
    joined_id = GetId(joined_index);
  });
  StartNodes(fork_indexes_);
  StartNodes(other_indexes_);
  StartNodes({joined_index});
  StartWitness();
  ReplaceWithEmptyNodes({witness_index_});
  simulator_.RunFor(60s);
  EXPECT_NE(GetId(witness_index_), joined_id);
  ASSERT_THAT(cluster_->GetFatalErrors(), testing::IsEmpty());
  ReplaceWithEmptyNodes({joined_index});
  ASSERT_TRUE(cluster_->WaitUntilSettled()) << GetStatus().DebugString();
  ReplaceClient();
  ExpectFilledDirectory("/data");
}

TEST_P(WitnessProcedureTest, DeadNodeOfTheLostHistoryBlocksNoAdoption) {
  AbandonHistoryWithJoinedNodes(1);
  EXPECT_EQ(CountAdoptingNodes(), other_indexes_.size());
}

// They could be a quorum of the controller, so only the operator can excuse their silence.
TEST_P(WitnessProcedureTest, RemovalOfDeadNodesOfTheLostHistoryPermitsTheAdoption) {
  const std::vector<size_t> joined_indexes = AbandonHistoryWithJoinedNodes(2);
  EXPECT_EQ(CountAdoptingNodes(), 0);
  pb::ControlRequest request;
  request.mutable_remove_node()->set_node(1000);
  EXPECT_EQ(cluster_->ControlAt(fork_indexes_[0], request).code(), ErrorCode::kNotFound);
  for (const size_t index : joined_indexes) {
    request.mutable_remove_node()->set_node(ids_[index]);
    ASSERT_EQ(cluster_->ControlAt(fork_indexes_[0], request).code(), ErrorCode::kOk);
  }
  simulator_.RunFor(30s);
  EXPECT_EQ(CountAdoptingNodes(), other_indexes_.size());
}

TEST_P(WitnessProcedureTest, LateNodeOfTheLostHistoryIsNotAdmittedUnderASkippedId) {
  const size_t joined_index = AbandonHistoryWithJoinedNodes(1).front();
  ASSERT_GT(GetId(witness_index_), ids_[joined_index]);
  const ClusterMap& map = cluster_->FindMember(fork_indexes_[0])->map_copy().map();
  pb::ControllerRequest request;
  pb::NodeReport& report = *request.mutable_report()->add_reports();
  report.set_node(ids_[joined_index]);
  report.set_address(cluster_->GetMachine(joined_index).GetAddress().ToString());
  // Its first report, which precedes its detection of the conflict.
  ASSERT_EQ(Await([&](auto done) {
              CallController(cluster_->FindMember(fork_indexes_[0])->caller(), request, 1s, done);
            }),
            ErrorCode::kOk);
  StartNodes({joined_index});
  EXPECT_EQ(map.FindNode(ids_[joined_index]), nullptr);
}

// An expected failure, for the known issues in README.md.
TEST_P(WitnessProcedureTest, KnownIssueHistoriesWithoutContactIssueDifferentIds) {
  NodeId lost_id = kNoNode;
  LoseMapChanges(2, /*are_others_running=*/true, [&] {
    const size_t index = cluster_->AddNode();
    simulator_.RunFor(10s);
    lost_id = GetId(index);
  });
  StartNodes(fork_indexes_);
  seeds_ = {cluster_->GetMachine(fork_indexes_[0]).GetAddress()};
  const size_t joined_index = cluster_->AddNode();
  simulator_.RunFor(10s);
  ASSERT_NE(cluster_->FindMember(joined_index), nullptr);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(GetId(joined_index), lost_id), "lost_id");
}

// An intact shard can have its majority on both witnesses, and needs its repair between the two.
TEST_P(WitnessProcedureTest, ShardsAreRepairedBeforeTheWitnessOfOnlyAShardIsEmptied) {
  LoseMapChanges(2, /*are_others_running=*/true, [this] {
    for (int index = 0; index < kFileCount; ++index)
      ASSERT_EQ(Create("/data/lost-" + std::to_string(index)), ErrorCode::kOk);
  });
  StartNodes(fork_indexes_);
  StartNodes(other_indexes_);
  StartWitness();
  std::vector<size_t> shard_witness_indexes = other_indexes_;
  std::erase_if(shard_witness_indexes, [this](size_t index) {
    return std::ranges::none_of(cluster_->FindMember(index)->replicas().host().GetGroupStatuses(),
                                &raft::GroupStatus::has_diverged);
  });
  ASSERT_THAT(shard_witness_indexes, testing::Not(testing::IsEmpty()));
  ReplaceWithEmptyNodes({witness_index_});
  simulator_.RunFor(60s);
  for (const size_t index : other_indexes_)
    EXPECT_EQ(GetMapTermAt(index), GetMapTermAt(fork_indexes_[0])) << index;
  for (const size_t index : shard_witness_indexes) {
    ReplaceWithEmptyNodes({index});
    simulator_.RunFor(60s);
  }
  ASSERT_TRUE(cluster_->WaitUntilSettled()) << GetStatus().DebugString();
  ReplaceClient();
  ExpectFilledDirectory("/data");
}

TEST_P(WitnessProcedureTest, StatusListsOnlyTheNodesOfTheOtherSide) {
  LoseMapChanges(2, /*are_others_running=*/true);
  StartNodes(fork_indexes_);
  StartNodes(other_indexes_);
  StartWitness();
  for (size_t index = 0; index < kNodeCount; ++index) {
    const Result<pb::StatusReply> status = GetStatusAt(index);
    ASSERT_TRUE(status.ok());
    const auto warning = std::ranges::find_if(status->warnings(), [](const std::string& text) {
      return text.find("cluster maps conflict") != std::string::npos;
    });
    ASSERT_NE(warning, status->warnings().end());
    for (size_t peer_index = 0; peer_index < kNodeCount; ++peer_index) {
      const std::string address = cluster_->GetMachine(peer_index).GetAddress().ToString();
      EXPECT_EQ(warning->find(address) != std::string::npos,
                GetMapTermAt(peer_index) != GetMapTermAt(index))
          << address << " through node " << ids_[index];
    }
  }
}

TEST_P(WitnessProcedureTest, FailedCommandThroughANodeWithTheLostMapNamesTheConflict) {
  LoseMapChanges(2, /*are_others_running=*/true);
  StartNodes(fork_indexes_);
  StartNodes(other_indexes_);
  StartWitness();
  pb::ControlRequest request;
  request.mutable_set_balancer()->set_enabled(false);
  EXPECT_THAT(cluster_->ControlAt(other_indexes_[0], request).status().message(),
              HasSubstr("cluster map conflicts"));
}

TEST_P(WitnessProcedureTest, StatusCountsTheLeaderOfAnIntactShardOnANodeWithTheOtherMap) {
  LoseMapChanges(2, /*are_others_running=*/true);
  StartNodes(fork_indexes_);
  StartNodes(other_indexes_);
  StartWitness();
  simulator_.RunFor(10s);
  const Result<pb::StatusReply> status = GetStatusAt(fork_indexes_[0]);
  ASSERT_TRUE(status.ok());
  int shard_count = 0;
  for (const pb::GroupStatus& shard : status->shards()) {
    const size_t leader_index = GetLeaderIndex(shard.id());
    if (std::ranges::count(fork_indexes_, leader_index) > 0) continue;
    ++shard_count;
    EXPECT_EQ(shard.leader(), ids_.at(leader_index)) << "shard " << shard.id();
  }
  EXPECT_GT(shard_count, 0);
}

// An expected failure, for the known issues in README.md.
TEST_P(WitnessProcedureTest, KnownIssueCutOfABackupSucceedsBesideAWitness) {
  AssignRoles(/*witness=*/2, /*rolled_back_node=*/1, /*stale_node=*/3);
  LoseMapChanges(2, /*are_others_running=*/true, [this] { FillAllShards("/lost"); });
  StartNodes(fork_indexes_);
  StartNodes(other_indexes_);
  StartWitness();
  pb::ControlRequest request;
  request.mutable_relay()->mutable_request()->mutable_begin_cut()->set_shard_count(kNodeCount);
  size_t cut_count = 0;
  for (ShardId coordinator = kFirstShard; coordinator <= kNodeCount; ++coordinator) {
    request.mutable_relay()->set_shard(coordinator);
    const Result<pb::ControlReply> reply = cluster_->ControlAt(fork_indexes_[0], request);
    if (reply.ok() && reply->relay().error() == 0) ++cut_count;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cut_count, kNodeCount), "cut_count");
}

TEST_P(WitnessProcedureTest, RevocationOfTheLostHistoryEndsWithItsMap) {
  const size_t revoked_index = other_indexes_.back();
  other_indexes_.pop_back();
  // The replacement of its replicas would make the other nodes witnesses of their shards.
  pb::ControlRequest drain;
  drain.mutable_drain_node()->set_node(ids_[revoked_index]);
  ASSERT_TRUE(cluster_->Control(drain).ok());
  simulator_.RunFor(30s);
  KillNodes({revoked_index});
  LoseMapChanges(2, /*are_others_running=*/true, [&] {
    pb::ControlRequest request;
    request.mutable_revoke_nodes()->add_nodes(ids_[revoked_index]);
    ASSERT_TRUE(cluster_->ControlAt(witness_index_, request).ok());
  });
  StartNodes(fork_indexes_);
  StartNodes({revoked_index});
  StartNodes(other_indexes_);
  StartWitness();
  ReplaceWithEmptyNodes({witness_index_});
  simulator_.RunFor(60s);
  EXPECT_THAT(GetStatus().warnings(), testing::Not(Contains(HasSubstr("conflict"))));
  KillNodes({revoked_index});
  StartNodes({revoked_index});
  ASSERT_THAT(cluster_->GetFatalErrors(), testing::IsEmpty());
  EXPECT_EQ(GetMapTermAt(other_indexes_[0]), GetMapTermAt(revoked_index));
}

INSTANTIATE_TEST_SUITE_P(Seeds, WitnessProcedureTest, GetTestSeeds());

// Only the lost history has created the last shard.
class LostShardTest : public WitnessProcedureTest {
 protected:
  static constexpr ShardId kLostShard = 5;

  void SetUp() override {
    StartClusterWithData(/*node_count=*/kLostShard - 1, /*replica_count=*/3);
    AssignRoles(/*witness=*/2, /*rolled_back_node=*/1, /*stale_node=*/3);
  }
};

// The next join would create a second group with its id.
TEST_P(LostShardTest, RolledBackNodeGetsNoReplicaOfIt) {
  const size_t rolled_back_index = fork_indexes_[0];
  size_t joined_index = 0;
  LoseMapChanges(2, /*are_others_running=*/true, [&] {
    joined_index = cluster_->AddNode();
    simulator_.RunFor(10s);
    ASSERT_NE(cluster_->FindMember(rolled_back_index)->replicas().FindReplica(kLostShard), nullptr);
  });
  StartNodes(fork_indexes_);
  StartNodes(other_indexes_);
  StartNodes({joined_index});
  StartWitness();
  ReplaceWithEmptyNodes({witness_index_});
  simulator_.RunFor(30s);
  EXPECT_EQ(cluster_->FindMember(rolled_back_index)->replicas().FindReplica(kLostShard), nullptr);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostShardTest, GetTestSeeds());

// The lost history has drained a node, and moved a replica of an intact shard to the rolled-back
// one.
class MovedReplicaTest : public WitnessProcedureTest {
 protected:
  void SetUp() override {}

  void LoseDrain(size_t node_count, NodeId drained_node) {
    StartClusterWithData(node_count, /*replica_count=*/3);
    AssignRoles(/*witness=*/2, /*rolled_back_node=*/1, /*stale_node=*/3);
    LoseMapChanges(2, /*are_others_running=*/true, [&] {
      pb::ControlRequest request;
      request.mutable_drain_node()->set_node(drained_node);
      ASSERT_TRUE(cluster_->ControlAt(witness_index_, request).ok());
      simulator_.RunFor(30s);
    });
    StartNodes(fork_indexes_);
    StartNodes(other_indexes_);
    StartNodes({witness_index_});
    simulator_.RunFor(10s);
  }

  bool AreShardsServingAfterEmptying(size_t index) {
    ReplaceWithEmptyNodes({index});
    simulator_.RunFor(60s);
    const Result<pb::StatusReply> status = GetStatusAt(fork_indexes_[0]);
    return status.ok() && status->serving();
  }
};

TEST_P(MovedReplicaTest, IntactShardKeepsItsMajorityWithoutTheWitness) {
  LoseDrain(/*node_count=*/7, /*drained_node=*/5);
  ASSERT_TRUE(AreShardsServingAfterEmptying(witness_index_));
  ReplaceClient();
  ExpectFilledDirectory("/data");
}

// An expected failure, for the known issues in README.md. Node 4 is the second witness.
TEST_P(MovedReplicaTest, KnownIssueIntactShardKeepsItsMajorityWithoutTwoWitnessesOfTheController) {
  LoseDrain(/*node_count=*/4, /*drained_node=*/3);
  ReplaceWithEmptyNodes({witness_index_});
  simulator_.RunFor(60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(AreShardsServingAfterEmptying(other_indexes_[0])), "Serving");
}

INSTANTIATE_TEST_SUITE_P(Seeds, MovedReplicaTest, GetTestSeeds());

using CommonVoterTest = MovedReplicaTest;

// Node 4 has replaced the stale node, so both histories have a quorum of the controller. A term
// with a leader in both would let the nodes mix their maps.
TEST_P(CommonVoterTest, ControllersShareNoTerm) {
  LoseDrain(/*node_count=*/4, /*drained_node=*/3);
  const auto list_terms = [this](size_t index) {
    std::vector<uint64_t> terms;
    const ClusterMap& map = cluster_->FindMember(index)->map_copy().map();
    for (const pb::MapTerm& term : map.settings().lineage()) terms.push_back(term.term());
    return terms;
  };
  const auto kept_terms = list_terms(fork_indexes_[0]);
  const auto lost_terms = list_terms(witness_index_);
  EXPECT_THAT(kept_terms, testing::Not(Contains(lost_terms.back())));
  EXPECT_THAT(lost_terms, testing::Not(Contains(kept_terms.back())));
}

INSTANTIATE_TEST_SUITE_P(Seeds, CommonVoterTest, testing::Range<uint64_t>(0, 12));

// The fork keeps its quorum without the witness and one more voter.
class FiveVoterWitnessTest : public WitnessProcedureTest {
 protected:
  void SetUp() override { StartClusterWithData(/*node_count=*/7, /*replica_count=*/5); }
};

// The empty node at the address of another voter is no choice against the witness.
TEST_P(FiveVoterWitnessTest, RevocationOutlastsTheReplacementOfAVoterOfTheFork) {
  constexpr uint64_t kSerial = 77;
  std::map<size_t, DiskImage> images;
  for (const size_t index : fork_indexes_)
    images[index] = cluster_->GetMachine(index).GetDisk().CopyImage();
  pb::ControlRequest request;
  request.mutable_revoke_credential()->set_serial(kSerial);
  const Result<pb::ControlReply> reply = cluster_->ControlAt(witness_index_, request);
  ASSERT_TRUE(reply.ok()) << reply.status().ToString();
  simulator_.RunFor(10s);
  for (size_t index = 0; index < ids_.size(); ++index) cluster_->GetMachine(index).LosePower();
  simulator_.RunFor(2s);
  for (const auto& [index, image] : images) cluster_->GetMachine(index).GetDisk().RollBack(image);
  StartNodes(fork_indexes_);
  StartWitness();
  StartNodes(other_indexes_);
  ReplaceWithEmptyNodes({fork_indexes_.back()});
  simulator_.RunFor(30s);
  KillNodes({witness_index_});
  StartWitness();
  simulator_.RunFor(30s);
  for (const size_t index : {witness_index_, other_indexes_[0], other_indexes_[1]}) {
    const ClusterMap& map = cluster_->FindMember(index)->map_copy().map();
    EXPECT_THAT(map.settings().revoked_serials(), Contains(kSerial)) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, FiveVoterWitnessTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
