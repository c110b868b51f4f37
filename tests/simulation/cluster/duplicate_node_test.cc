// Two processes with one node id, from a data directory and its copy.

#include <set>

#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

using testing::HasSubstr;

// Each node has a replica of every group, and the last one is copied.
class DuplicateNodeTest : public ClusterFixture {
 protected:
  void StartOriginals(uint32_t node_count) {
    original_ = node_count - 1;
    StartCluster({.node_count = node_count,
                  .replica_count = node_count,
                  .configure_node = [this](size_t index, NodeOptions& options) {
                    options.failure_domain = std::to_string(std::min(index, original_));
                  }});
    copy_ = cluster_->AddNode();
    GetMachine(copy_).LosePower();
    simulator_.RunFor(2s);
  }

  void StartCopy() {
    GetMachine(copy_).GetDisk().RestoreCopy(GetMachine(original_).GetDisk().CopyImage());
    cluster_->StartNode(copy_);
  }

  void MoveNode() {
    GetMachine(original_).LosePower();
    StartCopy();
    simulator_.RunFor(10s);
  }

  // Of five voters, node 0 misses the move, and node 1 loses its link to the original permanently.
  void MoveNodeWithoutFirstVoter() {
    StartOriginals(5);
    PartitionNodes({0}, {1, 2, 3, copy_});
    MoveNode();
    const std::set<Address> link = {GetMachine(1).GetAddress(), GetMachine(original_).GetAddress()};
    simulator_.GetNetwork().SetFilter([link](const Message& message) {
      return link != std::set<Address>{message.source, message.destination};
    });
  }

  // Node 0 has no link to the copy, so its pin expires and it accepts the original.
  void StartOriginalWhileCopyIsStalled(Duration stall_duration) {
    StartOriginals(5);
    MoveNode();
    PartitionNodes({0}, {copy_});
    simulator_.RunFor(2s);
    simulator_.GetNetwork().StallDelivery(GetMachine(copy_).GetAddress(), stall_duration);
    cluster_->StartNode(original_);
    simulator_.RunFor(5s);
  }

  void TearDown() override {
    EXPECT_LE(cluster_->GetFatalErrors().size(), max_exit_count_);
    for (const Status& error : cluster_->GetFatalErrors()) {
      EXPECT_THAT(error.ToString(), HasSubstr(exit_reason_));
    }
  }

  Machine& GetMachine(size_t index) { return cluster_->GetMachine(index); }

  void PartitionNodes(const std::vector<size_t>& side, const std::vector<size_t>& other_side) {
    const std::vector<Address> addresses = cluster_->GetAddresses();
    for (const size_t index : side) {
      for (const size_t other_index : other_side) {
        simulator_.GetNetwork().BlockOneWay(addresses[index], addresses[other_index]);
        simulator_.GetNetwork().BlockOneWay(addresses[other_index], addresses[index]);
      }
    }
  }

  // Partitions the nodes, and returns how many sides acknowledge the creation of the same file.
  int CountMajorities(const std::vector<size_t>& side, const std::vector<size_t>& other_side) {
    simulator_.GetNetwork().Heal();
    PartitionNodes(side, other_side);
    simulator_.RunFor(5s);
    return (CreateWithout(side) == ErrorCode::kOk) + (CreateWithout(other_side) == ErrorCode::kOk);
  }

  ErrorCode CreateWithout(const std::vector<size_t>& unreachable_indexes) {
    Process& process = simulator_.AddMachine().Start();
    for (const size_t index : unreachable_indexes) {
      simulator_.GetNetwork().BlockOneWay(process.GetAddress(), GetMachine(index).GetAddress());
    }
    client_ = &process.Adopt(CreateAsyncClient(process.GetLoop(), process.CreateClientTransport(),
                                               {cluster_->GetAddresses()}, {}));
    return Create("/file");
  }

  size_t original_ = 0;
  size_t copy_ = 0;
  size_t max_exit_count_ = 1;
  std::string exit_reason_ = "with a copy of this data directory";
};

TEST_P(DuplicateNodeTest, OriginalOfAMovedNodeExits) {
  StartOriginals(3);
  MoveNode();
  cluster_->StartNode(original_);
  simulator_.RunFor(5s);
  EXPECT_FALSE(GetMachine(original_).IsRunning());
  pb::ControlRequest request;
  request.mutable_events();
  EXPECT_THAT(cluster_->Control(request)->DebugString(), HasSubstr("duplicate_node"));
  EXPECT_EQ(CountMajorities({0, copy_}, {1, original_}), 1);
}

TEST_P(DuplicateNodeTest, CopyOfARunningNodeExits) {
  StartOriginals(3);
  StartCopy();
  simulator_.RunFor(5s);
  EXPECT_FALSE(GetMachine(copy_).IsRunning());
  EXPECT_EQ(CountMajorities({0, copy_}, {1, original_}), 1);
}

TEST_P(DuplicateNodeTest, OneOfTwoSimultaneousProcessesExits) {
  StartOriginals(3);
  MoveNode();
  GetMachine(copy_).Kill();
  simulator_.RunFor(5s);
  for (const size_t index : {original_, copy_}) cluster_->StartNode(index);
  simulator_.RunFor(5s);
  EXPECT_EQ(cluster_->GetFatalErrors().size(), 1);
  EXPECT_EQ(CountMajorities({0, copy_}, {1, original_}), 1);
}

TEST_P(DuplicateNodeTest, RestartedPeersRefuseAProcessThatWasReplacedWhileCutOff) {
  StartOriginals(3);
  MoveNode();
  PartitionNodes({copy_}, {0, 1, original_});
  cluster_->StartNode(original_);
  simulator_.RunFor(10s);
  for (const size_t index : {0, 1}) GetMachine(index).LosePower();
  for (const size_t index : {0, 1}) cluster_->StartNode(index);
  EXPECT_EQ(CountMajorities({0, copy_}, {1, original_}), 1);
  EXPECT_FALSE(GetMachine(copy_).IsRunning());
}

TEST_P(DuplicateNodeTest, VoterThatMissedTheReplacementLearnsItFromItsQuorum) {
  StartOriginals(5);
  PartitionNodes({0, original_}, {1, 2, 3, copy_});
  StartCopy();
  simulator_.RunFor(10s);
  simulator_.GetNetwork().SetFilter([this](const Message& message) {
    return message.source != GetMachine(original_).GetAddress() ||
           message.destination != GetMachine(1).GetAddress();
  });
  EXPECT_EQ(CountMajorities({0, 1, original_}, {2, 3, copy_}), 1);
  EXPECT_FALSE(GetMachine(original_).IsRunning());
}

TEST_P(DuplicateNodeTest, OriginalExitsWithoutALinkToItsCopy) {
  StartOriginals(5);
  GetMachine(0).Kill();
  MoveNode();
  PartitionNodes({0, original_}, {copy_});
  cluster_->StartNode(0);
  cluster_->StartNode(original_);
  simulator_.RunFor(5s);
  EXPECT_FALSE(GetMachine(original_).IsRunning());
  EXPECT_EQ(CountMajorities({0, 1, original_}, {2, 3, copy_}), 1);
}

TEST_P(DuplicateNodeTest, PeerWithAnExpiredPinDoesNotStopTheRunningProcess) {
  StartOriginalWhileCopyIsStalled(100ms);
  EXPECT_FALSE(GetMachine(original_).IsRunning());
  EXPECT_TRUE(GetMachine(copy_).IsRunning());
}

// The original supersedes the copy after 240 ms, and the echo of its probe arrives later.
TEST_P(DuplicateNodeTest, LateProbeReplyStopsOnlyOneProcess) {
  StartOriginalWhileCopyIsStalled(600ms);
  EXPECT_NE(GetMachine(original_).IsRunning(), GetMachine(copy_).IsRunning());
  EXPECT_EQ(CountMajorities({0, 1, original_}, {2, 3, copy_}), 1);
}

TEST_P(DuplicateNodeTest, RefusedOriginalDoesNotTrustAVoterThatMissedTheMove) {
  StartOriginals(5);
  PartitionNodes({0}, {copy_});
  MoveNode();
  simulator_.GetNetwork().StallDelivery(GetMachine(copy_).GetAddress(), 10s);  // Of the probes too.
  cluster_->StartNode(original_);
  simulator_.RunFor(5s);
  ASSERT_NE(cluster_->FindMember(original_), nullptr);
  EXPECT_THAT(cluster_->FindMember(original_)->replicas().host().GetGroupStatuses(),
              testing::Each(testing::Field(&raft::GroupStatus::is_recovering, true)));
}

TEST_P(DuplicateNodeTest, OriginalLearnsOfTheMoveFromAVoterThatMissedIt) {
  MoveNodeWithoutFirstVoter();
  simulator_.GetNetwork().Heal();
  PartitionNodes({0}, {copy_});
  simulator_.RunFor(5s);
  PartitionNodes({0, 1, original_}, {2, 3, copy_});
  cluster_->StartNode(original_);
  EXPECT_EQ(CountMajorities({0, 1, original_}, {2, 3, copy_}), 1);
}

TEST_P(DuplicateNodeTest, OriginalThatHasResumedStopsVotingWhenItLearnsOfTheMove) {
  MoveNodeWithoutFirstVoter();
  PartitionNodes({original_}, {2, 3, copy_});
  cluster_->StartNode(original_);
  simulator_.RunFor(5s);
  simulator_.GetNetwork().Heal();
  PartitionNodes({0}, {copy_});
  PartitionNodes({original_}, {2, 3, copy_});
  simulator_.RunFor(5s);
  GetMachine(original_).LosePower();
  cluster_->StartNode(original_);
  EXPECT_EQ(CountMajorities({0, 1, original_}, {2, 3, copy_}), 1);
}

TEST_P(DuplicateNodeTest, CopyDoesNotVoteBeforeEachMajorityHasAWitness) {
  StartOriginals(3);
  GetMachine(original_).LosePower();
  simulator_.RunFor(5s);
  const size_t leader = GetLeaderIndex(1);
  PartitionNodes({1 - leader}, {copy_});
  MoveNode();
  cluster_->StartNode(original_);
  EXPECT_LE(CountMajorities({leader, copy_}, {1 - leader, original_}), 1);
}

// Each side gets the messages of an ordinary restart during an outage.
TEST_P(DuplicateNodeTest, ForkOfABlockLevelCloneIsReportedAfterThePartition) {
  StartOriginals(3);
  GetMachine(original_).LosePower();
  GetMachine(copy_).GetDisk().RollBack(GetMachine(original_).GetDisk().CopyImage());
  PartitionNodes({0, copy_}, {1, original_});
  for (const size_t index : {original_, copy_}) cluster_->StartNode(index);
  ASSERT_EQ(CountMajorities({0, copy_}, {1, original_}), 2);
  simulator_.GetNetwork().Heal();
  simulator_.RunFor(10s);
  EXPECT_NE(GetMachine(original_).IsRunning(), GetMachine(copy_).IsRunning());
  for (const size_t index : {0, 1}) EXPECT_TRUE(GetMachine(index).IsRunning()) << index;
  EXPECT_THAT(GetStatus().warnings(), testing::Contains(HasSubstr("conflict")));
}

TEST_P(DuplicateNodeTest, CopyOfTheOnlyVoterDoesNotServe) {
  StartOriginals(1);
  PartitionNodes({original_}, {copy_});
  StartCopy();
  EXPECT_EQ(CountMajorities({original_}, {copy_}), 1);
}

TEST_P(DuplicateNodeTest, DelayedMessagesStopNoNodeThatMovesBackAndForth) {
  StartOriginals(3);
  simulator_.GetNetwork().GetConditions().long_delay_probability = 0.1;
  for (int move_count = 0; move_count < 30; ++move_count) {
    GetMachine(original_).LosePower();
    if (move_count % 3 == 0) {
      StartCopy();
    } else {
      cluster_->StartNode(copy_);
    }
    simulator_.RunFor(1ms * simulator_.GetRandom().GenerateBelow(2500));
    GetMachine(copy_).Kill();
    cluster_->StartNode(original_);
    simulator_.RunFor(1ms * simulator_.GetRandom().GenerateBelow(2500));
  }
  simulator_.GetNetwork().GetConditions().long_delay_probability = 0;
  simulator_.RunFor(10s);
  GetMachine(0).LosePower();
  EXPECT_EQ(Create("/file"), ErrorCode::kOk);
  EXPECT_THAT(cluster_->GetFatalErrors(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, DuplicateNodeTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
