// All voters of an earlier membership return with their disks from that time.

#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

class FormerVotersTest : public ClusterFixture {
 protected:
  // Backs up a cluster of one host, adds `added_host_count` hosts, and stops the first host.
  void GrowCluster(uint32_t initial_node_count, size_t added_host_count) {
    StartCluster({.node_count = initial_node_count,
                  .configure_node = [initial_node_count](size_t index, NodeOptions& options) {
                    options.failure_domain = std::to_string(index < initial_node_count ? 0 : index);
                  }});
    simulator_.RunFor(2s);
    for (size_t index = 0; index < initial_node_count; ++index) {
      backups_.push_back(cluster_->GetMachine(index).GetDisk().CopyImage());
    }
    for (size_t count = 0; count < added_host_count; ++count) cluster_->AddNode();
    simulator_.RunFor(2s);
    ASSERT_TRUE(cluster_->WaitUntilSettled());
    FillAllShards("/data");
    for (size_t index = 0; index < initial_node_count; ++index) {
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
    simulator_.RunFor(30s);
    const std::vector<Address> addresses = cluster_->GetAddresses();
    intact_addresses_ = {addresses.begin() + initial_node_count, addresses.end()};
    SeparateHistories();
    StartFromBackups(/*keeps_file_identity=*/true);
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

  void ExpectOnlyTheForkToStop() {
    simulator_.GetNetwork().Heal();
    simulator_.RunFor(10s);
    for (size_t index = 0; index < cluster_->GetNodeCount(); ++index) {
      const Machine& machine = cluster_->GetMachine(index);
      EXPECT_EQ(machine.IsRunning(), IsIntact(machine.GetAddress())) << "machine " << index;
    }
    ExpectReportedForkAndIntactData();
  }

  void ExpectReportedForkAndIntactData() {
    pb::ControlRequest request;
    request.mutable_status();
    const Result<pb::ControlReply> reply = cluster_->ControlAt(backups_.size(), request);
    ASSERT_TRUE(reply.ok());
    EXPECT_THAT(reply->status().warnings(), testing::Contains(testing::HasSubstr("conflict")));
    EXPECT_TRUE(reply->status().balancer_enabled());
    ExpectFilledDirectory("/data");
    EXPECT_EQ(Create("/after"), ErrorCode::kOk);
  }

  void TearDown() override {
    for (const Status& error : cluster_->GetFatalErrors()) {
      EXPECT_THAT(error.message(), testing::HasSubstr("belongs to a fork"));
    }
  }

  std::vector<Address> intact_addresses_;
};

TEST_P(ForkedClusterTest, ForkStopsAtTheFirstContactAndStaysStopped) {
  CreateFork(3, 3);
  ExpectOnlyTheForkToStop();
  SeparateHistories();
  cluster_->StartNode(0);
  EXPECT_FALSE(cluster_->GetMachine(0).IsRunning());
  EXPECT_THAT(*cluster_->GetMachine(0).GetDisk().ListFiles(),
              testing::Not(testing::Contains(testing::StartsWith("discarded"))));
}

// The fork's term is the highest, and one of its nodes is still a voter of each group.
TEST_P(ForkedClusterTest, RestartedVotersOutlastTheFork) {
  CreateFork(1 + GetParam() % 2 * 2, 2);
  for (const size_t offset : {0, 1}) cluster_->GetMachine(backups_.size() + offset).Kill();
  simulator_.GetNetwork().Heal();
  cluster_->StartNode(backups_.size());
  simulator_.RunFor(10s);
  EXPECT_THAT(cluster_->GetFatalErrors(), testing::IsEmpty()) << "a lone witness stops no node";
  cluster_->StartNode(backups_.size() + 1);
  ExpectOnlyTheForkToStop();
}

TEST_P(ForkedClusterTest, LaterMapOfTheForkDoesNotSpread) {
  CreateFork(1, 2);
  for (int count = 0; count < 101; ++count) {
    pb::ControlRequest request;
    request.mutable_set_balancer()->set_enabled(count % 2 == 1);
    ASSERT_TRUE(cluster_->ControlAt(0, request).ok());
  }
  const uint64_t fork_version = cluster_->FindMember(0)->GetMetrics().map_version;
  ExpectOnlyTheForkToStop();
  EXPECT_LT(cluster_->FindMember(1)->GetMetrics().map_version, fork_version);
}

TEST_P(ForkedClusterTest, NodesThatJoinTheForkDisplaceNoNodeWithTheirIds) {
  CreateFork(1, 2);
  for (int count = 0; count < 3; ++count) cluster_->AddNode();
  SeparateHistories();
  simulator_.RunFor(10s);
  ExpectOnlyTheForkToStop();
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
