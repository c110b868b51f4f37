// All voters of an earlier membership return with their disks from that time.

#include "simulation/cluster/cluster_fixture.h"
#include "simulation/cluster/forced_learner.h"

namespace ridgeway::simulation {
namespace {

class FormerVotersTest : public ClusterFixture {
 protected:
  // Backs up a cluster of one host, adds `added_host_count` hosts, and stops the first host.
  void GrowCluster(uint32_t initial_node_count, size_t added_host_count) {
    StartFirstHost(initial_node_count);
    BackUpDisks();
    ReplaceFirstHost(added_host_count);
  }

  void StartFirstHost(uint32_t node_count) {
    StartCluster({.node_count = node_count,
                  .configure_node = [this, node_count](size_t index, NodeOptions& options) {
                    options.failure_domain = std::to_string(index < node_count ? 0 : index);
                    if (!supports_lineage_)
                      options.feature_versions.newest = kLineageFeatureVersion - 1;
                  }});
    simulator_.RunFor(2s);
  }

  void BackUpDisks() {
    for (size_t index = 0; index < cluster_->GetNodeCount(); ++index) {
      backups_.push_back(cluster_->GetMachine(index).GetDisk().CopyImage());
    }
  }

  void ReplaceFirstHost(size_t added_host_count) {
    for (size_t count = 0; count < added_host_count; ++count) cluster_->AddNode();
    simulator_.RunFor(2s);
    ASSERT_TRUE(cluster_->WaitUntilSettled());
    FillAllShards("/data");
    for (size_t index = 0; index < backups_.size(); ++index) {
      cluster_->GetMachine(index).LosePower();
    }
  }

  void StartFromBackups(bool keeps_file_identity = false) {
    for (size_t index = 0; index < backups_.size(); ++index) {
      Disk& disk = cluster_->GetMachine(index).GetDisk();
      keeps_file_identity ? disk.RollBack(backups_[index]) : disk.RestoreCopy(backups_[index]);
      cluster_->StartNode(index);
    }
  }

  // Returns true if a restored node leads the first shard without an added node within 10 s.
  bool WaitForFormerMembership() {
    const auto has_former_leader = [this] {
      for (size_t index = 0; index < backups_.size(); ++index) {
        if (!cluster_->GetMachine(index).IsRunning()) continue;
        const raft::Group* group =
            cluster_->FindMember(index)->replicas().host().FindGroup(kFirstShard);
        if (group != nullptr && group->IsLeader() &&
            std::ranges::max(group->GetMembership().voters) <= backups_.size()) {
          return true;
        }
      }
      return false;
    };
    return simulator_.RunUntil(has_former_leader, 10s);
  }

  void ExpectRestoredNodesToRejoin() {
    StartFromBackups();
    ASSERT_FALSE(WaitForFormerMembership());
    ASSERT_TRUE(cluster_->WaitUntilSettled()) << GetStatus().DebugString();
    ExpectFilledDirectory("/data");
    EXPECT_EQ(Create("/after"), ErrorCode::kOk);
  }

  void DelayFirstContact(Duration delay) {
    const std::vector<Address> addresses = cluster_->GetAddresses();
    const std::span<const Address> all(addresses);
    simulator_.GetNetwork().Partition(all.first(backups_.size()), all.subspan(backups_.size()));
    heal_timer_.emplace(simulator_.AddMachine().Start().GetLoop());
    heal_timer_->Start(delay, [this] { simulator_.GetNetwork().Heal(); });
  }

  bool supports_lineage_ = true;  // Applies to each later start of a node.
  std::vector<DiskImage> backups_;
  std::optional<Timer> heal_timer_;
};

TEST_P(FormerVotersTest, CopiesRejoinAfterTheirReplicasWereRebuilt) {
  GrowCluster(3, 3);
  simulator_.RunFor(60s);
  ExpectRestoredNodesToRejoin();
}

TEST_P(FormerVotersTest, CopiesRejoinWhileOneIsStillAVoter) {
  GrowCluster(3, 2);
  simulator_.RunFor(2s);
  DelayFirstContact(1s);
  ExpectRestoredNodesToRejoin();
}

TEST_P(FormerVotersTest, CopyOfTheOnlyVoterRejoins) {
  GrowCluster(1, 5);
  simulator_.RunFor(60s);
  DelayFirstContact(1500ms);
  ExpectRestoredNodesToRejoin();
}

TEST_P(FormerVotersTest, CopiesDoNotResumeDuringAPartition) {
  GrowCluster(1 + GetParam() % 2 * 2, 3);
  simulator_.RunFor(60s);
  DelayFirstContact(20s);
  ExpectRestoredNodesToRejoin();
}

INSTANTIATE_TEST_SUITE_P(Seeds, FormerVotersTest, GetTestSeeds());

// The first host is rolled back at block level. Until the first contact, its nodes get the same
// messages as after an ordinary restart.
class ForkedClusterTest : public FormerVotersTest {
 protected:
  void CreateFork(uint32_t initial_node_count, size_t added_host_count) {
    GrowCluster(initial_node_count, added_host_count);
    RollBackFirstHost();
  }

  void RollBackFirstHost(std::optional<size_t> absent_index = std::nullopt) {
    simulator_.RunFor(30s);
    const std::vector<Address> addresses = cluster_->GetAddresses();
    intact_addresses_ = {addresses.begin() + std::ssize(backups_), addresses.end()};
    SeparateHistories();
    StartFromBackups(/*keeps_file_identity=*/true);
    if (absent_index) cluster_->GetMachine(*absent_index).Kill();
    ASSERT_TRUE(WaitForFormerMembership());
    simulator_.RunFor(2s);
  }

  void SeparateHistories() {
    std::vector<Address> fork_addresses = cluster_->GetAddresses();
    std::erase_if(fork_addresses, [this](const Address& address) { return IsIntact(address); });
    simulator_.GetNetwork().Partition(fork_addresses, intact_addresses_);
  }

  bool IsIntact(const Address& address) const {
    return std::ranges::count(intact_addresses_, address) > 0;
  }

  bool SetBalancer(size_t index, bool is_enabled) {
    pb::ControlRequest request;
    request.mutable_set_balancer()->set_enabled(is_enabled);
    return cluster_->ControlAt(index, request).ok();
  }

  // Leaves the fork's balancer off.
  void ChangeMapOfFork() {
    for (int count = 0; count < 101; ++count) ASSERT_TRUE(SetBalancer(0, count % 2 == 1));
  }

  void ExpectConflictInStatus(size_t index) {
    SCOPED_TRACE(testing::Message() << "machine " << index);
    pb::ControlRequest request;
    request.mutable_status();
    const Result<pb::ControlReply> reply = cluster_->ControlAt(index, request);
    ASSERT_TRUE(reply.ok());
    EXPECT_THAT(reply->status().warnings(),
                testing::Contains(testing::HasSubstr("cluster maps conflict")));
    if (!IsIntact(cluster_->GetMachine(index).GetAddress())) return;
    EXPECT_TRUE(reply->status().balancer_enabled());
    EXPECT_TRUE(reply->status().serving());
    EXPECT_GT(reply->status().controller().leader(), backups_.size());
  }

  // Ends the partition. The fork keeps running, and the client's seeds are the intact nodes.
  void ExpectReportedAndIsolatedFork() {
    simulator_.GetNetwork().Heal();
    simulator_.RunFor(10s);
    ASSERT_THAT(cluster_->GetFatalErrors(), testing::IsEmpty());
    for (size_t index = 0; index < cluster_->GetNodeCount(); ++index) {
      Machine& machine = cluster_->GetMachine(index);
      if (machine.IsRunning()) ExpectConflictInStatus(index);
      EXPECT_THAT(*machine.GetDisk().ListFiles(),
                  testing::Not(testing::Contains(testing::StartsWith("discarded"))));
    }
    Process& process = simulator_.AddMachine().Start();
    client_ = &process.Adopt(CreateAsyncClient(process.GetLoop(), process.CreateClientTransport(),
                                               {intact_addresses_}, {}));
    ExpectFilledDirectory("/data");
    EXPECT_EQ(Create("/after"), ErrorCode::kOk);
  }

  // The fork's term is the highest, and one of its nodes is still a voter of each group.
  void ExpectRestartedVotersToServe(uint32_t initial_node_count, Duration restart_interval) {
    CreateFork(initial_node_count, 2);
    for (const size_t offset : {0, 1}) cluster_->GetMachine(backups_.size() + offset).Kill();
    simulator_.GetNetwork().Heal();
    for (const size_t offset : {0, 1}) {
      simulator_.RunFor(restart_interval);
      cluster_->StartNode(backups_.size() + offset);
    }
    ExpectReportedAndIsolatedFork();
  }

  std::vector<Address> intact_addresses_;
};

TEST_P(ForkedClusterTest, EachNodeReportsTheFork) {
  CreateFork(3, 3);
  ExpectReportedAndIsolatedFork();
}

TEST_P(ForkedClusterTest, NodesOfTheForkRefuseTheReplicasOfMovesInProgress) {
  CreateFork(3, 4);
  simulator_.GetNetwork().Heal();
  for (const size_t index : {0, 1, 2})
    EXPECT_FALSE(AcceptsNewReplica(simulator_, *cluster_, index)) << index;
  size_t intact_index = 3;  // One without the last shard, which the fork does not know.
  while (cluster_->FindMember(intact_index)->replicas().FindReplica(7) != nullptr) ++intact_index;
  EXPECT_TRUE(AcceptsNewReplica(simulator_, *cluster_, intact_index));
}

// Both histories start a term at the version of the backup.
TEST_P(ForkedClusterTest, ForkWithAnEarlierClockStopsNoNode) {
  StartFirstHost(1);
  cluster_->GetMachine(0).Kill();
  BackUpDisks();
  cluster_->StartNode(0);
  ReplaceFirstHost(2);
  cluster_->GetMachine(0).JumpWallClock(-120s);
  RollBackFirstHost();
  ExpectReportedAndIsolatedFork();
}

// The intact history overwrites the change, so its next term starts at the lower version.
TEST_P(ForkedClusterTest, MapChangeThatOnlyTheForkCommitsStopsNoNode) {
  StartFirstHost(3);
  const size_t leader = GetLeaderIndex(kControllerGroup);
  const std::vector<size_t> followers = {(leader + 1) % 3, (leader + 2) % 3};
  for (const size_t index : followers) cluster_->GetMachine(index).LosePower();
  ASSERT_FALSE(SetBalancer(leader, false));
  cluster_->GetMachine(leader).Kill();
  BackUpDisks();
  for (const size_t index : followers) cluster_->StartNode(index);
  simulator_.RunFor(10s);
  cluster_->StartNode(leader);
  ReplaceFirstHost(3);
  RollBackFirstHost(/*absent_index=*/followers[0]);
  simulator_.RunFor(5s);
  ExpectReportedAndIsolatedFork();
}

// The two lineages have no common term, and the intact one starts at the lower version.
TEST_P(ForkedClusterTest, ForkThatIsUpgradedLaterStopsNoNode) {
  const auto upgrade_first_node = [this] {
    supports_lineage_ = true;
    cluster_->GetMachine(0).Kill();
    cluster_->StartNode(0);
    simulator_.RunFor(10s);
  };
  supports_lineage_ = false;
  StartFirstHost(1);
  BackUpDisks();
  upgrade_first_node();
  ReplaceFirstHost(2);
  supports_lineage_ = false;
  RollBackFirstHost();
  ChangeMapOfFork();
  upgrade_first_node();
  ExpectReportedAndIsolatedFork();
}

TEST_P(ForkedClusterTest, VotersRestartTwoSecondsApartBesideAForkOfOneNode) {
  ExpectRestartedVotersToServe(1, 2s);
}

TEST_P(ForkedClusterTest, VotersRestartTwoSecondsApartBesideAForkOfThreeNodes) {
  ExpectRestartedVotersToServe(3, 2s);
}

TEST_P(ForkedClusterTest, VotersRestartTenSecondsApartBesideAForkOfOneNode) {
  ExpectRestartedVotersToServe(1, 10s);
}

TEST_P(ForkedClusterTest, VotersRestartTenSecondsApartBesideAForkOfThreeNodes) {
  ExpectRestartedVotersToServe(3, 10s);
}

// The fork's node is still a voter in the intact map.
TEST_P(ForkedClusterTest, IntactNodeRedirectsNoClientToTheFork) {
  CreateFork(1, 2);
  ExpectReportedAndIsolatedFork();
  cluster_->GetMachine(2).Kill();
  simulator_.RunFor(5s);
  EXPECT_EQ(Lookup("/after"), ErrorCode::kUnavailable);
}

TEST_P(ForkedClusterTest, LaterMapOfTheForkDoesNotSpread) {
  CreateFork(1, 2);
  ChangeMapOfFork();
  const uint64_t fork_version = cluster_->FindMember(0)->GetMetrics().map_version;
  ExpectReportedAndIsolatedFork();
  EXPECT_LT(cluster_->FindMember(1)->GetMetrics().map_version, fork_version);
}

TEST_P(ForkedClusterTest, NodesThatJoinTheForkDisplaceNoNodeWithTheirIds) {
  CreateFork(1, 2);
  for (int count = 0; count < 3; ++count) cluster_->AddNode();
  SeparateHistories();
  simulator_.RunFor(10s);
  ExpectReportedAndIsolatedFork();
}

// Whether the first host commits anything before the first contact is a race.
TEST_P(ForkedClusterTest, RollbackWithoutAPartitionDamagesNoOtherNode) {
  GrowCluster(3, 3);
  simulator_.RunFor(60s);
  StartFromBackups(/*keeps_file_identity=*/true);
  simulator_.RunFor(10s);
  for (const size_t index : {0, 1, 2}) cluster_->GetMachine(index).Kill();
  for (const size_t index : {3, 4, 5}) EXPECT_TRUE(cluster_->GetMachine(index).IsRunning());
  ExpectFilledDirectory("/data");
}

INSTANTIATE_TEST_SUITE_P(Seeds, ForkedClusterTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
