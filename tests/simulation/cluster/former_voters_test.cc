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

  void StartCopiesBeforeAddedNodes() {
    const std::vector<size_t> added_indexes = {backups_.size(), backups_.size() + 1};
    for (const size_t index : added_indexes) cluster_->GetMachine(index).Kill();
    StartFromBackups();
    ASSERT_TRUE(WaitForFormerMembership());
    for (const size_t index : added_indexes) {
      // The longer interval outlasts the second recovery of the copies.
      simulator_.RunFor(GetParam() % 2 == 0 ? 2s : 10s);
      cluster_->StartNode(index);
    }
    simulator_.RunFor(10s);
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

// Different entries of one term would pass for equal once the copies meet the current voters.
TEST_P(FormerVotersTest, CopiesThatResumeSkipTheForgottenTerms) {
  StartCluster({.node_count = 1 + GetParam() % 2 * 2});
  for (size_t index = 0; index < cluster_->GetNodeCount(); ++index) {
    backups_.push_back(cluster_->GetMachine(index).GetDisk().CopyImage());
  }
  const auto get_term = [this] {
    ClusterMember* leader = cluster_->FindMember(GetLeaderIndex(kFirstShard));
    return leader->replicas().host().FindGroup(kFirstShard)->GetTerm();
  };
  for (size_t index = 0; index < backups_.size(); ++index) cluster_->GetMachine(index).Kill();
  for (size_t index = 0; index < backups_.size(); ++index) cluster_->StartNode(index);
  ASSERT_EQ(Create("/forgotten"), ErrorCode::kOk);
  const uint64_t forgotten_term = get_term();
  for (size_t index = 0; index < backups_.size(); ++index) cluster_->GetMachine(index).LosePower();
  StartFromBackups();
  ASSERT_EQ(Create("/other"), ErrorCode::kOk);
  EXPECT_GT(get_term(), forgotten_term);
}

// The copy's term is the highest, and its membership lacks the node that asks for its vote.
TEST_P(FormerVotersTest, ResumedCopyRemovesNoCurrentVoter) {
  GrowCluster(1, 2);
  StartCopiesBeforeAddedNodes();
  cluster_->GetMachine(0).Kill();
  ExpectFilledDirectory("/data");
}

// The current voters contact only the one copy that is still a voter.
TEST_P(FormerVotersTest, ResumedCopiesOfOneHostYieldToTheirWitness) {
  GrowCluster(3, 2);
  StartCopiesBeforeAddedNodes();
  for (const size_t index : {0, 1, 2}) cluster_->GetMachine(index).Kill();
  ExpectFilledDirectory("/data");
}

// The copies get the same messages as a whole cluster that has moved to new disks.
TEST_P(FormerVotersTest, KnownIssueCopiesResumeDuringAPartition) {
  GrowCluster(3, 3);
  DelayFirstContact(20s);
  StartFromBackups();
  const bool has_resumed = WaitForFormerMembership();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_resumed), "has_resumed");
}

// Map deltas are matched by their version alone, which both controllers have used.
TEST_P(FormerVotersTest, KnownIssueResumedCopySpreadsItsClusterMap) {
  GrowCluster(1, 2);
  DelayFirstContact(20s);
  StartFromBackups();
  ASSERT_TRUE(WaitForFormerMembership());
  for (int count = 0; count < 100; ++count) {
    pb::ControlRequest request;
    request.mutable_set_balancer()->set_enabled(count % 2 == 1);
    ASSERT_TRUE(cluster_->ControlAt(0, request).ok());
  }
  const uint64_t copy_version = cluster_->FindMember(0)->GetMetrics().map_version;
  ASSERT_LT(cluster_->FindMember(1)->GetMetrics().map_version, copy_version / 2);
  simulator_.RunFor(30s);
  const uint64_t peer_version = cluster_->FindMember(1)->GetMetrics().map_version;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(peer_version, copy_version), "peer_version");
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
