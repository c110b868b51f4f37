#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "recovery/reformation.h"
#include "shard/state/shard_state.h"
#include "simulation/cluster/cluster_fixture.h"
#include "simulation/scenarios/simulated_recovery.h"

// Recoveries in which the nodes disagree about the members of the cluster.
namespace ridgeway::simulation {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class RecoveryMembershipTest : public ClusterFixture {
 protected:
  void TearDown() override { EXPECT_EQ(cluster_->GetFatalErrors().size(), expected_exit_count_); }

  void StopNodes(const std::vector<size_t>& indexes) {
    simulator_.RunFor(2s);  // Each node stores its map.
    for (const size_t index : indexes) cluster_->GetMachine(index).Kill();
  }

  void StartNodes(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) cluster_->StartNode(index);
    simulator_.RunFor(3s);
  }

  std::vector<size_t> GetVoterIndexes(const pb::GroupStatus& group) {
    std::vector<size_t> indexes;
    for (const NodeId voter : group.replicas()) indexes.push_back(GetIndex(voter));
    return indexes;
  }

  // Of three nodes, the one with index 2 stops, and a new one with index 3 gets its replicas.
  void ReplaceThirdNode() {
    StartCluster({.node_count = 3});
    StopNodes({2});
    cluster_->AddNode();
    simulator_.RunFor(40s);
    ASSERT_THAT(GetVoterIndexes(GetStatus().shards(0)), testing::UnorderedElementsAre(0, 1, 3));
  }

  void RecoverAll(bool allows_empty = false) {
    const Status status = SimulatedRecovery(simulator_, *cluster_).RecoverAll(allows_empty);
    ASSERT_TRUE(status.ok()) << status.ToString();
    ReplaceClient();
  }

  void FillDirectoryOnShard(const std::string& path, ShardId shard) {
    ASSERT_EQ(Await([&](auto done) { client_->Mkdir(path, {}, done); }), ErrorCode::kOk);
    pb::ControlRequest request;
    request.mutable_migrate()->set_path(path);
    request.mutable_migrate()->set_destination(shard);
    ASSERT_TRUE(cluster_->Control(request).ok());
    FillDirectory(path + "/files");
  }

  EntryId GetEntryId(const std::string& path) {
    EntryId id = 0;
    const auto look_up = [&](auto done) {
      client_->Lookup(path, {}, [&id, done](const Result<Entry>& entry) {
        if (entry.ok()) id = entry->id;
        done(entry);
      });
    };
    EXPECT_EQ(Await(look_up), ErrorCode::kOk);
    return id;
  }

  // Returns a shard without whose nodes the controller keeps its majority.
  pb::GroupStatus FindShardApartFromController() {
    const pb::StatusReply status = GetStatus();
    return *std::ranges::min_element(status.shards(), {}, [&](const pb::GroupStatus& shard) {
      return std::ranges::count_if(shard.replicas(), [&](NodeId node) {
        return std::ranges::count(status.controller().replicas(), node) > 0;
      });
    });
  }

  void StopAndRemoveVoters(const pb::GroupStatus& shard) {
    StopNodes(GetVoterIndexes(shard));
    simulator_.RunFor(3s);
    for (const NodeId voter : shard.replicas()) {
      pb::ControlRequest request;
      request.mutable_remove_node()->set_node(voter);
      ASSERT_TRUE(cluster_->Control(request).ok());
    }
  }

  // Calls `recover` after the loss of nodes and of a shard that the only survivor does not know.
  void ExpectUnknownIdsToBeSkipped(absl::FunctionRef<void()> recover);

  // Recovers a cluster from one disk, and `interval` later from another. Each creates one file.
  void CreateFilesAfterSeparateRecoveries(Duration interval, std::vector<EntryId>& ids);

  size_t expected_exit_count_ = 0;
};

TEST_P(RecoveryMembershipTest, ContinuesFromANodeThatTheSeedDoesNotKnow) {
  ReplaceThirdNode();
  FillDirectory("/data");
  StopNodes({0, 1});
  StartNodes({2});
  RecoverAll();
  ExpectFilledDirectory("/data");
}

TEST_P(RecoveryMembershipTest, ReturningSeedFindsAMajorityOfNodesThatItDoesNotKnow) {
  ReplaceThirdNode();
  cluster_->AddNode();
  StopNodes({0});
  simulator_.RunFor(40s);
  StopNodes({1});
  StartNodes({2});
  pb::ControlRequest request;
  request.mutable_status();
  EXPECT_TRUE(cluster_->ControlAt(2, request)->status().serving());
}

TEST_P(RecoveryMembershipTest, CutOffSeedDoesNotRevokeARunningMajority) {
  ReplaceThirdNode();
  StopNodes({0, 1, 3});
  const Address seed = cluster_->GetMachine(2).GetAddress();
  for (const size_t index : {0, 3}) {
    simulator_.GetNetwork().Partition({&seed, 1}, {&cluster_->GetMachine(index).GetAddress(), 1});
  }
  StartNodes({2});
  ASSERT_EQ(GetStatus().nodes_size(), 3);  // Later requests go to the same node.
  StartNodes({0, 3});
  SimulatedRecovery recovery(simulator_, *cluster_);
  recovery.SetCallHook([](const pb::ControlRequest& request) {
    EXPECT_FALSE(request.has_reform_group() || request.has_revoke_nodes());
    return Status();
  });
  EXPECT_THAT(recovery::ReformGroups(recovery, {kControllerGroup}, false).status().message(),
              HasSubstr("cannot fetch the cluster map"));
}

TEST_P(RecoveryMembershipTest, ControllerWithoutASurvivorGetsTheRoutesAgain) {
  StartCluster({.node_count = 7});
  StopNodes(GetVoterIndexes(GetStatus().controller()));
  simulator_.RunFor(2s);
  RecoverAll(/*allows_empty=*/true);
  ASSERT_TRUE(cluster_->WaitUntilSettled());
  FillAllShards("/data");
}

void RecoveryMembershipTest::ExpectUnknownIdsToBeSkipped(absl::FunctionRef<void()> recover) {
  StartCluster({.node_count = 3});
  StopNodes({2});
  for (int count = 0; count < 2; ++count) cluster_->AddNode();
  simulator_.RunFor(40s);
  FillDirectoryOnShard("/before", 4);
  const EntryId lost_entry_id = GetEntryId("/before/files/0");
  const NodeId max_lost_node_id = std::max(GetId(3), GetId(4));
  StopNodes({0, 1, 3, 4});
  StartNodes({2});
  recover();

  for (int count = 0; count < 3; ++count) cluster_->AddNode();
  ASSERT_TRUE(cluster_->WaitUntilSettled());
  for (const size_t index : {5, 6, 7}) EXPECT_GT(GetId(index), max_lost_node_id);
  FillDirectoryOnShard("/after", 4);
  EXPECT_GT(GetEntryId("/after/files/0"), lost_entry_id);

  StartNodes({3, 4});
  expected_exit_count_ = 2;
  ASSERT_EQ(cluster_->GetFatalErrors().size(), expected_exit_count_);
  StartNodes({3, 4});
  ASSERT_TRUE(cluster_->WaitUntilSettled());
  ExpectFilledDirectory("/after/files");
}

TEST_P(RecoveryMembershipTest, IdsThatNoSurvivorKnowsAreNotIssuedAgain) {
  ExpectUnknownIdsToBeSkipped([this] { RecoverAll(); });
}

TEST_P(RecoveryMembershipTest, IdsAreSkippedAfterAControllerRecoveryOfFeatureVersion4) {
  ExpectUnknownIdsToBeSkipped([this] {
    ClusterMember& survivor = *cluster_->FindMember(2);
    pb::ControllerCommand command;
    command.set_format_version(kControllerFormatVersion);
    pb::ControllerRecovery& recovery = *command.mutable_recovery();
    *recovery.mutable_newest_map() = survivor.map_copy().map().CreateSnapshotWithoutRoutes();
    for (const auto& [id, node] : survivor.map_copy().map().nodes()) {
      if (id != survivor.id()) recovery.add_lost_nodes(id);
    }
    ASSERT_TRUE(survivor.replicas()
                    .host()
                    .ReformGroup(kControllerGroup, /*incarnation=*/1, command.SerializeAsString(),
                                 /*first_overwritten_index=*/0)
                    .ok());
    simulator_.RunFor(3s);
    RecoverAll();
  });
}

// Both recoveries start the same incarnation of each group, from the same counters.
TEST_P(RecoveryMembershipTest, IdsOfARecoveryThatNoSurvivorKnowsAreNotIssuedAgain) {
  StartCluster({.node_count = 3});
  ASSERT_EQ(Create("/updated"), ErrorCode::kOk);
  StopNodes({0, 1, 2});
  std::set<EntryId> ids;
  std::set<NodeId> node_ids;
  std::set<uint64_t> versions;
  std::set<uint64_t> garbage_sequences;
  uint64_t previous_incarnation = 0;
  for (const size_t index : {2, 0}) {
    StartNodes({index});
    RecoverAll();
    ASSERT_EQ(Create("/file"), ErrorCode::kOk);
    ids.insert(GetEntryId("/file"));
    const auto update_file = [&](auto done) {
      client_->Update("/updated", {.size = 1}, [&versions, done](const Result<Entry>& entry) {
        if (entry.ok()) versions.insert(entry->version);
        done(entry);
      });
    };
    ASSERT_EQ(Await(update_file), ErrorCode::kOk);
    ClusterMember& member = *cluster_->FindMember(index);
    const Namespace& name_space = member.replicas().FindReplica(kFirstShard)->state().name_space;
    garbage_sequences.insert(name_space.store().garbage_queue().header().next_sequence());
    const ClusterMap& map = member.map_copy().map();
    node_ids.insert(map.GetNextNodeId());
    EXPECT_GT(map.GetClusterIncarnation(), previous_incarnation);
    previous_incarnation = map.GetClusterIncarnation();
    StopNodes({index});
  }
  EXPECT_EQ(ids.size(), 2);
  EXPECT_EQ(node_ids.size(), 2);
  EXPECT_EQ(versions.size(), 2);
  EXPECT_EQ(garbage_sequences.size(), 2);
}

void RecoveryMembershipTest::CreateFilesAfterSeparateRecoveries(Duration interval,
                                                                std::vector<EntryId>& ids) {
  constexpr Duration kSimulatedInterval = 60s;
  StartCluster({.node_count = 3});
  StopNodes({0, 1, 2});
  cluster_->GetMachine(0).JumpWallClock(interval - kSimulatedInterval);
  const Duration wall_time = simulator_.AddMachine().Start().GetLoop().GetWallTimeNs() * 1ns;
  TimePoint recovery_time = simulator_.Now() - wall_time % 1s + 500ms;
  for (const size_t index : {2, 0}) {
    StartNodes({index});
    recovery_time += kSimulatedInterval;
    SimulatedRecovery recovery(simulator_, *cluster_);
    recovery.SetCallHook([&](const pb::ControlRequest& request) {
      if (request.has_reform_group() && simulator_.Now() < recovery_time) {
        simulator_.RunFor(recovery_time - simulator_.Now());
      }
      return Status();
    });
    ASSERT_EQ(recovery.RecoverAll().message(), "");
    ReplaceClient();
    ASSERT_EQ(Create("/file"), ErrorCode::kOk);
    ids.push_back(GetEntryId("/file"));
    StopNodes({index});
  }
}

// The number of skipped ids is periodic in the time of the recovery.
constexpr Duration kSkipPeriod = 1s * (1 << 19);

TEST_P(RecoveryMembershipTest, RecoveriesThatAreNotWholePeriodsApartIssueDistantIds) {
  std::vector<EntryId> ids;
  ASSERT_NO_FATAL_FAILURE(CreateFilesAfterSeparateRecoveries(kSkipPeriod + 1s, ids));
  EXPECT_EQ(std::ranges::max(ids) - std::ranges::min(ids),
            MakeEntryId(kFirstShard, 65'536) - MakeEntryId(kFirstShard, 0));
}

// An expected failure, for the known issues in README.md.
TEST_P(RecoveryMembershipTest, KnownIssueRecoveriesThatAreWholePeriodsApartIssueDifferentIds) {
  std::vector<EntryId> ids;
  ASSERT_NO_FATAL_FAILURE(CreateFilesAfterSeparateRecoveries(kSkipPeriod, ids));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(ids[0], ids[1]), "ids[0]");
}

// The node with index 2 is the only survivor of a cluster with a garbage queue.
class RecoveryAfterReplacementTest : public RecoveryMembershipTest {
 protected:
  void EnableGarbageQueue(uint64_t version = 1, uint64_t delay_s = 0) {
    pb::ControlRequest request;
    pb::GarbageSettings& settings =
        *request.mutable_garbage()->mutable_command()->mutable_configure();
    settings.set_version(version);
    settings.set_delay_s(delay_s);
    settings.set_enabled(true);
    ASSERT_TRUE(cluster_->Control(request).ok());
  }

  void CreateFileWithLocation() {
    CreateOptions options;
    options.locations.push_back({7, 1});
    ASSERT_EQ(Await([&](auto done) { client_->Create("/file", options, done); }), ErrorCode::kOk);
    simulator_.RunFor(2s);
  }

  void ReplaceSurvivorAndFreeFile() {
    ASSERT_EQ(Await([&](auto done) { client_->Delete("/file", {}, done); }), ErrorCode::kOk);
    cluster_->AddNode();
    simulator_.RunFor(40s);
    size_t delivered_count = 0;
    client_->ReadGarbage(1, [&](const Result<GarbageBatch>& batch) {
      if (batch.ok()) delivered_count = batch->locations.size();
    });
    ASSERT_TRUE(simulator_.RunUntil([&] { return delivered_count == 1; }, 60s));
    StopNodes({0, 1, 3});
  }

  void SetUp() override {
    StartCluster({.node_count = 3});
    EnableGarbageQueue();
    CreateFileWithLocation();
  }
};

TEST_P(RecoveryAfterReplacementTest, SurvivorThatWasDownIsRefused) {
  StopNodes({2});
  ReplaceSurvivorAndFreeFile();
  StartNodes({2});
  SimulatedRecovery recovery(simulator_, *cluster_);
  EXPECT_THAT(recovery.RecoverAll().message(), HasSubstr("--accept-freed-data"));
  ReplaceClient();
  EXPECT_NE(Lookup("/file"), ErrorCode::kOk);
}

TEST_P(RecoveryAfterReplacementTest, RefusalOutlastsASeparateRecoveryOfTheController) {
  StopNodes({2});
  ReplaceSurvivorAndFreeFile();
  StartNodes({2});
  SimulatedRecovery recovery(simulator_, *cluster_);
  ASSERT_TRUE(recovery::ReformGroups(recovery, {kControllerGroup}, /*allows_empty=*/false).ok());
  StopNodes({2});
  StartNodes({2});
  EXPECT_THAT(recovery.RecoverAll().message(), HasSubstr("--accept-freed-data"));
  EXPECT_TRUE(recovery::ReformGroups(recovery, {kFirstShard}, /*allows_empty=*/false,
                                     /*accepts_freed_data=*/true)
                  .ok());
}

TEST_P(RecoveryAfterReplacementTest, SurvivorIsAcceptedWithinTheReplacementDelay) {
  StopNodes({0, 1});
  simulator_.RunFor(10s);
  RecoverAll();
  EXPECT_EQ(Lookup("/file"), ErrorCode::kOk);
}

TEST_P(RecoveryAfterReplacementTest, SurvivorIsAcceptedWithinTheGarbageDelay) {
  EnableGarbageQueue(/*version=*/2, /*delay_s=*/3600);
  StopNodes({0, 1});
  simulator_.RunFor(40s);
  RecoverAll();
  EXPECT_EQ(Lookup("/file"), ErrorCode::kOk);
}

TEST_P(RecoveryAfterReplacementTest, SurvivorThatWasCutOffIsRefused) {
  simulator_.GetNetwork().Isolate(cluster_->GetMachine(2).GetAddress());
  ReplaceSurvivorAndFreeFile();
  simulator_.GetNetwork().Heal();
  EXPECT_THAT(SimulatedRecovery(simulator_, *cluster_).RecoverAll().message(),
              HasSubstr("--accept-freed-data"));
}

// An expected failure, for the known issues in README.md.
TEST_P(RecoveryAfterReplacementTest, KnownIssueSurvivorThatMissedALoweredDelayIsRefused) {
  EnableGarbageQueue(/*version=*/2, /*delay_s=*/3600);
  simulator_.RunFor(2s);
  simulator_.GetNetwork().Isolate(cluster_->GetMachine(2).GetAddress());
  simulator_.RunFor(2s);
  EnableGarbageQueue(/*version=*/3, /*delay_s=*/0);
  ASSERT_NO_FATAL_FAILURE(ReplaceSurvivorAndFreeFile());
  simulator_.GetNetwork().Heal();
  const Status status = SimulatedRecovery(simulator_, *cluster_).RecoverAll();
  ReplaceClient();
  const bool has_freed_file = status.ok() && Lookup("/file") == ErrorCode::kOk;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_freed_file), "has_freed_file");
}

// The location is delivered before the sum of the two delays has passed.
TEST_P(RecoveryAfterReplacementTest, GarbageDelayRunsDuringTheReplacementDelay) {
  EnableGarbageQueue(/*version=*/2, /*delay_s=*/35);
  simulator_.RunFor(1s);
  simulator_.GetNetwork().Isolate(cluster_->GetMachine(2).GetAddress());
  const TimePoint isolation_time = simulator_.Now();
  ReplaceSurvivorAndFreeFile();
  simulator_.GetNetwork().Heal();
  EXPECT_THAT(SimulatedRecovery(simulator_, *cluster_).RecoverAll().message(),
              HasSubstr("--accept-freed-data"));
  EXPECT_LT(simulator_.Now() - isolation_time, NodeOptions().replacement_delay + 35s);
}

// The node with index 3 remains too, and has reached the controller until the loss.
class RecoveryWithRecentMapTest : public RecoveryAfterReplacementTest {
 protected:
  void SetUp() override {
    StartCluster({.node_count = 4, .domain_count = 3});
    EnableGarbageQueue();
    CreateFileWithLocation();
  }

  Status ReformFirstShard() {
    SimulatedRecovery recovery(simulator_, *cluster_);
    return recovery::ReformGroups(recovery, {kControllerGroup, kFirstShard}, /*allows_empty=*/false)
        .status();
  }

  void LoseMajorityWhileSurvivorIsDown(Duration downtime) {
    StopNodes({2});
    simulator_.RunFor(downtime);
    StopNodes({0, 1});
    StartNodes({2});
  }
};

TEST_P(RecoveryWithRecentMapTest, SurvivorThatWasDownForTheReplacementDelayIsRefused) {
  LoseMajorityWhileSurvivorIsDown(NodeOptions().replacement_delay - 5s);
  EXPECT_THAT(ReformFirstShard().message(), HasSubstr("may have replaced the replica of shard 1"));
}

TEST_P(RecoveryWithRecentMapTest, SurvivorThatWasBrieflyDownIsAccepted) {
  LoseMajorityWhileSurvivorIsDown(3s);
  EXPECT_EQ(ReformFirstShard().ToString(), Status().ToString());
}

TEST_P(RecoveryWithRecentMapTest, SurvivorThatWasBeingDrainedIsRefused) {
  pb::ControlRequest request;
  request.mutable_drain_node()->set_node(GetId(2));
  ASSERT_TRUE(cluster_->Control(request).ok());
  const auto knows_of_drain = [&] {
    return cluster_->FindMember(2)->map_copy().map().FindNode(GetId(2))->lifecycle() ==
           pb::NodeRecord::DRAINING;
  };
  ASSERT_TRUE(simulator_.RunUntil(knows_of_drain, 10s));
  for (const size_t index : {0, 1}) cluster_->GetMachine(index).Kill();
  simulator_.RunFor(2s);
  EXPECT_THAT(ReformFirstShard().message(), HasSubstr("may have replaced the replica of shard 1"));
}

TEST_P(RecoveryMembershipTest, TimeOfLossPrecedesTheDowntimeOfASoleSurvivor) {
  StartCluster({.node_count = 3});
  ASSERT_EQ(Create("/file"), ErrorCode::kOk);
  StopNodes({0, 1, 2});
  const int64_t stop_time_us = simulator_.AddMachine().Start().GetLoop().GetWallTimeNs() / 1000;
  simulator_.RunFor(100s);
  StartNodes({2});
  SimulatedRecovery recovery(simulator_, *cluster_);
  ASSERT_TRUE(recovery.RecoverAll().ok());
  EXPECT_LT(recovery.report().shards.at(kFirstShard).last_write_time_us, stop_time_us);
}

TEST_P(RecoveryMembershipTest, RemovedNodesThatReturnHandOverTheirShard) {
  StartCluster({.node_count = 7});
  const pb::GroupStatus shard = FindShardApartFromController();
  FillDirectoryOnShard("/data", shard.id());
  StopAndRemoveVoters(shard);
  StartNodes(GetVoterIndexes(shard));
  SimulatedRecovery recovery(simulator_, *cluster_);
  EXPECT_THAT(*recovery::ReformGroups(recovery, {shard.id()}, /*allows_empty=*/true), IsEmpty());
  ASSERT_TRUE(cluster_->WaitForStatus(
      [](const pb::StatusReply& status) { return status.settled() && status.nodes_size() == 4; }));
  StopNodes(GetVoterIndexes(shard));
  ReplaceClient();
  ExpectFilledDirectory("/data/files");
}

TEST_P(RecoveryMembershipTest, RemovedNodeCanBeTheSurvivor) {
  StartCluster({.node_count = 7});
  const pb::GroupStatus shard = FindShardApartFromController();
  FillDirectoryOnShard("/data", shard.id());
  StopAndRemoveVoters(shard);
  StartNodes({GetVoterIndexes(shard)[0]});
  RecoverAll(/*allows_empty=*/true);
  ExpectFilledDirectory("/data/files");
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecoveryAfterReplacementTest, GetTestSeeds());
INSTANTIATE_TEST_SUITE_P(Seeds, RecoveryWithRecentMapTest, GetTestSeeds());
INSTANTIATE_TEST_SUITE_P(Seeds, RecoveryMembershipTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
