// The intact voters are stopped or restarted while a fork runs.

#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "shard/state/command_entry.h"
#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

// A cluster grows from machine 0 to three machines. The fork is machine 0 with its earlier disk,
// and is still a voter of the intact groups.
class ForkRestartTest : public ClusterFixture {
 protected:
  static constexpr std::array<size_t, 2> kIntactIndexes = {1, 2};

  void SetUp() override {
    StartCluster({.node_count = 1, .configure_node = [this](size_t, NodeOptions& options) {
                    ConfigureNode(options);
                  }});
    PrepareFirstNode();
    simulator_.RunFor(1s);
    image_ = cluster_->GetMachine(0).GetDisk().CopyImage();
    FillDirectory("/data");
    cluster_->AddNode();
    cluster_->AddNode();
  }

  virtual void ConfigureNode(NodeOptions&) {}
  virtual void PrepareFirstNode() {}

  void WaitForGrowth() {
    simulator_.RunFor(2s);
    ASSERT_TRUE(cluster_->WaitUntilSettled());
  }

  void StartFork() {
    cluster_->GetMachine(0).LosePower();
    cluster_->GetMachine(0).GetDisk().RollBack(image_);
    cluster_->StartNode(0);
    simulator_.RunFor(2s);
  }

  void StartIntactNodes(Duration first_sync_latency) {
    for (const size_t index : kIntactIndexes) {
      DiskConditions& conditions = cluster_->GetMachine(index).GetDisk().GetConditions();
      conditions.min_latency = first_sync_latency / 2;
      conditions.max_latency = first_sync_latency;
      cluster_->StartNode(index);
    }
    simulator_.RunFor(4s);
    for (const size_t index : kIntactIndexes)
      cluster_->GetMachine(index).GetDisk().GetConditions() = {};
    simulator_.RunFor(6s);
  }

  void RestartIntactNodesBesideFork() {
    WaitForGrowth();
    for (const size_t index : kIntactIndexes) cluster_->GetMachine(index).Kill();
    StartFork();
    StartIntactNodes(1ms);
  }

  void DisconnectFromIntactNodes(size_t index) {
    const std::vector<Address> addresses = cluster_->GetAddresses();
    simulator_.GetNetwork().Partition(std::array{addresses[index]},
                                      std::array{addresses[1], addresses[2]});
  }

  // Returns the index of a new node of the fork, once it has the fork's map.
  size_t AddNodeToFork() {
    const size_t index = cluster_->AddNode();
    DisconnectFromIntactNodes(index);
    const auto has_map = [&] {
      const ClusterMember* member = cluster_->FindMember(index);
      return member != nullptr && member->map_copy().map().version() > 0;
    };
    EXPECT_TRUE(simulator_.RunUntil(has_map, 30s));
    return index;
  }

  const raft::Group* FindGroup(size_t index, GroupId id) {
    ClusterMember* member = cluster_->FindMember(index);
    return member == nullptr ? nullptr : member->replicas().host().FindGroup(id);
  }

  bool AreIntactNodesVoters() {
    for (const GroupId id : {kControllerGroup, kFirstShard}) {
      for (const size_t index : kIntactIndexes) {
        const raft::Group* group = FindGroup(index, id);
        if (group == nullptr || group->GetMembership().voters.size() < 3) return false;
      }
    }
    return true;
  }

  void ExpectIntactHistoryAfterForkStops() {
    cluster_->GetMachine(0).Kill();
    ReplaceClient();
    ExpectFilledDirectory("/data");
    EXPECT_EQ(Create("/after"), ErrorCode::kOk);
  }

  DiskImage image_;
};

class GracefulForkRestartTest : public ForkRestartTest {};

TEST_P(GracefulForkRestartTest, ControllerKeepsVotersThatItsMapRecordsAsDown) {
  WaitForGrowth();
  for (const size_t index : kIntactIndexes) cluster_->StopNode(index);
  simulator_.RunFor(2s);
  StartFork();
  StartIntactNodes(/*first_sync_latency=*/20ms * (1 + GetParam() % 16));

  for (const size_t index : kIntactIndexes) {
    for (const auto& [id, group] : cluster_->FindMember(index)->map_copy().map().groups())
      EXPECT_THAT(group.observed().voters(), Contains(GetId(index))) << "group " << id;
  }
  pb::ControlRequest request;
  request.mutable_status();
  const Result<pb::ControlReply> reply = cluster_->ControlAt(1, request);
  ASSERT_TRUE(reply.ok());
  EXPECT_TRUE(reply->status().serving()) << reply->DebugString();
  ExpectIntactHistoryAfterForkStops();
}

// The seed selects the sync latency.
INSTANTIATE_TEST_SUITE_P(Seeds, GracefulForkRestartTest, testing::Range<uint64_t>(0, 16));

TEST_P(ForkRestartTest, VotersThatCrashJustAfterTheyWereAddedKeepTheirLogs) {
  ASSERT_TRUE(simulator_.RunUntil([this] { return AreIntactNodesVoters(); }, 10s));
  simulator_.RunFor(5ms);
  for (const size_t index : kIntactIndexes) cluster_->GetMachine(index).Kill();
  StartFork();
  StartIntactNodes(1ms);
  for (const size_t index : kIntactIndexes) ASSERT_NE(FindGroup(index, kFirstShard), nullptr);
  ExpectIntactHistoryAfterForkStops();
}

TEST_P(ForkRestartTest, RecoveryOfAShardOnTheForkDeletesNoIntactLog) {
  RestartIntactNodesBesideFork();
  pb::ShardCommand command;
  command.mutable_begin_recovery()->set_incarnation(1);
  raft::Host& fork_host = cluster_->FindMember(0)->replicas().host();
  ASSERT_TRUE(fork_host.ReformGroup(kFirstShard, 1, EncodeCommandEntry(command), 0).ok());
  simulator_.RunFor(10s);
  ExpectIntactHistoryAfterForkStops();
}

TEST_P(ForkRestartTest, ForkDoesNotReissueTheIdOfAnIntactNodeThatHasReachedIt) {
  WaitForGrowth();
  const size_t index_of_node_2 = GetIndex(2);
  const size_t other_index = GetIndex(3);
  // The fork gets a message of node 2 before it has issued that id.
  cluster_->GetMachine(other_index).Kill();
  const std::vector<Address> addresses = cluster_->GetAddresses();
  simulator_.GetNetwork().BlockOneWay(addresses[0], addresses[index_of_node_2]);
  StartFork();
  cluster_->GetMachine(index_of_node_2).Kill();
  simulator_.RunFor(2s);
  const size_t joined_index = AddNodeToFork();
  simulator_.RunFor(10s);
  simulator_.GetNetwork().Heal();
  StartIntactNodes(1ms);
  EXPECT_NE(GetId(joined_index), 2);
  for (const size_t index : {size_t{0}, joined_index}) cluster_->GetMachine(index).Kill();
  ReplaceClient();
  EXPECT_EQ(Lookup("/data/0"), ErrorCode::kOk);
}

class ForkRecoveryTest : public ForkRestartTest {
 protected:
  // Returns the index of a node that has joined the fork while the intact nodes are down.
  size_t StartForkOfTwoNodes() {
    WaitForGrowth();
    for (const size_t index : kIntactIndexes) cluster_->GetMachine(index).Kill();
    StartFork();
    const size_t index = AddNodeToFork();
    simulator_.RunFor(10s);
    simulator_.GetNetwork().Heal();
    return index;
  }

  void RecoverController(size_t survivor_index, const std::vector<size_t>& lost_indexes) {
    pb::ControlRequest request;
    request.mutable_reform_group()->set_group(kControllerGroup);
    request.mutable_reform_group()->set_node(GetId(survivor_index));
    request.mutable_reform_group()->set_incarnation(1);
    for (const size_t index : lost_indexes) {
      request.mutable_reform_group()->add_lost_nodes(GetId(index));
      cluster_->GetMachine(index).Kill();
    }
    simulator_.RunFor(4s);
    const Result<pb::ControlReply> reply = cluster_->ControlAt(survivor_index, request);
    ASSERT_TRUE(reply.ok()) << reply.status().ToString();
    simulator_.RunFor(10s);
  }

  void ExpectIntactNodesToRemain() {
    EXPECT_THAT(cluster_->GetFatalErrors(), testing::IsEmpty());
    for (const size_t index : kIntactIndexes) {
      pb::ControlRequest request;
      request.mutable_status();
      const Result<pb::ControlReply> reply = cluster_->ControlAt(index, request);
      ASSERT_TRUE(reply.ok());
      EXPECT_THAT(reply->status().warnings(), Contains(HasSubstr("two histories")));
    }
    ExpectIntactHistoryAfterForkStops();
  }
};

TEST_P(ForkRecoveryTest, RecoveryOfTheControllerOnTheForkRevokesNoIntactNode) {
  const size_t lost_index = StartForkOfTwoNodes();
  StartIntactNodes(1ms);
  RecoverController(0, {lost_index});
  ExpectIntactNodesToRemain();
}

TEST_P(ForkRecoveryTest, RecoveredForkRevokesNoIntactNodeThatHasNeverMetIt) {
  RecoverController(0, {StartForkOfTwoNodes()});
  StartIntactNodes(1ms);
  ExpectIntactNodesToRemain();
}

// No node can tell this from the recovery of a fork that names an intact node as lost.
TEST_P(ForkRecoveryTest, NodeThatAnotherHistoryNamesAsLostExitsAndKeepsItsFiles) {
  RestartIntactNodesBesideFork();
  const NodeId fork_id = GetId(0);
  RecoverController(1, {0, 2});
  cluster_->StartNode(0);
  simulator_.RunFor(10s);
  EXPECT_THAT(cluster_->GetFatalErrors(),
              Contains(testing::Property(&Status::message, HasSubstr("keeps its files"))));
  cluster_->GetMachine(0).Kill();
  cluster_->GetMachine(1).Kill();
  simulator_.RunFor(2s);
  cluster_->StartNode(0);
  simulator_.RunFor(10s);
  ASSERT_NE(cluster_->FindMember(0), nullptr);
  EXPECT_EQ(GetId(0), fork_id);
  cluster_.reset();  // TearDown would report the fatal error.
}

// An expected failure, for the known issues in README.md. To this node, it is the recovery of
// RecoveryOfTheControllerOnTheForkRevokesNoIntactNode.
TEST_P(ForkRecoveryTest, KnownIssueNodeThatJoinedAForkExitsAfterARecovery) {
  const size_t joined_index = StartForkOfTwoNodes();
  StartIntactNodes(1ms);
  RecoverController(1, {0, 2});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(cluster_->GetMachine(joined_index).IsRunning()),
                          "IsRunning");
}

class ForkRecoveryBeforeUpgradeTest : public ForkRecoveryTest {
 protected:
  void ConfigureNode(NodeOptions& options) override { options.feature_versions.newest = 6; }
};

// An expected failure, for the known issues in README.md.
TEST_P(ForkRecoveryBeforeUpgradeTest, KnownIssueRecoveredForkRevokesNoIntactNode) {
  RecoverController(0, {StartForkOfTwoNodes()});
  StartIntactNodes(1ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(cluster_->GetFatalErrors(), testing::IsEmpty()), "is empty");
  for (const Status& error : cluster_->GetFatalErrors())
    EXPECT_THAT(error.message(), HasSubstr("has revoked node"));
  cluster_.reset();  // TearDown would report the fatal errors again.
}

INSTANTIATE_TEST_SUITE_P(Seeds, ForkRecoveryTest, GetTestSeeds());
INSTANTIATE_TEST_SUITE_P(Seeds, ForkRecoveryBeforeUpgradeTest, GetTestSeeds());

class ForkGarbageTest : public ForkRestartTest {
 protected:
  void PrepareFirstNode() override {
    pb::ControlRequest request;
    pb::GarbageSettings& settings =
        *request.mutable_garbage()->mutable_command()->mutable_configure();
    settings.set_version(1);
    settings.set_enabled(true);
    settings.set_delay_s(1);
    ASSERT_TRUE(cluster_->Control(request).ok());
    ASSERT_EQ(Await([&](auto done) {
                client_->Create("/live", {.locations = {{1, 1}}}, done);
              }),
              ErrorCode::kOk);
  }

  int CountDeliveredLocations(size_t index) {
    pb::ControlRequest request;
    request.set_read_garbage(100);
    const Result<pb::ControlReply> reply = cluster_->ControlAt(index, request);
    EXPECT_TRUE(reply.ok()) << reply.status().ToString();
    return reply.ok() ? reply->garbage_batch().locations().objects_size() : -1;
  }

  // The fork has a due location of a file that the intact side still has.
  void DeleteLiveFileOnReportedFork() {
    WaitForGrowth();
    for (const size_t index : kIntactIndexes) cluster_->GetMachine(index).Kill();
    StartFork();
    ReplaceClient();
    ASSERT_EQ(Await([&](auto done) { client_->Delete("/live", {}, done); }), ErrorCode::kOk);
    simulator_.RunFor(30s);
    ASSERT_EQ(CountDeliveredLocations(0), 1) << "the fork knows of no conflict yet";
    StartIntactNodes(1ms);
    ASSERT_EQ(CountDeliveredLocations(0), 0);
  }

  void RestartForkWithoutIntactNodes() {
    for (const size_t index : kIntactIndexes) cluster_->GetMachine(index).Kill();
    simulator_.RunFor(2s);  // Their last messages arrive.
    cluster_->GetMachine(0).LosePower();
    cluster_->StartNode(0);
    simulator_.RunFor(30s);
  }
};

TEST_P(ForkGarbageTest, NoSideDeliversUntilTheForkHasRejoined) {
  WaitForGrowth();
  ASSERT_EQ(Await([&](auto done) {
              client_->Create("/freed", {.locations = {{2, 2}}}, done);
            }),
            ErrorCode::kOk);
  ASSERT_EQ(Await([&](auto done) { client_->Delete("/freed", {}, done); }), ErrorCode::kOk);
  for (const size_t index : kIntactIndexes) cluster_->GetMachine(index).Kill();
  StartFork();
  ReplaceClient();
  ASSERT_EQ(Await([&](auto done) { client_->Delete("/live", {}, done); }), ErrorCode::kOk);
  simulator_.RunFor(30s);
  ASSERT_EQ(CountDeliveredLocations(0), 1) << "the fork knows of no conflict yet";

  StartIntactNodes(1ms);
  for (size_t index = 0; index < 3; ++index) EXPECT_EQ(CountDeliveredLocations(index), 0) << index;
  EXPECT_THAT(GetStatus().warnings(), Contains(HasSubstr("deliver no garbage")));

  cluster_->GetMachine(0).Kill();
  cluster_->GetMachine(0).GetDisk().Erase();
  cluster_->StartNode(0);
  simulator_.RunFor(60s);
  EXPECT_THAT(GetStatus().warnings(), testing::IsEmpty());
  for (size_t index = 0; index < 3; ++index) EXPECT_EQ(CountDeliveredLocations(index), 1) << index;
}

TEST_P(ForkGarbageTest, NodeThatHasJustJoinedTheForkDeliversNothing) {
  DeleteLiveFileOnReportedFork();
  const size_t index = AddNodeToFork();
  pb::ControlRequest request;
  request.set_read_garbage(100);
  // A read fails until the clock of the new host has answered.
  for (int count = 0; count < 300; ++count) {
    if (const Result<pb::ControlReply> reply = cluster_->ControlAt(index, request); reply.ok()) {
      ASSERT_EQ(reply->garbage_batch().locations().objects_size(), 0);
    }
    simulator_.RunFor(10ms);
  }
  EXPECT_EQ(CountDeliveredLocations(index), 0);
}

TEST_P(ForkGarbageTest, RestartedForkDeliversNothingAndInformsANewNodeWithoutFurtherContact) {
  DeleteLiveFileOnReportedFork();
  RestartForkWithoutIntactNodes();
  EXPECT_EQ(CountDeliveredLocations(0), 0);
  const size_t index = AddNodeToFork();
  simulator_.RunFor(10s);
  EXPECT_EQ(CountDeliveredLocations(index), 0);
  const std::string node_list = fmt::format("between histories: {}, {}", GetId(0), GetId(index));
  EXPECT_THAT(GetStatus().warnings(), Contains(HasSubstr(node_list)));
}

TEST_P(ForkGarbageTest, ForkDeliversNothingLongAfterItsLastContact) {
  DeleteLiveFileOnReportedFork();
  RestartForkWithoutIntactNodes();
  simulator_.RunFor(61min);
  EXPECT_EQ(CountDeliveredLocations(0), 0);
}

// The second node of the fork is only stopped, and the intact nodes have never had it as a member.
TEST_P(ForkGarbageTest, ConflictsExpireAfterTheRemovalOfAForkedNodeAndDoNotReturn) {
  WaitForGrowth();
  ASSERT_EQ(Await([&](auto done) { client_->Delete("/live", {}, done); }), ErrorCode::kOk);
  for (const size_t index : kIntactIndexes) cluster_->GetMachine(index).Kill();
  simulator_.RunFor(2s);  // Their last messages arrive.
  StartFork();
  const size_t joined_index = AddNodeToFork();
  simulator_.RunFor(10s);
  simulator_.GetNetwork().Heal();
  StartIntactNodes(1ms);
  pb::ControlRequest request;
  request.mutable_remove_node()->set_node(GetId(0));
  for (const size_t index : {size_t{0}, joined_index}) cluster_->GetMachine(index).Kill();
  simulator_.RunFor(10s);
  const Result<pb::ControlReply> reply = cluster_->ControlAt(1, request);
  ASSERT_TRUE(reply.ok()) << reply.status().ToString();
  EXPECT_EQ(CountDeliveredLocations(1), 0);
  simulator_.RunFor(61min);
  EXPECT_EQ(CountDeliveredLocations(1), 1);
  for (const size_t index : kIntactIndexes) {
    cluster_->GetMachine(index).LosePower();
    cluster_->StartNode(index);
  }
  simulator_.RunFor(30s);
  EXPECT_EQ(CountDeliveredLocations(1), 1);
}

// Only the log of the first shard differs. The witness has a write that the others have lost.
class LogConflictGarbageTest : public ForkGarbageTest {
 protected:
  static constexpr size_t kNodeCount = 4;  // A delivery needs a replacement for the witness.

  void SetUp() override {
    StartCluster({.node_count = kNodeCount});
    PrepareFirstNode();
    simulator_.RunFor(5s);
    witness_index_ = GetLeaderIndex(kFirstShard);
    std::map<size_t, DiskImage> images;
    for (size_t index = 0; index < kNodeCount; ++index) {
      if (index != witness_index_)
        images[index] = cluster_->GetMachine(index).GetDisk().CopyImage();
    }
    ASSERT_EQ(Create("/lost"), ErrorCode::kOk);
    simulator_.RunFor(2s);
    for (size_t index = 0; index < kNodeCount; ++index) cluster_->GetMachine(index).LosePower();
    simulator_.RunFor(2s);
    for (const auto& [index, image] : images) {
      cluster_->GetMachine(index).GetDisk().RollBack(image);
      cluster_->StartNode(index);
      fork_indexes_.push_back(index);
    }
    ReplaceClient();
    ASSERT_EQ(Await([&](auto done) { client_->Delete("/live", {}, done); }), ErrorCode::kOk);
    simulator_.RunFor(60s);
    ASSERT_EQ(CountDeliveredLocations(fork_indexes_[0]), 1) << "no node knows of a conflict yet";
    cluster_->StartNode(witness_index_);
    simulator_.RunFor(10s);
  }

  size_t witness_index_ = 0;
  std::vector<size_t> fork_indexes_;
};

TEST_P(LogConflictGarbageTest, NoNodeDeliversUntilTheWitnessHasRejoined) {
  cluster_->GetMachine(witness_index_).Kill();
  simulator_.RunFor(60s);
  for (const size_t index : fork_indexes_) EXPECT_EQ(CountDeliveredLocations(index), 0);
  for (const size_t index : fork_indexes_) {
    cluster_->GetMachine(index).LosePower();
    cluster_->StartNode(index);
  }
  simulator_.RunFor(60s);
  for (const size_t index : fork_indexes_) EXPECT_EQ(CountDeliveredLocations(index), 0);
  EXPECT_THAT(GetStatus().warnings(), testing::AllOf(Contains(HasSubstr("deliver no garbage")),
                                                     Not(Contains(HasSubstr("two histories")))));

  cluster_->GetMachine(witness_index_).GetDisk().Erase();
  cluster_->StartNode(witness_index_);
  simulator_.RunFor(60s);
  for (const size_t index : fork_indexes_) EXPECT_EQ(CountDeliveredLocations(index), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LogConflictGarbageTest, GetTestSeeds());

class ForkGarbageBeforeUpgradeTest : public ForkGarbageTest {
 protected:
  void ConfigureNode(NodeOptions& options) override { options.feature_versions.newest = 6; }
};

TEST_P(ForkGarbageBeforeUpgradeTest, RestartedForkDeliversNothing) {
  DeleteLiveFileOnReportedFork();
  RestartForkWithoutIntactNodes();
  EXPECT_EQ(CountDeliveredLocations(0), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ForkGarbageBeforeUpgradeTest, GetTestSeeds());
INSTANTIATE_TEST_SUITE_P(Seeds, ForkGarbageTest, GetTestSeeds());
INSTANTIATE_TEST_SUITE_P(Seeds, ForkRestartTest, GetTestSeeds());

// The first voters of one group of nine nodes are replaced, and return with their earlier disks.
class ReplacedVotersForkTest : public ClusterFixture {
 protected:
  void SetUp() override { StartNodes(9); }

  void StartNodes(size_t node_count) {
    StartCluster({.node_count = node_count, .configure_node = [this](size_t, NodeOptions& options) {
                    if (!seeds_.empty()) options.resolve_seeds = [seeds = seeds_] { return seeds; };
                  }});
  }

  // The node at `absent_index` stops with a map that is later than the voters' images. A smaller
  // cluster then grows to nine nodes.
  void ReplaceVoters(const pb::GroupStatus& group, std::optional<size_t> absent_index = {}) {
    for (const NodeId node : group.replicas())
      images_[GetIndex(node)] = cluster_->GetMachine(GetIndex(node)).GetDisk().CopyImage();
    FillAllShards("/data");
    if (absent_index) {
      simulator_.RunFor(10s);
      cluster_->GetMachine(*absent_index).Kill();
      while (cluster_->GetNodeCount() < 9) cluster_->AddNode();
      simulator_.RunFor(30s);
    }
    for (const auto& [index, image] : images_) {
      cluster_->GetMachine(index).LosePower();
      simulator_.RunFor(30s);
    }
  }

  // The stopped node at `absent_index` starts on the side of the fork.
  void StartFork(Duration clock_offset = {}, std::optional<size_t> absent_index = {}) {
    PrepareFork(clock_offset, absent_index);
    if (absent_index) cluster_->StartNode(*absent_index);
    for (const auto& [index, image] : images_) cluster_->StartNode(index);
    simulator_.RunFor(5s);
    simulator_.GetNetwork().Heal();
    simulator_.RunFor(10s);
  }

  // Rolls the former voters back, and partitions them and `absent_index` from the other nodes.
  void PrepareFork(Duration clock_offset, std::optional<size_t> absent_index) {
    std::vector<Address> fork_addresses;
    std::vector<Address> intact_addresses = cluster_->GetAddresses();
    for (const auto& [index, image] : images_) {
      Machine& machine = cluster_->GetMachine(index);
      std::erase(intact_addresses, fork_addresses.emplace_back(machine.GetAddress()));
      machine.GetDisk().RollBack(image);
      machine.JumpWallClock(clock_offset);
    }
    if (absent_index) {
      const Address address = cluster_->GetMachine(*absent_index).GetAddress();
      std::erase(intact_addresses, fork_addresses.emplace_back(address));
    }
    simulator_.GetNetwork().Partition(fork_addresses, intact_addresses);
  }

  size_t SelectNodeOutsideController() {
    const pb::GroupStatus controller = GetStatus().controller();
    size_t index = 0;
    while (std::ranges::count(controller.replicas(), GetId(index)) > 0) ++index;
    return index;
  }

  // Returns the index of a stopped node that has missed the replacement of the controller's voters.
  // It and the running fork of those voters are partitioned from the other nodes.
  size_t StartForkBesideStaleNode() {
    const size_t stale_index = SelectNodeOutsideController();
    ReplaceVoters(GetStatus().controller(), stale_index);
    PrepareFork(/*clock_offset=*/0s, stale_index);
    for (const auto& [index, image] : images_) {
      cluster_->StartNode(index);
      seeds_.push_back(cluster_->GetMachine(index).GetAddress());
    }
    simulator_.RunFor(10s);
    return stale_index;
  }

  void EmptyVoterOfFork() {
    const size_t index = images_.rbegin()->first;
    cluster_->GetMachine(index).Kill();
    cluster_->GetMachine(index).GetDisk().Erase();
    cluster_->StartNode(index);
    simulator_.RunFor(10s);
  }

  bool HasConflictWithFork(size_t index) {
    const auto get_lineage = [this](size_t node_index) {
      return GetLineage(cluster_->FindMember(node_index)->map_copy().map());
    };
    return AreLineagesInConflict(get_lineage(index), get_lineage(images_.begin()->first));
  }

  void ExpectStaleNodeToKeepItsHistory(size_t stale_index) {
    cluster_->StartNode(stale_index);
    ASSERT_TRUE(HasConflictWithFork(stale_index));
    const uint64_t stale_version = cluster_->FindMember(stale_index)->map_copy().map().version();
    simulator_.RunFor(30s);
    EXPECT_TRUE(HasConflictWithFork(stale_index));
    simulator_.GetNetwork().Heal();
    simulator_.RunFor(30s);
    EXPECT_TRUE(HasConflictWithFork(stale_index));
    EXPECT_GT(cluster_->FindMember(stale_index)->map_copy().map().version(), stale_version);
  }

  // Names `lost_nodes` and the other voters of the fork as lost, and stops them.
  void RecoverControllerOfFork(std::vector<NodeId> lost_nodes) {
    const size_t survivor_index = images_.begin()->first;
    for (const auto& [index, image] : images_) {
      if (index != survivor_index) lost_nodes.push_back(GetId(index));
    }
    pb::ControlRequest request;
    request.mutable_reform_group()->set_group(kControllerGroup);
    request.mutable_reform_group()->set_node(GetId(survivor_index));
    request.mutable_reform_group()->set_incarnation(1);
    for (const NodeId node : lost_nodes) {
      request.mutable_reform_group()->add_lost_nodes(node);
      cluster_->GetMachine(GetIndex(node)).Kill();
    }
    simulator_.RunFor(4s);
    ASSERT_TRUE(cluster_->ControlAt(survivor_index, request).ok());
    simulator_.RunFor(30s);
  }

  int CountIntactNodesWithRecoveredMap() {
    int node_count = 0;
    for (size_t index = 0; index < cluster_->GetNodeCount(); ++index) {
      const ClusterMember* member = cluster_->FindMember(index);
      if (member == nullptr || images_.contains(index)) continue;
      if (member->map_copy().map().GetControllerRecoveryTimeSeconds() != 0) ++node_count;
    }
    return node_count;
  }

  // Returns the shard that shares the fewest nodes with the controller.
  pb::GroupStatus SelectShard() {
    const pb::StatusReply status = GetStatus();
    return *std::ranges::min_element(status.shards(), {}, [&](const pb::GroupStatus& shard) {
      return std::ranges::count_if(shard.replicas(), [&](NodeId node) {
        return std::ranges::count(status.controller().replicas(), node) > 0;
      });
    });
  }

  const pb::GroupObservation& GetRecord(GroupId id) {
    return cluster_->FindMember(GetLeaderIndex(kControllerGroup))->map_copy().GetObservation(id);
  }

  void ExpectStatusWithoutIntactVotersToRefuseFork(Duration clock_offset) {
    const pb::GroupStatus shard = SelectShard();
    ReplaceVoters(shard);
    std::vector<size_t> voter_indexes;
    for (const NodeId node : GetRecord(shard.id()).voters())
      voter_indexes.push_back(GetIndex(node));
    // A restart of all voters skips to the term of the wall time.
    for (const size_t index : voter_indexes) cluster_->GetMachine(index).Kill();
    for (const size_t index : voter_indexes) cluster_->StartNode(index);
    simulator_.RunFor(10s);
    StartFork(clock_offset);
    size_t seed_index = 0;
    while (images_.contains(seed_index) || std::ranges::count(voter_indexes, seed_index) > 0)
      ++seed_index;
    for (const size_t index : voter_indexes) cluster_->GetMachine(index).Kill();
    simulator_.RunFor(10s);

    pb::ControlRequest request;
    request.mutable_status();
    const Result<pb::ControlReply> reply = cluster_->ControlAt(seed_index, request);
    ASSERT_TRUE(reply.ok());
    EXPECT_EQ(reply->status().shards(shard.id() - kFirstShard).leader(), kNoNode);
    EXPECT_THAT(reply->status().warnings(), Contains(HasSubstr("only leader lacks the entry")));
  }

  std::map<size_t, DiskImage> images_;
  std::vector<Address> seeds_;  // If not empty, those of each node that starts.
};

TEST_P(ReplacedVotersForkTest, RevocationByTheControllerOfTheForkStopsNoIntactNode) {
  ReplaceVoters(GetStatus().controller());
  StartFork();
  const size_t fork_index = images_.begin()->first;
  pb::ControlRequest request;
  for (const auto& [id, node] : cluster_->FindMember(fork_index)->map_copy().map().nodes()) {
    if (!node.up()) request.mutable_revoke_nodes()->add_nodes(id);
  }
  ASSERT_THAT(request.revoke_nodes().nodes(), testing::Not(testing::IsEmpty()));
  ASSERT_TRUE(cluster_->ControlAt(fork_index, request).ok());
  simulator_.RunFor(10s);
  EXPECT_THAT(cluster_->GetFatalErrors(), testing::IsEmpty());
}

// The recovered map lists the intact nodes as members, and has the higher version.
TEST_P(ReplacedVotersForkTest, NoIntactNodeAdoptsTheMapOfARecoveredFork) {
  ReplaceVoters(GetStatus().controller());
  StartFork();
  RecoverControllerOfFork({});
  EXPECT_EQ(CountIntactNodesWithRecoveredMap(), 0);
}

TEST_P(ReplacedVotersForkTest, NoRunningNodeFollowsAForkThatNamesTheIntactControllerAsLost) {
  ReplaceVoters(GetStatus().controller());
  const pb::GroupStatus controller = GetStatus().controller();
  StartFork();
  RecoverControllerOfFork({controller.replicas().begin(), controller.replicas().end()});
  EXPECT_EQ(CountIntactNodesWithRecoveredMap(), 0);

  cluster_->GetMachine(images_.begin()->first).Kill();
  simulator_.RunFor(2s);
  for (const NodeId node : controller.replicas()) cluster_->StartNode(GetIndex(node));
  simulator_.RunFor(10s);
  ReplaceClient();
  ExpectFilledDirectory("/data");
}

// An expected failure, for the known issues in README.md. To the restarted node, this is the
// recovery from a witness.
TEST_P(ReplacedVotersForkTest, KnownIssueNoRestartedNodeFollowsAForkThatNamesItsControllerAsLost) {
  ReplaceVoters(GetStatus().controller());
  const pb::GroupStatus controller = GetStatus().controller();
  size_t index = 0;
  while (images_.contains(index) || std::ranges::count(controller.replicas(), GetId(index)) > 0)
    ++index;
  StartFork();
  RecoverControllerOfFork({controller.replicas().begin(), controller.replicas().end()});
  cluster_->GetMachine(index).Kill();
  cluster_->StartNode(index);
  simulator_.RunFor(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(CountIntactNodesWithRecoveredMap(), 0), "CountIntactNodes");
}

TEST_P(ReplacedVotersForkTest, StaleNodeDoesNotFollowAForkWithAnEmptyNode) {
  const size_t stale_index = StartForkBesideStaleNode();
  EmptyVoterOfFork();
  ExpectStaleNodeToKeepItsHistory(stale_index);
}

TEST_P(ReplacedVotersForkTest, StaleNodeDoesNotFollowARecoveredFork) {
  const size_t stale_index = StartForkBesideStaleNode();
  RecoverControllerOfFork({});
  ExpectStaleNodeToKeepItsHistory(stale_index);
}

// The fork's leader probes the nodes that its map has as up, which redirects their calls.
TEST_P(ReplacedVotersForkTest, NoCommandThroughAnIntactNodeReachesTheControllerOfTheFork) {
  ReplaceVoters(GetStatus().controller());
  PrepareFork(/*clock_offset=*/0s, /*absent_index=*/{});
  for (const auto& [index, image] : images_) cluster_->StartNode(index);
  const auto has_fork_leader = [this] {
    return std::ranges::any_of(images_, [this](const auto& item) {
      ClusterMember* member = cluster_->FindMember(item.first);
      return member != nullptr && member->replicas().FindLeaderHandler(kControllerGroup) != nullptr;
    });
  };
  ASSERT_TRUE(simulator_.RunUntil(has_fork_leader, 10s));
  simulator_.GetNetwork().Heal();
  pb::ControlRequest request;
  request.mutable_events();
  for (int round = 0; round < 100; ++round) {
    for (size_t index = 0; index < cluster_->GetNodeCount(); ++index) {
      if (images_.contains(index)) continue;
      const Result<pb::ControlReply> reply = cluster_->ControlAt(index, request);
      ASSERT_TRUE(reply.ok()) << reply.status().ToString();
      // Only the intact controller has seen the first of its former voters fail.
      const std::string former_voter = fmt::format("node {}", GetId(images_.begin()->first));
      ASSERT_TRUE(std::ranges::any_of(reply->events().events(),
                                      [&](const pb::Event& event) {
                                        return event.kind() == "node_down" &&
                                               event.description() == former_voter;
                                      }))
          << "round " << round;
    }
    simulator_.RunFor(20ms);
  }
}

TEST_P(ReplacedVotersForkTest, NodeThatHasFetchedTheMapOfTheForkReturnsOnceItsVotersAreEmpty) {
  const pb::GroupStatus controller = GetStatus().controller();
  const size_t absent_index = SelectNodeOutsideController();
  const NodeId absent_id = GetId(absent_index);
  cluster_->GetMachine(absent_index).Kill();
  simulator_.RunFor(30s);
  ReplaceVoters(controller);
  StartFork(/*clock_offset=*/0s, absent_index);
  const auto get_lineage = [this](size_t index) {
    return GetLineage(cluster_->FindMember(index)->map_copy().map());
  };
  ASSERT_FALSE(
      AreLineagesInConflict(get_lineage(absent_index), get_lineage(images_.begin()->first)));
  for (const auto& [index, image] : images_) {
    cluster_->GetMachine(index).Kill();
    cluster_->GetMachine(index).GetDisk().Erase();
  }
  simulator_.RunFor(2s);
  seeds_ = cluster_->GetAddresses();
  for (const auto& [index, image] : images_) cluster_->StartNode(index);
  simulator_.RunFor(60s);
  ASSERT_TRUE(cluster_->WaitUntilSettled()) << GetStatus().DebugString();
  EXPECT_THAT(GetStatus().warnings(), Not(Contains(HasSubstr("conflict"))));
  EXPECT_EQ(GetId(absent_index), absent_id);
  ReplaceClient();
  ExpectFilledDirectory("/data");
}

TEST_P(ReplacedVotersForkTest, StatusDoesNotCountTheLeaderOfAForkWithALaterTerm) {
  ExpectStatusWithoutIntactVotersToRefuseFork(/*clock_offset=*/0s);
}

TEST_P(ReplacedVotersForkTest, StatusDoesNotCountTheLeaderOfAForkWithAnEarlierTerm) {
  ExpectStatusWithoutIntactVotersToRefuseFork(/*clock_offset=*/-600s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReplacedVotersForkTest, GetTestSeeds());

class UnknownVotersForkTest : public ReplacedVotersForkTest {
 protected:
  void SetUp() override { StartNodes(4); }
};

// An expected failure, for the known issues in README.md.
TEST_P(UnknownVotersForkTest, KnownIssueStaleNodeThatKnowsOnlyTheForkDoesNotFollowIt) {
  const size_t stale_index = StartForkBesideStaleNode();
  EmptyVoterOfFork();
  cluster_->StartNode(stale_index);
  ASSERT_TRUE(HasConflictWithFork(stale_index));
  simulator_.RunFor(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(HasConflictWithFork(stale_index)), "HasConflictWithFork");
}

INSTANTIATE_TEST_SUITE_P(Seeds, UnknownVotersForkTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
