// Replicas that move within their failure domains.

#include "raft/core/membership.h"
#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

constexpr size_t kDomainCount = 3;

class VoterReplacementTest : public ClusterFixture {
 protected:
  void SetUp() override {
    StartCluster({.node_count = 2 * kDomainCount, .domain_count = kDomainCount});
    FillDirectory("/directory");
    leader_ = GetId(GetLeaderIndex(kFirstShard));
    voters_ = GetLatestMembership().voters;
    follower_ = voters_[voters_[0] == leader_ ? 1 : 0];
  }

  // That of the first shard's leader. Empty while it has none.
  raft::Membership GetLatestMembership() {
    const std::optional<size_t> index = cluster_->FindLeaderIndex(kFirstShard);
    if (!index) return {};
    const auto statuses = cluster_->FindMember(*index)->replicas().host().GetGroupStatuses();
    return std::ranges::find(statuses, kFirstShard, &raft::GroupStatus::group)->latest_membership;
  }

  size_t GetDomain(NodeId node) { return GetIndex(node) % kDomainCount; }

  void StartDrain(NodeId node) {
    pb::ControlRequest request;
    request.mutable_drain_node()->set_node(node);
    ASSERT_TRUE(cluster_->Control(request).ok());
  }

  void WaitForVoterCount(size_t voter_count) {
    ASSERT_TRUE(simulator_.RunUntil(
        [&] { return GetLatestMembership().voters.size() == voter_count; }, 10s));
  }

  void ExpectServiceWithoutDomainOf(NodeId node) {
    const size_t first_index = GetDomain(node);
    for (const size_t index : {first_index, first_index + kDomainCount}) {
      cluster_->GetMachine(index).LosePower();
    }
    EXPECT_EQ(Create("/file"), ErrorCode::kOk);
    ExpectFilledDirectory("/directory");
  }

  NodeId leader_ = kNoNode;
  NodeId follower_ = kNoNode;
  std::vector<NodeId> voters_;
};

TEST_P(VoterReplacementTest, ShardSurvivesTheLossOfTheDomainAtThePromotion) {
  StartDrain(follower_);
  WaitForVoterCount(4);
  ExpectServiceWithoutDomainOf(follower_);
}

TEST_P(VoterReplacementTest, ShardSurvivesTheLossOfTheDomainAtTheRemoval) {
  StartDrain(follower_);
  WaitForVoterCount(4);
  WaitForVoterCount(3);
  ExpectServiceWithoutDomainOf(follower_);
}

TEST_P(VoterReplacementTest, ShardSurvivesTheLossOfADrainingLeadersDomain) {
  StartDrain(leader_);
  WaitForVoterCount(4);
  ExpectServiceWithoutDomainOf(leader_);
}

TEST_P(VoterReplacementTest, ShardSurvivesTheLossOfAnotherDomain) {
  StartDrain(follower_);
  WaitForVoterCount(4);
  WaitForVoterCount(3);
  ExpectServiceWithoutDomainOf(leader_);
}

TEST_P(VoterReplacementTest, NoQuorumNeedsOneDomainWhileAllReplicasMove) {
  for (const NodeId voter : voters_) StartDrain(voter);
  const auto is_complete = [&] {
    const raft::Membership membership = GetLatestMembership();
    if (membership.voters.empty()) return false;
    for (size_t domain = 0; domain < kDomainCount; ++domain) {
      EXPECT_TRUE(
          raft::HasQuorum(membership, [&](NodeId voter) { return GetDomain(voter) != domain; }));
    }
    return HasFailure() ||
           std::ranges::find_first_of(membership.voters, voters_) == membership.voters.end();
  };
  EXPECT_TRUE(simulator_.RunUntil(is_complete, 60s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, VoterReplacementTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
