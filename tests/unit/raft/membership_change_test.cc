#include "raft/core/membership_change.h"

#include <gtest/gtest.h>

namespace ridgeway::raft {
namespace {

// Node 1 leads.
std::optional<Membership> PlanChange(const Membership& current, const std::vector<NodeId>& target,
                                     NodeId lagging_node = kNoNode) {
  return PlanMembershipChange(current, target, {}, 1,
                              [&](NodeId node) { return node != lagging_node; });
}

TEST(MembershipChangeTest, AddsAndPromotesBeforeItRemoves) {
  EXPECT_EQ(PlanChange({{1, 2, 3}, {}}, {1, 2, 4}), (Membership{{1, 2, 3}, {4}}));
  EXPECT_EQ(PlanChange({{1, 2, 3}, {4}}, {1, 2, 4}, 4), std::nullopt);
  EXPECT_EQ(PlanChange({{1, 2, 3}, {4}}, {1, 2, 4}), (Membership{{1, 2, 3, 4}, {}}));
  EXPECT_EQ(PlanChange({{1, 2, 3, 4}, {}}, {1, 2, 4}), (Membership{{1, 2, 4}, {}}));
}

TEST(MembershipChangeTest, DropsALearnerThatIsNoLongerATarget) {
  EXPECT_EQ(PlanChange({{1, 2, 3}, {4}}, {1, 2, 5}), (Membership{{1, 2, 3}, {}}));
}

TEST(MembershipChangeTest, RemovesALaggingVoterFirstAndKeepsAQuorum) {
  EXPECT_EQ(PlanChange({{1, 2, 3}, {}}, {1}, 3), (Membership{{1, 2}, {}}));
  EXPECT_EQ(PlanChange({{1, 2, 3}, {}}, {1, 3}, 3), std::nullopt);
}

TEST(MembershipChangeTest, NeverRemovesTheLeader) {
  EXPECT_EQ(PlanChange({{1, 2, 3, 4}, {}}, {2, 3, 4}), std::nullopt);
}

}  // namespace
}  // namespace ridgeway::raft
