#include "controller/node_tracker.h"

#include <gmock/gmock.h>

#include "raft/history.h"
#include "simulation/environment/simulator.h"

namespace ridgeway {
namespace {

// The tracker reads only the editor's speculative map, so nothing has to commit.
class DiscardingGroup final : public raft::Group {
 public:
  bool IsLeader() const override { return true; }
  NodeId GetLeader() const override { return 1; }
  uint64_t GetTerm() const override { return 1; }
  LogIndex GetAppliedIndex() const override { return 0; }
  const raft::Membership& GetMembership() const override { return membership_; }
  std::vector<raft::LogPosition> GetHistory() const override { return {}; }
  Status Propose(std::string_view /*command*/, raft::ProposalPriority /*priority*/) override {
    return {};
  }
  void OpenProposalBatch() override {}
  size_t GetUnappliedBytes() const override { return 0; }
  std::vector<std::string_view> ListUncommittedCommands(LogIndex /*end_index*/) const override {
    return {};
  }
  LogIndex GetIndexOnAllVoters() const override { return 0; }
  raft::ReadTicket RequestRead() override { return 0; }
  void StepTowardVoters(const std::vector<NodeId>& /*voters*/,
                        const raft::FailureDomains& /*domains*/) override {}
  void TransferLeadership(NodeId /*target*/) override {}
  void AvoidLeadership(Duration /*duration*/) override {}

 private:
  raft::Membership membership_;
};

class NodeTrackerTest : public testing::Test {
 protected:
  NodeTrackerTest() {
    pb::NodeRecord first_node;
    first_node.set_id(1);
    editor_.PutNode(first_node);
    pb::GroupRecord shard;
    shard.set_id(kFirstShard);
    editor_.PutGroup(shard);
  }

  NodeId Join(uint64_t token) {
    pb::JoinRequest request;
    request.set_token(token);
    request.set_address("10.0.0.2:7000");
    return tracker_.AdmitNode(request);
  }

  void Report(NodeId node, const std::optional<pb::GroupReport>& group = {}) {
    pb::NodeReport report;
    report.set_node(node);
    report.set_address(node == 1 ? "10.0.0.1:7000" : "10.0.0.2:7000");
    if (group) *report.add_groups() = *group;
    tracker_.AcceptReport(report);
  }

  void RunFor(Duration duration) {
    for (; duration > 0s; duration -= 250ms) {
      simulator_.RunFor(250ms);
      tracker_.DetectUnresponsiveNodes();
    }
  }

  NodeCondition GetCondition(NodeId node) {
    return tracker_.GetCondition(*editor_.map().FindNode(node));
  }

  simulation::Simulator simulator_{1};
  EventLoop& loop_ = simulator_.AddMachine().Start().GetLoop();
  DiscardingGroup group_;
  MapEditor editor_{loop_, group_, {}};
  NodeTracker tracker_{loop_, editor_, 10s};
};

TEST_F(NodeTrackerTest, RepeatedJoinGetsTheSameId) {
  EXPECT_EQ(Join(7), 2);
  EXPECT_EQ(Join(8), 3);
  EXPECT_EQ(Join(7), 2);
}

TEST_F(NodeTrackerTest, DelayedMessagesOfADeadProcessDoNotRetireItsSuccessor) {
  const NodeId predecessor = Join(7);
  const NodeId successor = Join(8);
  Report(successor);
  Join(9);
  Report(predecessor);
  EXPECT_EQ(GetCondition(successor), NodeCondition::kAvailable);
  EXPECT_EQ(GetCondition(predecessor), NodeCondition::kRemoved);
}

TEST_F(NodeTrackerTest, NewNodeReplacesThePredecessorAtItsAddressOnlyOnceThatIsDown) {
  const NodeId predecessor = Join(7);
  Report(predecessor);
  const NodeId successor = Join(8);
  Report(successor);
  EXPECT_EQ(GetCondition(predecessor), NodeCondition::kAvailable);
  EXPECT_FALSE(tracker_.GetMembership(successor).is_member());
  RunFor(2s);
  Report(successor);
  EXPECT_EQ(GetCondition(predecessor), NodeCondition::kRemoved);
  EXPECT_EQ(GetCondition(successor), NodeCondition::kAvailable);
}

TEST_F(NodeTrackerTest, ReportWithAnUnknownVoterIsIgnored) {
  pb::GroupReport group;
  group.set_group(kFirstShard);
  group.mutable_observation()->set_term(2);
  group.mutable_observation()->add_voters(99);
  Report(1, group);
  EXPECT_FALSE(editor_.map().FindGroup(kFirstShard)->has_observed());
}

TEST_F(NodeTrackerTest, LeaderThatLacksAppliedEntriesDoesNotReplaceARunningOne) {
  const auto report_leader = [this](NodeId leader, uint64_t term, LogIndex term_start_index) {
    pb::GroupReport group;
    group.set_group(kFirstShard);
    group.set_term_start_index(term_start_index);
    group.mutable_observation()->set_leader(leader);
    group.mutable_observation()->add_voters(leader);
    group.mutable_observation()->set_term(term);
    group.mutable_observation()->set_applied_index(term_start_index);
    Report(leader, group);
    return editor_.map().FindGroup(kFirstShard)->observed().leader();
  };
  const NodeId other_node = Join(7);
  ASSERT_EQ(report_leader(1, /*term=*/2, /*term_start_index=*/50), 1);
  EXPECT_EQ(report_leader(other_node, /*term=*/900, /*term_start_index=*/50), 1);
  EXPECT_EQ(report_leader(other_node, /*term=*/3, /*term_start_index=*/51), other_node);
}

// Nodes 1 to 5 are members.
class RecordedHistoryTest : public NodeTrackerTest {
 protected:
  RecordedHistoryTest() {
    for (NodeId id = 1; id <= 5; ++id) {
      pb::NodeRecord node;
      node.set_id(id);
      node.set_lifecycle(pb::NodeRecord::ACTIVE);
      editor_.PutNode(node);
    }
  }

  // No two results with different terms are from one history. The first voter leads.
  static pb::GroupReport CreateGroupReport(uint64_t term, const std::vector<NodeId>& voters) {
    pb::GroupReport report;
    report.set_group(kFirstShard);
    report.set_history(raft::EncodeHistory(std::vector<raft::LogPosition>{{term, 10}, {term, 50}}));
    report.mutable_observation()->set_leader(voters.front());
    report.mutable_observation()->set_term(term);
    report.mutable_observation()->set_applied_index(50);
    report.mutable_observation()->mutable_voters()->Assign(voters.begin(), voters.end());
    return report;
  }

  // Returns the recorded term. Every node is down afterwards.
  uint64_t SubmitGroupReport(const pb::GroupReport& report) {
    Report(report.observation().leader(), report);
    RunFor(60s);
    return editor_.map().FindGroup(report.group())->observed().term();
  }
};

TEST_F(RecordedHistoryTest, LaterTermReplacesVotersThatAreDownOnlyAfterTheirRemoval) {
  SubmitGroupReport(CreateGroupReport(5, {2, 3, 1}));
  EXPECT_EQ(SubmitGroupReport(CreateGroupReport(900, {1})), 5);
  ASSERT_TRUE(tracker_.RemoveNode(2).ok());
  EXPECT_EQ(SubmitGroupReport(CreateGroupReport(900, {1})), 5);
  ASSERT_TRUE(tracker_.RemoveNode(3).ok());
  EXPECT_EQ(SubmitGroupReport(CreateGroupReport(900, {1})), 900);
}

TEST_F(RecordedHistoryTest, LearnerMayHaveBecomeAVoter) {
  pb::GroupReport report = CreateGroupReport(5, {1});
  report.mutable_observation()->add_learners(2);
  SubmitGroupReport(report);
  EXPECT_EQ(SubmitGroupReport(CreateGroupReport(900, {1})), 5);
}

TEST_F(RecordedHistoryTest, ForkWithAllRecordedVotersNeedsThemToLackAQuorumWithoutIt) {
  SubmitGroupReport(CreateGroupReport(5, {2, 3, 1}));
  pb::GroupReport report = CreateGroupReport(900, {1, 2, 3, 4, 5});
  report.add_lagging_voters(2);
  report.add_lagging_voters(3);
  EXPECT_EQ(SubmitGroupReport(report), 5);
  report.mutable_lagging_voters()->RemoveLast();
  EXPECT_EQ(SubmitGroupReport(report), 900);
}

TEST_F(RecordedHistoryTest, EarlierTermReplacesARecordedForkAfterItsRemoval) {
  SubmitGroupReport(CreateGroupReport(900, {1}));
  EXPECT_EQ(SubmitGroupReport(CreateGroupReport(5, {2, 3, 1})), 900);
  ASSERT_TRUE(tracker_.RemoveNode(1).ok());
  EXPECT_EQ(SubmitGroupReport(CreateGroupReport(5, {2, 3, 1})), 5);
}

TEST_F(RecordedHistoryTest, DeposedLeaderDoesNotReplaceTheRecordOfALostMajority) {
  SubmitGroupReport(CreateGroupReport(6, {2, 3, 1}));
  ASSERT_TRUE(tracker_.RemoveNode(2).ok());
  ASSERT_TRUE(tracker_.RemoveNode(3).ok());
  EXPECT_EQ(SubmitGroupReport(CreateGroupReport(5, {1, 2, 3})), 6);
}

TEST_F(RecordedHistoryTest, ControllerRecordsItsOwnTermAndNoLaterOne) {
  pb::GroupReport fork_report = CreateGroupReport(900, {1});
  pb::GroupReport own_report = CreateGroupReport(group_.GetTerm(), {2, 3, 1});
  fork_report.set_group(kControllerGroup);
  own_report.set_group(kControllerGroup);
  pb::GroupRecord record;
  record.set_id(kControllerGroup);
  editor_.PutGroup(record);
  EXPECT_EQ(SubmitGroupReport(fork_report), 0);
  *record.mutable_observed() = fork_report.observation();  // As release 0.3.0 could.
  editor_.PutGroup(record);
  EXPECT_EQ(SubmitGroupReport(own_report), group_.GetTerm());
}

TEST_F(NodeTrackerTest, SilentNodeIsSuspectAndThenFailed) {
  Report(1);
  RunFor(750ms);
  EXPECT_EQ(GetCondition(1), NodeCondition::kAvailable);
  RunFor(1s);
  EXPECT_EQ(GetCondition(1), NodeCondition::kSuspect);
  RunFor(9s);
  EXPECT_EQ(GetCondition(1), NodeCondition::kFailed);
  Report(1);
  EXPECT_EQ(GetCondition(1), NodeCondition::kAvailable);
}

TEST_F(NodeTrackerTest, SilentNodeIsProbedBeforeItIsMarkedDown) {
  Report(1);
  RunFor(500ms);
  EXPECT_TRUE(tracker_.DetectUnresponsiveNodes().empty());
  RunFor(250ms);
  EXPECT_EQ(tracker_.DetectUnresponsiveNodes(), std::vector<NodeId>{1});
  EXPECT_TRUE(tracker_.AcceptHeartbeat(1));
  RunFor(1s);
  EXPECT_EQ(GetCondition(1), NodeCondition::kAvailable);
  RunFor(1s);
  EXPECT_FALSE(tracker_.AcceptHeartbeat(1)) << "a node that is down must send a full report";
}

TEST_F(NodeTrackerTest, IgnoresAnOvertakenReportUnlessTheNodeWasSilent) {
  const auto send_report = [&](uint64_t sequence) {
    pb::NodeReport report;
    report.set_node(1);
    report.set_sequence(sequence);
    tracker_.AcceptReport(report);
    return tracker_.reports().FindNode(1)->report.sequence();
  };
  EXPECT_EQ(send_report(10), 10);
  EXPECT_EQ(send_report(5), 10);
  RunFor(750ms);
  EXPECT_EQ(send_report(6), 6) << "its clock was set back";
}

TEST_F(NodeTrackerTest, PauseOfTheControllerFailsNoNode) {
  Report(1);
  simulator_.RunFor(60s);
  tracker_.DetectUnresponsiveNodes();
  EXPECT_EQ(GetCondition(1), NodeCondition::kAvailable);
}

TEST_F(NodeTrackerTest, IgnoresADeposedLeaderAndAStaleRouteDelta) {
  const auto report_shard = [&](NodeId leader, uint64_t term, uint64_t base, uint64_t version) {
    pb::GroupReport group;
    group.set_group(kFirstShard);
    group.mutable_observation()->set_leader(leader);
    group.mutable_observation()->set_term(term);
    group.mutable_routes()->set_shard(kFirstShard);
    group.mutable_routes()->set_base_version(base);
    group.mutable_routes()->set_version(version);
    Report(leader, group);
  };
  report_shard(1, 5, 0, 3);
  report_shard(Join(7), 4, 0, 4);
  EXPECT_EQ(editor_.map().FindGroup(kFirstShard)->observed().leader(), 1);
  EXPECT_EQ(tracker_.reports().FindGroup(kFirstShard)->observation().leader(), 1);
  EXPECT_EQ(editor_.map().GetRouteVersion(kFirstShard), 3);
  report_shard(1, 5, 3, 4);
  EXPECT_EQ(editor_.map().GetRouteVersion(kFirstShard), 4);
}

TEST_F(NodeTrackerTest, LeaderOfAnotherHistoryIsConflictingUntilItStopsLeading) {
  const auto get_conflicting_peers = [this] {
    return tracker_.reports().FindNode(1)->report.replica_problems().conflicting_peers();
  };
  pb::GroupReport group;
  group.set_group(kFirstShard);
  group.set_term_start_index(5);
  group.mutable_observation()->set_term(2);
  group.mutable_observation()->add_voters(1);
  Report(1, group);
  Report(1, group);
  EXPECT_THAT(get_conflicting_peers(), testing::IsEmpty());
  group.mutable_observation()->add_voters(9);  // The map has no such node.
  Report(1, group);
  EXPECT_THAT(get_conflicting_peers(), testing::ElementsAre(1));
  Report(1);
  EXPECT_THAT(get_conflicting_peers(), testing::IsEmpty());
}

}  // namespace
}  // namespace ridgeway
