#include <gmock/gmock.h>

#include "protocol/garbage_messages.h"
#include "recovery/reformation.h"
#include "shard/state/command_entry.h"
#include "simulation/scenarios/lost_majority_scenario.h"

// The survivor has files that another shard has deleted, and whose data a collector has freed.
namespace ridgeway::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class RecoveryFreedFilesTest : public testing::Test, public LostMajorityScenario {
 protected:
  // The shard of /published has no voter on the survivor, so it delivers while that is down.
  explicit RecoveryFreedFilesTest(bool enables_queue = true) {
    ShardId& shard = published_shard_;
    while (GetReplicaIndexes(shard).contains(survivor_index_) || CountLostReplicas(shard) > 1) {
      ++shard;
    }
    MkdirOnShard("/published", shard);
    if (enables_queue) EnableQueue(/*version=*/1, /*delay_s=*/0);
  }

  void EnableQueue(uint64_t version, uint64_t delay_s) {
    pb::ControlRequest request;
    pb::GarbageSettings& settings =
        *request.mutable_garbage()->mutable_command()->mutable_configure();
    settings.set_version(version);
    settings.set_enabled(true);
    settings.set_delay_s(delay_s);
    EXPECT_EQ(Wait(StartControl(request)), ErrorCode::kOk);
  }

  void CreateWithLocations(const std::string& path, size_t location_count = 1) {
    CreateOptions options;
    while (options.locations.size() < location_count)
      options.locations.push_back({7, ++last_object_});
    const Future create = StartOnLoop([&](AsyncClient& client, const auto& done) {
      client.Create(path, options, [done](const auto& result) { done(result.code()); });
    });
    EXPECT_EQ(Wait(create), ErrorCode::kOk);
  }

  void PublishAndDelete(const std::string& path) {
    Rename(path, "/published/file");
    EXPECT_EQ(Wait(StartDelete("/published/file")), ErrorCode::kOk);
  }

  void ReleaseMoreLocationsThanAShardKeeps() {
    for (size_t count = 0; count <= kMaxFreedLocationCount; count += kMaxLocationCount) {
      CreateWithLocations("/published/file", kMaxLocationCount);
      EXPECT_EQ(Wait(StartDelete("/published/file")), ErrorCode::kOk);
    }
  }

  GarbageBatch ReadGarbage() {
    GarbageBatch batch;
    const Future read = StartOnLoop([&](AsyncClient& client, const auto& done) {
      client.ReadGarbage(kMaxLocationCount, [&batch, done](const Result<GarbageBatch>& result) {
        if (result.ok()) batch = *result;
        done(result.code());
      });
    });
    EXPECT_EQ(Wait(read), ErrorCode::kOk);
    return batch;
  }

  // Returns the number of locations.
  size_t CollectGarbage() {
    size_t count = 0;
    for (GarbageBatch batch = ReadGarbage(); !batch.locations.empty(); batch = ReadGarbage()) {
      const Future acknowledgement = StartOnLoop([&](AsyncClient& client, const auto& done) {
        client.AcknowledgeGarbage(batch, [done](const Status& status) { done(status.code()); });
      });
      EXPECT_EQ(Wait(acknowledgement), ErrorCode::kOk);
      count += batch.locations.size();
    }
    return count;
  }

  void ExpectRefusalAndAcceptFreedData() {
    WaitUntilQuiescent();
    LoseMajority();
    EXPECT_THAT(recovery_.RecoverAll().message(), HasSubstr("--accept-freed-data"));
    EXPECT_TRUE(FindLeaderState(lost_)->recovery.is_offline());
    const Status status = recovery_.RecoverAll(/*allows_empty=*/false, /*accepts_freed_data=*/true);
    EXPECT_TRUE(status.ok()) << status.ToString();
  }

  std::string GetLostAndFoundPath() {
    const recovery::Findings& findings = recovery_.report().findings;
    EXPECT_THAT(findings, ElementsAre(testing::Key(recovery::Finding::kLostAndFound)));
    return findings.empty() ? "/none" : findings.begin()->second;
  }

  ShardId published_shard_ = kFirstShard;
  uint64_t last_object_ = 0;
};

TEST_F(RecoveryFreedFilesTest, FilesWithDeliveredLocationsGoToLostAndFound) {
  Mkdir("/lost/data");
  for (const std::string name : {"acknowledged", "received", "queued"}) {
    CreateWithLocations("/lost/data/" + name);
  }
  StopSurvivor();
  PublishAndDelete("/lost/data/acknowledged");
  ASSERT_EQ(CollectGarbage(), 1);
  PublishAndDelete("/lost/data/received");
  ASSERT_EQ(ReadGarbage().locations.size(), 1);
  PublishAndDelete("/lost/data/queued");
  ExpectRefusalAndAcceptFreedData();
  EXPECT_THAT(Walk("/lost/data"), ElementsAre("/lost/data/queued"));
  const std::string directory = GetLostAndFoundPath() + "/lost/data";
  EXPECT_THAT(Walk(directory), ElementsAre(directory + "/acknowledged", directory + "/received"));
}

TEST_F(RecoveryFreedFilesTest, ReadsAllPagesOfFilesAndOfDeliverableLocations) {
  constexpr int kFileCount = 80;
  for (int index = 0; index < kFileCount; ++index) {
    CreateWithLocations(fmt::format("/lost/{}", index), kMaxLocationCount);
  }
  CreateWithLocations("/lost/intact");
  StopSurvivor();
  for (int index = 0; index < kFileCount; ++index) PublishAndDelete(fmt::format("/lost/{}", index));
  ASSERT_FALSE(ReadGarbage().locations.empty());
  ExpectRefusalAndAcceptFreedData();
  EXPECT_THAT(Walk("/lost"), ElementsAre("/lost/intact"));
}

TEST_F(RecoveryFreedFilesTest, ShardStaysOfflineIfFreedLocationsAreForgotten) {
  CreateWithLocations("/lost/file");
  StopSurvivor();
  PublishAndDelete("/lost/file");
  ReleaseMoreLocationsThanAShardKeeps();
  ASSERT_GT(CollectGarbage(), kMaxFreedLocationCount);
  LoseMajority();
  EXPECT_THAT(recovery_.RecoverAll().message(), HasSubstr("--accept-freed-data"));
  EXPECT_EQ(Lookup("/lost/file"), ErrorCode::kUnavailable);
  ASSERT_TRUE(recovery_.RecoverAll(/*allows_empty=*/false, /*accepts_freed_data=*/true).ok());
  EXPECT_TRUE(recovery_.report().may_lack_freed_locations);
  EXPECT_EQ(Lookup("/lost/file"), ErrorCode::kOk);
}

// The removal of the stale partition moves the last copy of the file to lost+found first.
class RecoveryOfMigratedFileTest : public RecoveryFreedFilesTest,
                                   public testing::WithParamInterface<bool> {};

TEST_P(RecoveryOfMigratedFileTest, FreedFileInLostAndFoundNeedsTheFlag) {
  CreateWithLocations("/lost/file");
  StopSurvivor();
  ASSERT_EQ(Wait(StartMigrate("/lost", published_shard_)), ErrorCode::kOk);
  ASSERT_EQ(Wait(StartDelete("/lost/file")), ErrorCode::kOk);
  if (GetParam()) ReleaseMoreLocationsThanAShardKeeps();
  ASSERT_GT(CollectGarbage(), GetParam() ? kMaxFreedLocationCount : 0);
  ExpectRefusalAndAcceptFreedData();
  EXPECT_EQ(Lookup(GetLostAndFoundPath() + "/lost/file"), ErrorCode::kOk);
}

INSTANTIATE_TEST_SUITE_P(IsLocationForgotten, RecoveryOfMigratedFileTest, testing::Bool());

TEST_F(RecoveryFreedFilesTest, ShardStaysOfflineIfAnEarlierCommandEmptiedTheFreeingShard) {
  CreateWithLocations("/lost/file");
  lost_indexes_.merge(GetReplicaIndexes(published_shard_));
  StopSurvivor();
  PublishAndDelete("/lost/file");
  ASSERT_EQ(CollectGarbage(), 1);
  LoseMajority();
  std::set<GroupId> groups = recovery_.ListLeaderlessGroups();
  groups.erase(lost_);
  ASSERT_TRUE(recovery::ReformGroups(recovery_, groups, /*allows_empty=*/true).ok());
  EXPECT_THAT(recovery_.RecoverAll().message(), HasSubstr("--accept-freed-data"));
  ASSERT_TRUE(recovery_.RecoverAll(/*allows_empty=*/false, /*accepts_freed_data=*/true).ok());
  EXPECT_TRUE(recovery_.report().may_lack_freed_locations);
}

TEST_F(RecoveryFreedFilesTest, LocationsFreedBeforeTheSurvivorsLastWriteMayBeForgotten) {
  ReleaseMoreLocationsThanAShardKeeps();
  ASSERT_GT(CollectGarbage(), kMaxFreedLocationCount);
  simulator().RunFor(5s);
  CreateWithLocations("/lost/freed");
  CreateWithLocations("/lost/intact");
  StopSurvivor();
  PublishAndDelete("/lost/freed");
  ASSERT_EQ(CollectGarbage(), 1);
  ExpectRefusalAndAcceptFreedData();
  EXPECT_THAT(Walk("/lost"), ElementsAre("/lost/intact"));
  EXPECT_FALSE(recovery_.report().may_lack_freed_locations);
}

TEST_F(RecoveryFreedFilesTest, DelayThatExceedsTheLostTimeNeedsNoFlag) {
  EnableQueue(/*version=*/2, /*delay_s=*/15);
  ReleaseMoreLocationsThanAShardKeeps();
  simulator().RunFor(17s);
  CreateWithLocations("/lost/file");
  StopSurvivor();
  PublishAndDelete("/lost/file");
  ASSERT_GT(CollectGarbage(), kMaxFreedLocationCount);
  LoseMajorityAndRecover();
  EXPECT_EQ(Lookup("/lost/file"), ErrorCode::kOk);
}

class RecoveryAfterUpgradeTest : public RecoveryFreedFilesTest {
 protected:
  // Logs an acknowledgement as feature versions before 5 did, which records no locations.
  void CollectInEarlierFormat() {
    ASSERT_EQ(ReadGarbage().locations.size(), 1);
    pb::ShardCommand command;  // Without `records_freed_locations`.
    command.mutable_garbage()->mutable_acknowledge()->set_end(UINT64_MAX);
    // A leader applies only the commands that it has built itself, so it restarts before the
    // commit.
    const size_t leader_index = GetLeaderIndex(published_shard_);
    Machine& leader = cluster().GetMachine(leader_index);
    simulator().GetNetwork().StallDelivery(leader.GetAddress(), 200ms);
    ASSERT_TRUE(FindGroup(leader_index, published_shard_)
                    ->Propose(EncodeCommandEntry(command), /*priority=*/{})
                    .ok());
    simulator().RunFor(100ms);
    leader.Kill();
    cluster().StartNode(leader_index);
    simulator().RunFor(3s);
    pb::ControlRequest request;
    request.mutable_garbage()->set_shard(published_shard_);
    const Result<pb::ControlReply> reply = cluster().Control(request);
    ASSERT_TRUE(reply.ok()) << reply.status().ToString();
    ASSERT_EQ(reply->garbage().replies(0).header().location_count(), 0);
  }
};

TEST_F(RecoveryAfterUpgradeTest, SurvivorFromBeforeTheUpgradeNeedsTheFlag) {
  CreateWithLocations("/lost/file");
  StopSurvivor();
  PublishAndDelete("/lost/file");
  ASSERT_NO_FATAL_FAILURE(CollectInEarlierFormat());
  LoseMajority();
  EXPECT_THAT(recovery_.RecoverAll().message(), HasSubstr("--accept-freed-data"));
  EXPECT_EQ(Lookup("/lost/file"), ErrorCode::kUnavailable);
  ASSERT_TRUE(recovery_.RecoverAll(/*allows_empty=*/false, /*accepts_freed_data=*/true).ok());
  EXPECT_TRUE(recovery_.report().may_lack_freed_locations);
}

TEST_F(RecoveryAfterUpgradeTest, SurvivorWithAWriteAfterTheUpgradeNeedsNoFlag) {
  CreateWithLocations("/lost/file");
  PublishAndDelete("/lost/file");
  ASSERT_NO_FATAL_FAILURE(CollectInEarlierFormat());
  simulator().RunFor(5s);
  CreateWithLocations("/lost/intact");
  StopSurvivor();
  CreateWithLocations("/lost/freed");
  PublishAndDelete("/lost/freed");
  ASSERT_EQ(CollectGarbage(), 1);
  LoseMajorityAndRecover();
  EXPECT_THAT(Walk("/lost"), ElementsAre("/lost/intact"));
}

TEST_F(RecoveryAfterUpgradeTest, FileThatWasFreedAfterTheUpgradeGoesToLostAndFound) {
  CreateWithLocations("/lost/file");
  PublishAndDelete("/lost/file");
  ASSERT_NO_FATAL_FAILURE(CollectInEarlierFormat());
  simulator().RunFor(5s);
  CreateWithLocations("/lost/freed");
  CreateWithLocations("/lost/intact");
  StopSurvivor();
  PublishAndDelete("/lost/freed");
  ASSERT_EQ(CollectGarbage(), 1);
  ExpectRefusalAndAcceptFreedData();
  EXPECT_THAT(Walk("/lost"), ElementsAre("/lost/intact"));
  EXPECT_EQ(Lookup(GetLostAndFoundPath() + "/lost/freed"), ErrorCode::kOk);
  EXPECT_FALSE(recovery_.report().may_lack_freed_locations);
}

class RecoveryWithoutGarbageSettingsTest : public RecoveryFreedFilesTest {
 protected:
  RecoveryWithoutGarbageSettingsTest() : RecoveryFreedFilesTest(/*enables_queue=*/false) {}

  // The survivor's disk then equals that of a cluster whose queue was never on.
  void FreeFileAndLoseAllOtherNodes() {
    CreateWithLocations("/lost/file");
    for (size_t index = 0; index < cluster().GetNodeCount(); ++index) {
      if (index != survivor_index_) lost_indexes_.insert(index);
    }
    StopSurvivor();
    EnableQueue(/*version=*/1, /*delay_s=*/0);
    PublishAndDelete("/lost/file");
    ASSERT_EQ(CollectGarbage(), 1);
    LoseMajority();
  }

  void ExpectRefusalWithoutAcceptFreedData() {
    EXPECT_THAT(recovery_.RecoverAll(/*allows_empty=*/true).message(),
                HasSubstr("--accept-freed-data"));
    EXPECT_EQ(Lookup("/lost/file"), ErrorCode::kUnavailable);
    EXPECT_TRUE(recovery_.RecoverAll(/*allows_empty=*/true, /*accepts_freed_data=*/true).ok());
    EXPECT_TRUE(recovery_.report().may_lack_garbage_settings);
  }
};

TEST_F(RecoveryWithoutGarbageSettingsTest, ShardStaysOfflineIfAnotherStartsEmpty) {
  FreeFileAndLoseAllOtherNodes();
  ExpectRefusalWithoutAcceptFreedData();
}

// The new shard is online and has no settings, which does not show that the queue was never on.
TEST_F(RecoveryWithoutGarbageSettingsTest, ShardStaysOfflineIfAnotherIsAddedDuringTheRecovery) {
  FreeFileAndLoseAllOtherNodes();
  ASSERT_TRUE(recovery::ReformGroups(recovery_, recovery_.ListLeaderlessGroups(),
                                     /*allows_empty=*/true, /*accepts_freed_data=*/false)
                  .ok());
  constexpr ShardId kNewShard = kShardCount + 1;
  for (ShardId count = 0; count < kNewShard; ++count) cluster().AddNode();
  const auto has_leader = [&] { return cluster().FindLeaderIndex(kNewShard).has_value(); };
  ASSERT_TRUE(simulator().RunUntil(has_leader, 60s));
  ExpectRefusalWithoutAcceptFreedData();
}

}  // namespace
}  // namespace ridgeway::simulation
