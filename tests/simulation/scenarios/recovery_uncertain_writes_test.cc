#include <gmock/gmock.h>

#include "simulation/scenarios/lost_majority_scenario.h"

// The survivor is the leader, and no other replica has its last write.
namespace ridgeway::simulation {
namespace {

using recovery::Finding;
using testing::ElementsAre;

class RecoveryUncertainWritesTest : public testing::Test, public LostMajorityScenario {
 protected:
  // The queue starts with the location of a committed delete.
  RecoveryUncertainWritesTest() {
    pb::ControlRequest request;
    pb::GarbageSettings& settings =
        *request.mutable_garbage()->mutable_command()->mutable_configure();
    settings.set_version(1);
    settings.set_enabled(true);
    EXPECT_EQ(Wait(StartControl(request)), ErrorCode::kOk);
    Mkdir("/lost/tree");
    for (const char* path : {"/lost/deleted", "/lost/file", "/lost/tree/file", "/other/file"}) {
      EXPECT_EQ(Wait(StartCreate(path, /*location_count=*/1)), ErrorCode::kOk);
    }
    Create("/lost/empty");
    EXPECT_EQ(Wait(StartDelete("/lost/deleted")), ErrorCode::kOk);
    WaitUntilQuiescent();
    lost_indexes_ = GetReplicaIndexes(lost_);
    survivor_index_ = lost_indexes_.extract(GetLeaderIndex(lost_)).value();
  }

  // Returns the paths that the recovery reports.
  std::vector<std::string> RecoverAfterNextCommand() {
    const raft::Group& group = *FindGroup(survivor_index_, lost_);
    EXPECT_TRUE(simulator().RunUntil(
        [&] { return !group.ListUncommittedCommands(UINT64_MAX).empty(); }, 1s));
    LoseMajority();
    Recover();
    WaitUntilQuiescent();
    std::vector<std::string> paths;
    for (const auto& [finding, path] : recovery_.report().findings) {
      EXPECT_EQ(finding, Finding::kUncertainWrite) << path;
      paths.push_back(path);
    }
    return paths;
  }

  uint64_t CountQueuedLocations(ShardId shard) {
    WaitForState(shard,
                 [](const ShardState& state) { return !state.name_space.store().HasGarbage(); });
    return FindLeaderState(shard)->name_space.store().garbage_queue().header().location_count();
  }
};

TEST_F(RecoveryUncertainWritesTest, DeleteIsReportedAndFreesNothing) {
  StartDelete("/lost/file");
  EXPECT_THAT(RecoverAfterNextCommand(), ElementsAre("/lost/file"));
  EXPECT_EQ(Lookup("/lost/file"), ErrorCode::kNotFound);
  EXPECT_EQ(CountQueuedLocations(lost_), 1);
}

TEST_F(RecoveryUncertainWritesTest, RemovedTreeIsErasedWithoutFreeingItsFiles) {
  StartRemoveTree("/lost/tree");
  EXPECT_THAT(RecoverAfterNextCommand(), ElementsAre("/lost/tree"));
  EXPECT_EQ(Lookup("/lost/tree"), ErrorCode::kNotFound);
  EXPECT_EQ(CountQueuedLocations(lost_), 1);
}

TEST_F(RecoveryUncertainWritesTest, RenameFreesNothingOnTheOtherShard) {
  StartRename("/lost/empty", "/other/file", /*replace=*/true);
  WaitForState(other_, [](const ShardState& state) { return state.intents.has_locks(); });
  EXPECT_THAT(RecoverAfterNextCommand(), ElementsAre("/lost/empty", "/other/file"));
  EXPECT_EQ(Lookup("/lost/empty"), ErrorCode::kNotFound);
  EXPECT_EQ(CountQueuedLocations(other_), 0);
}

TEST_F(RecoveryUncertainWritesTest, RemovedTreeFreesNothingOnTheOtherShard) {
  MkdirOnShard("/lost/tree/delegated", other_);
  ASSERT_EQ(Wait(StartCreate("/lost/tree/delegated/file", /*location_count=*/1)), ErrorCode::kOk);
  WaitUntilQuiescent();
  StartRemoveTree("/lost/tree/delegated");
  WaitForState(other_, [](const ShardState& state) { return state.intents.has_locks(); });
  EXPECT_THAT(RecoverAfterNextCommand(), ElementsAre("/lost/tree/delegated"));
  EXPECT_EQ(Lookup("/lost/tree/delegated/file"), ErrorCode::kNotFound);
  EXPECT_EQ(CountQueuedLocations(other_), 0);
}

TEST_F(RecoveryUncertainWritesTest, ShardKeepsThePathsUntilTheReportIsAcknowledged) {
  StartDelete("/lost/file");
  ASSERT_THAT(RecoverAfterNextCommand(), ElementsAre("/lost/file"));
  for (const size_t expected_count : {1, 0}) {
    recovery::ReconciliationReport report;
    ASSERT_TRUE(recovery::Reconcile(recovery_, /*accepts_freed_data=*/false, report).ok());
    EXPECT_EQ(report.findings.size(), expected_count);
    ASSERT_TRUE(recovery::AcknowledgeReport(recovery_, report).ok());
  }
}

}  // namespace
}  // namespace ridgeway::simulation
