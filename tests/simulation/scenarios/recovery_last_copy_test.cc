#include <gmock/gmock.h>

#include "client/client_factory.h"
#include "node/rpc/peer_envelope.h"
#include "recovery/reformation.h"
#include "simulation/scenarios/lost_majority_scenario.h"

// What a recovery must keep, skip and report.
namespace ridgeway::simulation {
namespace {

using recovery::Finding;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::UnorderedElementsAre;

class RecoveryLastCopyTest : public testing::Test, public LostMajorityScenario {
 protected:
  // Returns the paths below the one directory that the recovery reports, relative to it.
  std::vector<std::string> WalkLostAndFound() {
    std::vector<std::string> paths;
    for (const auto& [finding, directory] : recovery_.report().findings) {
      EXPECT_EQ(finding, Finding::kLostAndFound);
      for (const std::string& path : Walk(directory))
        paths.push_back(path.substr(directory.size()));
    }
    return paths;
  }

  // Returns the file's new version.
  uint64_t UpdateFile(const std::string& path) {
    uint64_t version = 0;
    Wait(StartOnLoop([&](AsyncClient& client, const auto& done) {
      client.Update(path, {.size = 1}, [&version, done](const Result<Entry>& entry) {
        if (entry.ok()) version = entry->version;
        done(entry.code());
      });
    }));
    EXPECT_NE(version, 0) << path;
    return version;
  }

  void RunGarbageCommand(const pb::GarbageCommand& command) {
    pb::ControlRequest request;
    *request.mutable_garbage()->mutable_command() = command;
    EXPECT_EQ(Wait(StartControl(request)), ErrorCode::kOk);
  }

  // `is_delivered` filters the messages after the survivor has stopped.
  void FailDeleteThatSurvivorHasLogged(const std::function<bool(const Message&)>& is_delivered) {
    Create("/lost/file");
    WaitUntilQuiescent();
    lost_indexes_ = GetReplicaIndexes(lost_);
    survivor_index_ = lost_indexes_.extract(GetLeaderIndex(lost_)).value();
    Machine& survivor = cluster().GetMachine(survivor_index_);
    // The deposed leader logs the delete, and neither replicates it nor receives another request.
    simulator().GetNetwork().SetFilter([&](const Message& message) {
      return message.source != survivor.GetAddress() ||
             FindGroup(survivor_index_, lost_)->GetUnappliedBytes() == 0;
    });
    const Future deletion = StartDelete("/lost/file");
    simulator().RunFor(50ms);
    ASSERT_GT(FindGroup(survivor_index_, lost_)->GetUnappliedBytes(), 0);
    survivor.Kill();
    simulator().GetNetwork().SetFilter([&](const Message& message) {
      return message.source != client_address() && is_delivered(message);
    });
    Process& process = simulator().AddMachine().Start();
    AsyncClient& other_client = process.Adopt(CreateAsyncClient(
        process.GetLoop(), process.CreateClientTransport(), {cluster().GetAddresses()}, {}));
    bool is_renamed = false;
    other_client.Rename("/lost/file", "/lost/renamed", {},
                        [&](const auto& result) { is_renamed = result.ok(); });
    ASSERT_TRUE(simulator().RunUntil([&] { return is_renamed; }, 5s));
    simulator().GetNetwork().SetFilter(is_delivered);
    ASSERT_EQ(Wait(deletion), ErrorCode::kNotFound);
    simulator().RunFor(1s);
  }

  const pb::GarbageQueueHeader& GetQueueHeader() {
    return FindLeaderState(lost_)->name_space.store().garbage_queue().header();
  }
};

TEST_F(RecoveryLastCopyTest, EntriesRenamedOutOfAMigratedDirectoryGoToLostAndFound) {
  Mkdir("/lost/staging/dataset");
  for (const char* name : {"dataset/part", "file", "migrated"}) {
    Create(std::string("/lost/staging/") + name);
  }
  StopSurvivor();
  Rename("/lost/staging/dataset", "/lost/dataset");
  Rename("/lost/staging/file", "/lost/file");
  EXPECT_EQ(Wait(StartMigrate("/lost/staging", other_)), ErrorCode::kOk);
  LoseMajorityAndRecover();
  EXPECT_THAT(Walk("/lost"), ElementsAre("/lost/staging", "/lost/staging/migrated"));
  EXPECT_THAT(WalkLostAndFound(), ElementsAre("/lost", "/lost/staging", "/lost/staging/dataset",
                                              "/lost/staging/dataset/part", "/lost/staging/file"));
}

TEST_F(RecoveryLastCopyTest, EntriesRenamedOutOfARenamedDirectoryGoToLostAndFound) {
  Mkdir("/lost/parent/child");
  Create("/lost/parent/child/stayed");
  Create("/lost/parent/child/moved");
  StopSurvivor();
  Rename("/lost/parent/child/moved", "/other/moved");
  Rename("/lost/parent/child", "/lost/child");
  Rename("/lost/parent", "/other/parent");
  LoseMajorityAndRecover();
  EXPECT_THAT(WalkLostAndFound(), ElementsAre("/lost", "/lost/parent", "/lost/parent/child",
                                              "/lost/parent/child/stayed"));
}

TEST_F(RecoveryLastCopyTest, NewerOfTwoRecoveredCopiesStays) {
  const ShardId destination = lost_ + 1 == other_ ? lost_ + 2 : lost_ + 1;
  MkdirOnShard("/new", destination);
  Mkdir("/lost/directory");
  Create("/lost/directory/old");
  Create("/lost/file");
  Create("/lost/unchanged");
  StopSurvivor();
  for (const std::string name : {"directory", "file", "unchanged"}) {
    Rename("/lost/" + name, "/new/" + name);
  }
  UpdateFile("/new/file");
  Create("/new/directory/created");
  for (const size_t index : GetReplicaIndexes(destination)) {
    if (index != survivor_index_ && CountLostReplicas(destination) < 2) lost_indexes_.insert(index);
  }
  ASSERT_FALSE(GetReplicaIndexes(destination).contains(survivor_index_));
  LoseMajorityAndRecover();
  ASSERT_TRUE(recovery_.report().shards.contains(destination));
  EXPECT_THAT(Walk("/new"),
              UnorderedElementsAre("/new/directory", "/new/directory/old", "/new/directory/created",
                                   "/new/file", "/new/unchanged"));
  EXPECT_THAT(recovery_.report().findings, IsEmpty());
}

TEST_F(RecoveryLastCopyTest, VersionsOfLostUpdatesAreNotIssuedAgain) {
  Mkdir("/lost/large");
  CreateFiles("/lost/large", 10'000);
  Create("/lost/file");
  StopSurvivor();
  const uint64_t lost_version = UpdateFile("/lost/file");
  LoseMajorityAndRecover();
  std::set<uint64_t> counters;
  FindLeaderState(lost_)->name_space.tree().ScanAll([&](const EntryKey&, const StoredEntry& entry) {
    if (!entry.attributes.is_directory()) counters.insert(entry.attributes.version);
    return true;
  });
  EXPECT_EQ(counters.size(), 1);
  const uint64_t version = UpdateFile("/lost/file");
  EXPECT_GT(version, lost_version + 1);
  EXPECT_EQ(UpdateFile("/lost/file"), version + 1);
}

TEST_F(RecoveryLastCopyTest, VersionsOfLostDirectoryUpdatesAreNotIssuedAgain) {
  const auto update_directory = [&](const std::string& path) {
    uint64_t version = 0;
    const Future update = StartOnLoop([&](AsyncClient& client, const auto& done) {
      client.Update(path, {.mtime_ns = 1}, [&version, done](const Result<Entry>& entry) {
        if (entry.ok()) version = entry->version;
        done(entry.code());
      });
    });
    EXPECT_EQ(Wait(update), ErrorCode::kOk) << path;
    return version;
  };
  Mkdir("/lost/plain");
  MkdirOnShard("/lost/remote", other_);
  Mkdir("/lost/local");
  EXPECT_EQ(Wait(StartMigrate("/lost/local", other_)), ErrorCode::kOk);
  EXPECT_EQ(Wait(StartMigrate("/lost/local", lost_)), ErrorCode::kOk);
  StopSurvivor();
  std::map<std::string, uint64_t> lost_versions;
  for (const char* path : {"/lost/plain", "/lost/remote", "/lost/local"})
    lost_versions[path] = update_directory(path);
  LoseMajorityAndRecover();
  for (const auto& [path, version] : lost_versions)
    EXPECT_GT(update_directory(path), version) << path;
}

TEST_F(RecoveryLastCopyTest, GarbageQueueGetsTheSettingsAndSkipsLostSequences) {
  Wait(StartCreate("/lost/file", /*location_count=*/3));
  StopSurvivor();
  pb::GarbageCommand command;
  command.mutable_configure()->set_version(1);
  command.mutable_configure()->set_enabled(true);
  command.mutable_configure()->set_delay_s(86400);
  RunGarbageCommand(command);
  command.set_suspend("restore");
  RunGarbageCommand(command);
  EXPECT_EQ(Wait(StartDelete("/lost/file")), ErrorCode::kOk);
  LoseMajorityAndRecover();
  EXPECT_TRUE(GetQueueHeader().settings().enabled());
  EXPECT_EQ(GetQueueHeader().settings().delay_s(), 86400);
  EXPECT_THAT(GetQueueHeader().suspensions(), testing::Contains("restore"));
  EXPECT_GE(GetQueueHeader().next_sequence(), 3);
}

TEST_F(RecoveryLastCopyTest, LaterRunReportsTheFindingsOfAnEarlierOne) {
  StopSurvivor();
  EXPECT_EQ(Wait(StartMigrate("/other", lost_)), ErrorCode::kOk);
  LoseMajorityAndRecover();
  SimulatedRecovery second_run(simulator(), cluster());
  ASSERT_TRUE(second_run.RecoverAll().ok());
  EXPECT_THAT(second_run.report().findings, ElementsAre(Pair(Finding::kEntriesLost, "/other")));
  EXPECT_TRUE(second_run.report().shards.contains(lost_));
}

TEST_F(RecoveryLastCopyTest, TimeOfLossIgnoresTheUncommittedWritesOfADeposedLeader) {
  Create("/lost/committed");
  const int64_t committed_time_us = FindLeaderState(lost_)->retries.FindNewestIssueTimeUs();
  simulator().RunFor(5s);
  EXPECT_EQ(Lookup("/lost/committed"), ErrorCode::kOk);
  lost_indexes_ = GetReplicaIndexes(lost_);
  survivor_index_ = lost_indexes_.extract(GetLeaderIndex(lost_)).value();
  StartCreate("/lost/uncommitted");
  ASSERT_TRUE(simulator().RunUntil(
      [&] { return FindGroup(survivor_index_, lost_)->GetUnappliedBytes() > 0; }, 1s));
  LoseMajority();
  Recover();
  ASSERT_EQ(Lookup("/lost/uncommitted"), ErrorCode::kOk);
  EXPECT_NEAR(recovery_.report().shards.at(lost_).last_write_time_us, committed_time_us, 100'000);
}

TEST_F(RecoveryLastCopyTest, WriteThatALaterLeaderHasRefusedIsNotApplied) {
  FailDeleteThatSurvivorHasLogged([](const Message&) { return true; });
  LoseMajorityAndRecover();
  EXPECT_EQ(Lookup("/lost/file"), ErrorCode::kOk);
}

TEST_F(RecoveryLastCopyTest, RefusedWriteIsNotAppliedAfterManyFurtherTerms) {
  FailDeleteThatSurvivorHasLogged([](const Message&) { return true; });
  for (int count = 0; count < 5; ++count) {
    const size_t leader_index = GetLeaderIndex(lost_);
    cluster().GetMachine(leader_index).Kill();
    cluster().StartNode(leader_index);
    simulator().RunFor(2500ms);
  }
  LoseMajorityAndRecover();
  EXPECT_EQ(Lookup("/lost/file"), ErrorCode::kOk);
}

// Without the next term in any map, the survivor must take the write as committed.
TEST_F(RecoveryLastCopyTest, RefusedWriteIsReportedWithoutTheController) {
  FailDeleteThatSurvivorHasLogged([](const Message& message) {
    if (message.kind != MessageKind::kUrgentPeer && message.kind != MessageKind::kBulkPeer) {
      return true;
    }
    std::string_view body = message.bytes;
    const std::optional<PeerEnvelope> envelope = ConsumeEnvelope(body);
    return !envelope || envelope->channel == PeerChannel::kRaft;
  });
  LoseMajority();
  UnblockCalls();
  simulator().RunFor(2s);
  Recover();
  EXPECT_EQ(Lookup("/lost/file"), ErrorCode::kNotFound);
  EXPECT_THAT(recovery_.report().findings,
              ElementsAre(Pair(Finding::kUncertainWrite, "/lost/file")));
}

TEST_F(RecoveryLastCopyTest, FormerVoterIsRefusedWhileGarbageIsCollected) {
  pb::GarbageCommand command;
  command.mutable_configure()->set_version(1);
  command.mutable_configure()->set_enabled(true);
  RunGarbageCommand(command);
  Create("/lost/file");
  StopSurvivor();
  simulator().RunFor(40s);
  lost_indexes_ = GetReplicaIndexes(lost_);
  LoseMajority();
  EXPECT_THAT(recovery_.RecoverAll(/*allows_empty=*/true).message(),
              testing::HasSubstr("--accept-freed-data"));
  ASSERT_TRUE(recovery::ReformGroups(recovery_, recovery_.ListLeaderlessGroups(),
                                     /*allows_empty=*/true, /*accepts_freed_data=*/true)
                  .ok());
  Recover();
  EXPECT_TRUE(recovery_.report().shards.at(lost_).is_former_voter);
  EXPECT_EQ(Lookup("/lost/file"), ErrorCode::kOk);
}

}  // namespace
}  // namespace ridgeway::simulation
