#include <gtest/gtest-spi.h>

#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

using KnownMembershipIssueTest = ClusterFixture;

// A replica that moves within a failure domain passes through four voters, two of them in that
// domain. Only joint consensus would avoid that.
TEST_P(KnownMembershipIssueTest, LossOfOneDomainStopsAShardWhoseReplicaMovesWithinIt) {
  constexpr size_t kDomainCount = 3;
  StartCluster({.node_count = 2 * kDomainCount, .domain_count = kDomainCount});
  const size_t leader_index = GetLeaderIndex(kFirstShard);
  const raft::Group& group =
      *cluster_->FindMember(leader_index)->replicas().host().FindGroup(kFirstShard);
  const std::vector<NodeId> voters = group.GetMembership().voters;
  const NodeId follower = voters[voters[0] == GetId(leader_index) ? 1 : 0];
  pb::ControlRequest request;
  request.mutable_drain_node()->set_node(follower);
  ASSERT_TRUE(cluster_->Control(request).ok());
  ASSERT_TRUE(simulator_.RunUntil(
      [&] {
        const auto statuses =
            cluster_->FindMember(leader_index)->replicas().host().GetGroupStatuses();
        return std::ranges::find(statuses, kFirstShard, &raft::GroupStatus::group)
                   ->latest_membership.voters.size() == 4;
      },
      10s));
  const size_t first_index = GetIndex(follower) % kDomainCount;
  for (const size_t index : {first_index, first_index + kDomainCount}) {
    cluster_->GetMachine(index).LosePower();
  }
  const ErrorCode code = Create("/file");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, ErrorCode::kOk), "code");
}

INSTANTIATE_TEST_SUITE_P(Seeds, KnownMembershipIssueTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
