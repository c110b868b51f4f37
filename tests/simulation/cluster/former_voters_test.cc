// All voters of an earlier membership return with their disks from that time.

#include <gtest/gtest-spi.h>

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

// Until the first contact, the nodes get the same messages as after an ordinary restart.
TEST_P(FormerVotersTest, KnownIssueBlockLevelRollbackResumesBeforeTheFirstContact) {
  GrowCluster(3, 3);
  simulator_.RunFor(60s);
  StartFromBackups(/*keeps_file_identity=*/true);
  const bool has_resumed = WaitForFormerMembership();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_resumed), "has_resumed");
}

INSTANTIATE_TEST_SUITE_P(Seeds, FormerVotersTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
