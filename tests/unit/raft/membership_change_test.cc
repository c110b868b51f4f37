#include "raft/core/membership_change.h"

#include <gtest/gtest.h>

namespace ridgeway::raft {
namespace {

// Node 1 leads.
std::optional<Membership> PlanChange(const Membership& current, const std::vector<NodeId>& target,
                                     NodeId lagging_node = kNoNode,
                                     const FailureDomains& domains = {}) {
  return PlanMembershipChange(current, target, domains, 1,
                              [&](NodeId node) { return node != lagging_node; });
}

// Node 4 replaces node 3.
Membership MakeJointMembership() { return {{1, 2, 3, 4}, {}, {.outgoing = 3, .incoming = 4}}; }

TEST(MembershipChangeTest, AddsAndPromotesBeforeItRemoves) {
  EXPECT_EQ(PlanChange({{1, 2, 3}, {}}, {1, 2, 4}), (Membership{{1, 2, 3}, {4}}));
  EXPECT_EQ(PlanChange({{1, 2, 3}, {4}}, {1, 2, 4}, 4), std::nullopt);
  EXPECT_EQ(PlanChange({{1, 2, 3}, {4}}, {1, 2, 4}), MakeJointMembership());
  EXPECT_EQ(PlanChange(MakeJointMembership(), {1, 2, 4}), (Membership{{1, 2, 4}, {}}));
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
  EXPECT_EQ(PlanChange({{1, 2, 3, 4}, {}, {1, 4}}, {2, 3, 4}), std::nullopt);
  EXPECT_EQ(PlanChange({{1, 2, 3, 4}, {}, {4, 1}}, {2, 3, 4}), std::nullopt);
}

TEST(MembershipChangeTest, GrowsWithoutAReplacement) {
  EXPECT_EQ(PlanChange({{1, 2}, {3}}, {1, 3, 4}), (Membership{{1, 2, 3}, {}}));
}

TEST(MembershipChangeTest, ReplacesAVoterOfTheSameDomainOrElseALaggingOne) {
  const Membership current{{1, 2, 3}, {4}};
  const std::vector<NodeId> target{4, 5, 6};
  EXPECT_EQ(PlanChange(current, target, 2, {{2, "b"}, {3, "c"}, {4, "c"}}), MakeJointMembership());
  EXPECT_EQ(PlanChange(current, target, 3), MakeJointMembership());
}

TEST(MembershipChangeTest, KeepsACurrentVoterWhileItsReplacementLags) {
  EXPECT_EQ(PlanChange(MakeJointMembership(), {1, 2, 4}, 4), std::nullopt);
  EXPECT_EQ(PlanChange(MakeJointMembership(), {1, 2, 3}, 3), std::nullopt);
}

TEST(MembershipChangeTest, EndsAReplacementTowardAChangedTarget) {
  EXPECT_EQ(PlanChange(MakeJointMembership(), {1, 2, 3}), (Membership{{1, 2, 3}, {}}));
  EXPECT_EQ(PlanChange(MakeJointMembership(), {1, 2, 5}, 4), (Membership{{1, 2, 3}, {}}));
  EXPECT_EQ(PlanChange(MakeJointMembership(), {1, 2, 5}, 3), (Membership{{1, 2, 4}, {}}));
  EXPECT_EQ(PlanChange(MakeJointMembership(), {1, 3, 4}), (Membership{{1, 2, 3, 4}, {}}));
}

TEST(MembershipTest, JointQuorumHasAnOldAndANewMajority) {
  const auto is_quorum = [](const std::vector<NodeId>& nodes) {
    return HasQuorum(MakeJointMembership(), [&](NodeId node) { return ContainsNode(nodes, node); });
  };
  EXPECT_TRUE(is_quorum({1, 2}));
  EXPECT_TRUE(is_quorum({1, 3, 4}));
  EXPECT_FALSE(is_quorum({1, 3}));
  EXPECT_FALSE(is_quorum({1, 4}));
  EXPECT_FALSE(is_quorum({3, 4}));
}

TEST(MembershipTest, OnlyAJointMembershipHasTheExtendedEncoding) {
  EXPECT_EQ(EncodeMembership({{1, 2, 3}, {4}}), "\3\1\2\3\1\4");
  EXPECT_EQ(DecodeMembership("\3\1\2\3\1\4"), (Membership{{1, 2, 3}, {4}}));
  EXPECT_EQ(DecodeMembership(EncodeMembership(MakeJointMembership())), MakeJointMembership());
  for (const VoterReplacement invalid : {VoterReplacement{1, 1}, {1, 3}, {3, 1}}) {
    EXPECT_EQ(DecodeMembership(EncodeMembership({{1, 2}, {3}, invalid})), std::nullopt);
  }
}

}  // namespace
}  // namespace ridgeway::raft
