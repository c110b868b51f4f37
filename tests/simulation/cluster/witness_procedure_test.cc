// The procedures of "A diverged replica", for a diverged replica of the controller. The other two
// nodes have intact disks, and may have the map of the history that the operator gives up.

#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "node/rpc/controller_call.h"
#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;

class WitnessProcedureTest : public ClusterFixture {
 protected:
  static constexpr size_t kNodeCount = 5;

  void SetUp() override { StartClusterWithData(kNodeCount, /*replica_count=*/3); }

  void StartClusterWithData(size_t node_count, uint32_t replica_count) {
    StartCluster({.node_count = node_count,
                  .replica_count = replica_count,
                  .configure_node = [this](size_t, NodeOptions& options) {
                    options.replacement_delay = 1h;
                    if (!seeds_.empty()) options.resolve_seeds = [seeds = seeds_] { return seeds; };
                  }});
    FillAllShards("/data");
    simulator_.RunFor(2s);
    const pb::GroupStatus controller = GetStatus().controller();
    witness_index_ = GetIndex(controller.leader());
    for (size_t index = 0; index < node_count; ++index) {
      ids_.push_back(GetId(index));
      if (index == witness_index_) continue;
      const bool is_voter = std::ranges::count(controller.replicas(), GetId(index)) > 0;
      (is_voter ? fork_indexes_ : other_indexes_).push_back(index);
    }
  }

  // The placement of shards depends on the ids, and not on the seed.
  void AssignRoles(NodeId witness, NodeId rolled_back_node, NodeId stale_node) {
    witness_index_ = GetIndex(witness);
    fork_indexes_ = {GetIndex(rolled_back_node), GetIndex(stale_node)};
    ASSERT_THAT(GetStatus().controller().replicas(), testing::UnorderedElementsAre(1, 2, 3));
  }

  void KillNodes(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) cluster_->GetMachine(index).Kill();
    simulator_.RunFor(2s);
  }

  void StartNodes(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) cluster_->StartNode(index);
    simulator_.RunFor(5s);
  }

  void ReplaceWithEmptyNodes(const std::vector<size_t>& indexes) {
    KillNodes(indexes);
    for (const size_t index : indexes) cluster_->GetMachine(index).GetDisk().Erase();
    StartNodes(indexes);
  }

  // Only the witness's log keeps `change_count` changes of the map. Leaves every node down.
  void LoseMapChanges(
      int change_count, bool are_others_running, absl::FunctionRef<void()> change_cluster = [] {}) {
    cluster_->GetMachine(fork_indexes_[1]).Kill();
    if (!are_others_running) KillNodes(other_indexes_);
    const DiskImage image = cluster_->GetMachine(fork_indexes_[0]).GetDisk().CopyImage();
    simulator_.RunFor(4s);
    for (int count = 0; count < change_count; ++count) {
      pb::ControlRequest request;
      request.mutable_set_balancer()->set_enabled(count % 2 == 1);
      ASSERT_TRUE(cluster_->ControlAt(witness_index_, request).ok());
    }
    change_cluster();
    simulator_.RunFor(2s);
    for (size_t index = 0; index < cluster_->GetNodeCount(); ++index)
      cluster_->GetMachine(index).LosePower();
    simulator_.RunFor(2s);
    cluster_->GetMachine(fork_indexes_[0]).GetDisk().RollBack(image);
  }

  void StartWitness() {
    StartNodes({witness_index_});
    ASSERT_THAT(cluster_->FindMember(witness_index_)->GetMetrics().health_problem,
                HasSubstr("has diverged"));
  }

  Result<pb::StatusReply> GetStatusAt(size_t index) {
    pb::ControlRequest request;
    request.mutable_status();
    const Result<pb::ControlReply> reply = cluster_->ControlAt(index, request);
    if (!reply.ok()) return reply.status();
    return reply->status();
  }

  void RecoverControllerFromWitness() {
    pb::ControlRequest request;
    request.mutable_reform_group()->set_group(kControllerGroup);
    request.mutable_reform_group()->set_node(ids_[witness_index_]);
    request.mutable_reform_group()->set_incarnation(1);
    for (const size_t index : fork_indexes_)
      request.mutable_reform_group()->add_lost_nodes(ids_[index]);
    const Result<pb::ControlReply> reply = cluster_->ControlAt(witness_index_, request);
    ASSERT_TRUE(reply.ok()) << reply.status().ToString();
    simulator_.RunFor(5s);
  }

  uint64_t GetMapTermAt(size_t index) {
    const ClusterMap& map = cluster_->FindMember(index)->map_copy().map();
    return GetMapTerm(map, map.version());
  }

  // The witness may still be chosen, so its history must stay on the other nodes until then.
  void ExpectForkToSettleOnlyWithoutWitness() {
    StartWitness();
    simulator_.RunFor(30s);
    for (const size_t index : other_indexes_)
      EXPECT_EQ(GetMapTermAt(index), GetMapTermAt(witness_index_));
    ReplaceWithEmptyNodes({witness_index_});
    simulator_.RunFor(60s);
    for (size_t index = 0; index < kNodeCount; ++index) {
      const Result<pb::StatusReply> status = GetStatusAt(index);
      ASSERT_TRUE(status.ok());
      EXPECT_TRUE(status->settled()) << index;
      EXPECT_THAT(status->warnings(), testing::Not(Contains(HasSubstr("conflict")))) << index;
    }
    for (const size_t index : other_indexes_) EXPECT_EQ(GetId(index), ids_[index]);
    ReplaceClient();
    ExpectFilledDirectory("/data");
  }

  // Returns the indexes of nodes that have joined the lost history, and are down. The witness is
  // emptied. `ids_` gets their ids.
  std::vector<size_t> AbandonHistoryWithJoinedNodes(size_t joined_count) {
    std::vector<size_t> joined_indexes;
    LoseMapChanges(2, /*are_others_running=*/true, [&] {
      while (joined_indexes.size() < joined_count) {
        joined_indexes.push_back(cluster_->AddNode());
        simulator_.RunFor(10s);
        ids_.push_back(GetId(joined_indexes.back()));
      }
    });
    StartNodes(fork_indexes_);
    StartNodes(other_indexes_);
    StartWitness();
    ReplaceWithEmptyNodes({witness_index_});
    simulator_.RunFor(30s);
    return joined_indexes;
  }

  size_t CountAdoptingNodes() {
    return std::ranges::count_if(other_indexes_, [this](size_t index) {
      return GetMapTermAt(index) == GetMapTermAt(fork_indexes_[0]);
    });
  }

  size_t witness_index_ = 0;
  std::vector<size_t> fork_indexes_;  // The first is rolled back, and the second is stale.
  std::vector<size_t> other_indexes_;
  std::vector<NodeId> ids_;
  std::vector<Address> seeds_;  // If not empty, those of each node that starts.
};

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

// A rollback erases a migration of /d from one of its two shards, and the operator keeps the writes
// since the rollback.
class ErasedMigrationTest : public WitnessProcedureTest {
 protected:
  void SetUp() override {
    StartClusterWithData(/*node_count=*/7, /*replica_count=*/3);
    AssignRoles(/*witness=*/1, /*rolled_back_node=*/2, /*stale_node=*/3);
    const pb::StatusReply status = GetStatus();
    for (const pb::GroupStatus& shard : status.shards()) {
      const bool forks = std::ranges::all_of(fork_indexes_, [&](size_t index) {
        return std::ranges::count(shard.replicas(), ids_[index]) > 0;
      });
      (forks ? forked_shard_ : intact_shard_) = shard.id();
    }
    ASSERT_NE(forked_shard_, 0);
    ASSERT_NE(intact_shard_, 0);
    FillDirectory("/d");
  }

  void MigrateDirectory(ShardId destination) {
    pb::ControlRequest request;
    request.mutable_migrate()->set_path("/d");
    request.mutable_migrate()->set_destination(destination);
    ASSERT_EQ(cluster_->ControlAt(witness_index_, request).code(), ErrorCode::kOk);
    simulator_.RunFor(2s);
  }

  void EraseMigration(ShardId source, ShardId destination) {
    MigrateDirectory(source);
    LoseMapChanges(2, /*are_others_running=*/true, [&] { MigrateDirectory(destination); });
    StartNodes(fork_indexes_);
    ReplaceClient();
  }

  void EmptyAllWitnesses() {
    StartNodes(other_indexes_);
    StartWitness();
    ReplaceWithEmptyNodes({witness_index_});
    simulator_.RunFor(60s);
    for (const size_t index : other_indexes_) {
      if (std::ranges::none_of(cluster_->FindMember(index)->replicas().host().GetGroupStatuses(),
                               &raft::GroupStatus::has_diverged)) {
        continue;
      }
      ReplaceWithEmptyNodes({index});
      simulator_.RunFor(60s);
    }
    ReplaceClient();
  }

  ShardId forked_shard_ = 0;
  ShardId intact_shard_ = 0;
};

TEST_P(ErasedMigrationTest, StatusNamesTheDirectoryWithTwoOwners) {
  EraseMigration(forked_shard_, intact_shard_);
  EmptyAllWitnesses();
  const pb::StatusReply status = GetStatus();
  EXPECT_FALSE(status.settled());
  EXPECT_THAT(status.warnings(), Contains(HasSubstr(fmt::format("shards {} and {} both own \"/d\"",
                                                                forked_shard_, intact_shard_))));
}

// Expected failures, for the known issues in README.md.
TEST_P(ErasedMigrationTest, KnownIssueWriteSinceTheRollbackStaysVisible) {
  EraseMigration(forked_shard_, intact_shard_);
  ASSERT_EQ(Create("/d/kept"), ErrorCode::kOk);
  EmptyAllWitnesses();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(Lookup("/d/kept"), ErrorCode::kOk), "/d/kept");
}

TEST_P(ErasedMigrationTest, KnownIssueStatusReportsADirectoryWithoutAnOwner) {
  EraseMigration(intact_shard_, forked_shard_);
  EmptyAllWitnesses();
  ASSERT_NE(Lookup("/d/0"), ErrorCode::kOk);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(GetStatus().settled()), "settled");
}

TEST_P(ErasedMigrationTest, KnownIssueShardOfTheLostHistoryHidesNoWrite) {
  MigrateDirectory(forked_shard_);
  size_t joined_index = 0;
  LoseMapChanges(2, /*are_others_running=*/true, [&] {
    joined_index = cluster_->AddNode();
    simulator_.RunFor(10s);
    const ShardId shard = cluster_->GetNodeCount();
    MigrateDirectory(shard);
  });
  StartNodes(fork_indexes_);
  ReplaceClient();
  ASSERT_EQ(Create("/d/kept"), ErrorCode::kOk);
  StartNodes({joined_index});
  StartNodes(other_indexes_);
  StartWitness();
  ReplaceWithEmptyNodes({witness_index_});
  simulator_.RunFor(30s);
  ReplaceWithEmptyNodes({joined_index});
  simulator_.RunFor(60s);
  ReplaceClient();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(Lookup("/d/kept"), ErrorCode::kOk), "/d/kept");
}

INSTANTIATE_TEST_SUITE_P(Seeds, ErasedMigrationTest, GetTestSeeds());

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
