#include <gtest/gtest.h>

#include "controller/reported_quorum.h"
#include "recovery/survivor_selection.h"

namespace ridgeway::recovery {
namespace {

// Node 4 is replacing node 3.
ErrorCode SelectSurvivorAmong(const std::vector<NodeId>& answering_nodes) {
  const raft::Membership membership{{1, 2, 3, 4}, {}, {.outgoing = 3, .incoming = 4}};
  ProbesByNode probes;
  for (const NodeId node : answering_nodes) {
    probes[node].set_node(node);
    pb::ReplicaProbe::Replica& replica = *probes[node].mutable_replica();
    replica.set_has_state(true);
    replica.set_last_index(1);
    replica.mutable_voters()->Add(membership.voters.begin(), membership.voters.end());
    SetVoterReplacement(membership, replica);
  }
  return SelectSurvivor(kFirstShard, probes, /*allows_empty=*/false).code();
}

TEST(JointQuorumTest, RecoveryIsRefusedExactlyWhileAQuorumAnswers) {
  EXPECT_EQ(SelectSurvivorAmong({1, 2}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(SelectSurvivorAmong({1, 3, 4}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(SelectSurvivorAmong({1, 3}), ErrorCode::kOk);
  EXPECT_EQ(SelectSurvivorAmong({3, 4}), ErrorCode::kOk);
}

TEST(JointQuorumTest, VoterIsPreferredToALearnerWithTheSameLog) {
  ProbesByNode probes;
  for (const NodeId node : {1, 2}) {
    probes[node].set_node(node);
    pb::ReplicaProbe::Replica& replica = *probes[node].mutable_replica();
    replica.set_has_state(true);
    replica.set_last_index(1);
    for (const NodeId voter : {2, 3, 4}) replica.add_voters(voter);
  }
  const auto request = SelectSurvivor(kFirstShard, probes, /*allows_empty=*/false);
  ASSERT_TRUE(request.ok());
  EXPECT_EQ(request->node(), 2);
  EXPECT_FALSE(request->is_former_voter());
}

}  // namespace
}  // namespace ridgeway::recovery
