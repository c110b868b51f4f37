#include <fmt/format.h>
#include <gmock/gmock.h>

#include "simulation/scenarios/lost_majority_scenario.h"

// One recovery of both the source and the destination of a migration.
namespace ridgeway::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RecoveryMigrationTest : public testing::Test, public LostMajorityScenario {
 protected:
  // The destination's survivor is its leader, which has no replica of the source.
  RecoveryMigrationTest() {
    while (GetReplicaIndexes(destination_).contains(survivor_index_) ||
           lost_indexes_.contains(GetLeaderIndex(destination_)) ||
           CountLostReplicas(destination_) == 0) {
      ++destination_;
    }
    destination_survivor_index_ = GetLeaderIndex(destination_);
    lost_indexes_.merge(GetReplicaIndexes(destination_));
    lost_indexes_.erase(destination_survivor_index_);
  }

  // Stops the destination's survivor when it has the whole copy, and no decision.
  void StopDestinationAfterPrepare() {
    WaitForState(destination_, [](const ShardState& state) {
      return std::ranges::any_of(state.intents.intents(), [](const auto& item) {
        return item.second.staged().has_prepared();
      });
    });
    cluster().GetMachine(destination_survivor_index_).Kill();
  }

  void RecoverBothShards() {
    LoseMajority();
    if (!cluster().GetMachine(destination_survivor_index_).IsRunning()) {
      cluster().StartNode(destination_survivor_index_);
    }
    simulator().GetNetwork().Heal();
    UnblockCalls();
    simulator().RunFor(2s);
    Recover();
    EXPECT_TRUE(recovery_.report().shards.contains(lost_));
    EXPECT_TRUE(recovery_.report().shards.contains(destination_));
    EXPECT_THAT(recovery_.report().findings, IsEmpty());
  }

  ShardId destination_ = kFirstShard;
  size_t destination_survivor_index_ = 0;
};

TEST_F(RecoveryMigrationTest, StagedCopyReplacesAnOlderPartition) {
  Create("/lost/early");
  StopSurvivor();
  Create("/lost/late");
  StartMigrate("/lost", destination_);
  StopDestinationAfterPrepare();
  RecoverBothShards();
  EXPECT_THAT(Walk("/lost"), ElementsAre("/lost/early", "/lost/late"));
}

TEST_F(RecoveryMigrationTest, StagedCopyReplacesADirectoryFromBeforeItsSplit) {
  Mkdir("/lost/data");
  Create("/lost/data/early");
  StopSurvivor();
  Create("/lost/data/late");
  StartMigrate("/lost/data", destination_);
  StopDestinationAfterPrepare();
  RecoverBothShards();
  EXPECT_THAT(Walk("/lost/data"), ElementsAre("/lost/data/early", "/lost/data/late"));
}

TEST_F(RecoveryMigrationTest, CommittedCopiesReplaceDirectoriesFromBeforeTheirSplits) {
  constexpr int kDirectoryCount = 10;
  for (int index = 0; index < kDirectoryCount; ++index) Mkdir(fmt::format("/lost/{}", index));
  StopSurvivor();
  for (int index = 0; index < kDirectoryCount; ++index) {
    Create(fmt::format("/lost/{}/late", index));
    EXPECT_EQ(Wait(StartMigrate(fmt::format("/lost/{}", index), destination_)), ErrorCode::kOk);
  }
  const std::multiset<std::string> expected_paths = Walk("/lost");
  RecoverBothShards();
  EXPECT_EQ(Walk("/lost"), expected_paths);
}

TEST_F(RecoveryMigrationTest, SourceThatHasAbortedKeepsItsLaterWrites) {
  Create("/lost/early");
  StartMigrate("/lost", destination_);
  WaitForState(lost_, [](const ShardState& state) {
    return state.name_space.partitions().FindBelow("/lost").front()->outgoing.held;
  });
  // The reply to the prepare is lost, and no repeated call gets one.
  simulator().GetNetwork().BlockOneWay(
      cluster().GetMachine(destination_survivor_index_).GetAddress(),
      GetLeaderMachine(lost_).GetAddress());
  StopDestinationAfterPrepare();
  BlockCallsTo(destination_);
  Create("/lost/late");
  simulator().RunFor(200ms);
  ASSERT_GT(FindLeaderState(lost_)->counters.aborted_migrations(), 0);
  RecoverBothShards();
  EXPECT_THAT(Walk("/lost"), ElementsAre("/lost/early", "/lost/late"));
}

}  // namespace
}  // namespace ridgeway::simulation
