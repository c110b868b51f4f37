#include <fmt/format.h>
#include <gmock/gmock.h>

#include "client/control.h"
#include "node/rpc/peer_envelope.h"
#include "raft/incarnation.h"
#include "recovery/reformation.h"
#include "simulation/scenarios/lost_majority_scenario.h"

namespace ridgeway::simulation {
namespace {

using recovery::Finding;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

class LostMajorityTest : public testing::Test, public LostMajorityScenario {
 protected:
  // The survivor logs the commit of a migration that its successor will abort.
  void StopLeaderWithUncommittedHandover() {
    lost_indexes_ = GetReplicaIndexes(lost_);
    survivor_index_ = lost_indexes_.extract(GetLeaderIndex(lost_)).value();
    pb::ControlRequest request;
    request.mutable_relay()->set_shard(lost_);
    pb::MigrateRequest& migrate = *request.mutable_relay()->mutable_request()->mutable_migrate();
    migrate.set_directory_id(
        FindLeaderState(lost_)->name_space.partitions().FindBelow("/")[0]->directory_id);
    migrate.set_last_hash(kMaxNameHash);
    migrate.set_destination(other_);
    StartOnLoop([&](AsyncClient& client, const auto&) {
      SendControlRequest(client, request, 100ms, [](const auto&) {});
    });
    WaitForState(other_, [](const ShardState& state) {
      return !state.intents.imports().empty() &&
             state.intents.imports()[0]->staged().has_prepared();
    });
    const Address survivor = cluster().GetMachine(survivor_index_).GetAddress();
    simulator().GetNetwork().SetFilter([this, survivor](const Message& message) {
      std::string_view body = message.bytes;
      const std::optional<PeerEnvelope> envelope = ConsumeEnvelope(body);
      return message.source != survivor || !envelope || envelope->channel != PeerChannel::kRaft ||
             FindGroup(survivor_index_, lost_)->GetUnappliedBytes() == 0;
    });
    simulator().RunFor(50ms);
    cluster().GetMachine(survivor_index_).LosePower();
  }
};

TEST_F(LostMajorityTest, TreeWhoseRestoreWasLostStaysInTheTrashForAnotherDay) {
  const auto advance_clocks = [&](Duration offset) {
    for (size_t index = 0; index < kShardCount; ++index) {
      cluster().GetMachine(index).JumpWallClock(offset);
    }
    simulator().RunFor(6min);  // The watermark is five minutes behind.
  };
  Mkdir("/lost/tree");
  ASSERT_EQ(Wait(StartTrashTree("/lost/tree")), ErrorCode::kOk);
  StopSurvivor();
  ASSERT_EQ(Wait(StartRestore(ListTrash().at(0).id)), ErrorCode::kOk);
  LoseMajority();
  advance_clocks(25h);
  Recover();
  simulator().RunFor(1min);
  advance_clocks(23h);
  EXPECT_EQ(ListTrash().size(), 1);
  advance_clocks(1h);
  EXPECT_THAT(ListTrash(), IsEmpty());
}

TEST_F(LostMajorityTest, CurrentSurvivorLosesNothingAndIsReplicatedAgain) {
  CreateFiles("/lost", 100);
  const std::multiset<std::string> paths = Walk("/");
  LoseMajorityAndRecover();
  EXPECT_EQ(Walk("/"), paths);
  EXPECT_THAT(recovery_.report().findings, IsEmpty());
  EXPECT_THAT(recovery_.report().shards.at(lost_).prefixes, ElementsAre("/lost"));
  ASSERT_TRUE(cluster().WaitUntilSettled());
  EXPECT_EQ(GetReplicaIndexes(lost_).size(), 3);
}

TEST_F(LostMajorityTest, WaitsForASurvivorThatIsLoadingItsState) {
  CreateFiles("/lost", 100);
  const std::multiset<std::string> paths = Walk("/");
  WaitUntilQuiescent();
  LoseMajority();
  const std::set<GroupId> groups = recovery_.ListLeaderlessGroups();
  cluster().GetMachine(survivor_index_).Kill();
  DiskConditions& conditions = cluster().GetMachine(survivor_index_).GetDisk().GetConditions();
  conditions.min_latency = conditions.max_latency = 15s;
  simulator().Schedule(10s, [&] { conditions = {}; });
  cluster().StartNode(survivor_index_);
  simulator().RunFor(1s);
  const Status status = recovery::ReformGroups(recovery_, groups, false).status();
  ASSERT_TRUE(status.ok()) << status.ToString();
  Recover();
  EXPECT_EQ(Walk("/"), paths);
}

TEST_F(LostMajorityTest, IsRefusedWhileALostNodeAnswers) {
  cluster().GetMachine(*lost_indexes_.begin()).LosePower();
  const Address survivor = cluster().GetMachine(survivor_index_).GetAddress();
  const Address second_replica = cluster().GetMachine(*lost_indexes_.rbegin()).GetAddress();
  simulator().GetNetwork().Partition({&survivor, 1}, {&second_replica, 1});
  simulator().RunFor(1s);
  EXPECT_THAT(recovery_.RecoverAll().message(), HasSubstr("has not lost its majority"));
  simulator().GetNetwork().Heal();
  cluster().StartNode(*lost_indexes_.begin());
  EXPECT_TRUE(cluster().WaitUntilSettled());
  EXPECT_THAT(cluster().GetFatalErrors(), IsEmpty());
}

// The survivor still has the partition, with a file that its new owner has deleted.
TEST_F(LostMajorityTest, SurvivorBehindOutgoingMigrationServesNothingOfIt) {
  Create("/lost/deleted");
  AsyncClient* client_with_old_route = ReplaceClient();
  StopSurvivor();
  EXPECT_EQ(Wait(StartMigrate("/lost", other_)), ErrorCode::kOk);
  EXPECT_EQ(Wait(StartDelete("/lost/deleted")), ErrorCode::kOk);
  Create("/lost/created");
  LoseMajority();
  ASSERT_TRUE(recovery::ReformGroups(recovery_, recovery_.ListLeaderlessGroups(), false).ok());
  const Result<ReceivedReply> reply = cluster().Send(
      survivor_index_, lost_, {.operation = Operation::kLookup, .path = "/lost/deleted"});
  EXPECT_EQ(reply->disposition, Disposition::kNotLeader);
  EXPECT_FALSE(cluster().GetStatus()->serving());

  Recover();
  UseClient(client_with_old_route);
  EXPECT_EQ(Lookup("/lost/deleted"), ErrorCode::kNotFound);
  EXPECT_THAT(Walk("/lost"), ElementsAre("/lost/created"));
}

TEST_F(LostMajorityTest, SubdirectoryThatStayedSurvivesTheMigrationOfItsParent) {
  Mkdir("/lost/stayed");
  Create("/lost/stayed/file");
  StopSurvivor();
  EXPECT_EQ(Wait(StartMigrate("/lost/stayed", lost_)), ErrorCode::kOk);
  EXPECT_EQ(Wait(StartMigrate("/lost", other_)), ErrorCode::kOk);
  Rename("/lost", "/renamed");
  LoseMajorityAndRecover();
  EXPECT_THAT(Walk("/renamed"), ElementsAre("/renamed/stayed", "/renamed/stayed/file"));
}

TEST_F(LostMajorityTest, FragmentThatStayedSurvivesASplit) {
  CreateFiles("/lost", 100);
  const std::multiset<std::string> paths = Walk("/");
  StopSurvivor();
  Split("/lost", 6);
  LoseMajorityAndRecover();
  EXPECT_EQ(Walk("/"), paths);
}

TEST_F(LostMajorityTest, DirectoryThatHadMovedInIsReportedAndWritable) {
  Create("/other/file");
  StopSurvivor();
  EXPECT_EQ(Wait(StartMigrate("/other", lost_)), ErrorCode::kOk);
  LoseMajorityAndRecover();
  EXPECT_THAT(recovery_.report().findings, ElementsAre(Pair(Finding::kEntriesLost, "/other")));
  Create("/other/new");
  EXPECT_THAT(Walk("/other"), ElementsAre("/other/new"));
}

TEST_F(LostMajorityTest, RenamedEntriesKeepOnlyTheirNewNames) {
  Create("/lost/file");
  Mkdir("/lost/directory");
  Create("/lost/directory/child");
  StopSurvivor();
  Rename("/lost/file", "/other/file");
  Rename("/lost/directory", "/other/directory");
  LoseMajorityAndRecover();
  EXPECT_THAT(Walk("/"), ElementsAre("/lost", "/other", "/other/directory",
                                     "/other/directory/child", "/other/file"));
  EXPECT_EQ(recovery_.report().duplicate_count, 3);
}

// The destination's intent is then the only copy of the file.
TEST_F(LostMajorityTest, CommittedRenameReachesItsDestination) {
  Create("/lost/file");
  StartRename("/lost/file", "/other/file");
  WaitForState(other_, [](const ShardState& state) { return state.intents.has_locks(); });
  BlockCallsTo(other_);
  WaitForState(lost_, [](const ShardState& state) { return !state.transactions.empty(); });
  LoseMajority();
  ASSERT_TRUE(FindLeaderState(other_)->intents.has_locks());
  UnblockCalls();
  Recover();
  EXPECT_THAT(Walk("/"), ElementsAre("/lost", "/other", "/other/file"));
}

// The survivor cannot tell this from an aborted rename whose source was then deleted.
TEST_F(LostMajorityTest, RenameWithoutARecordKeepsTheFileThatItReplaces) {
  Create("/lost/file");
  Create("/other/file");
  const EntryId replaced_id = GetId("/lost/file");
  const Future rename = StartRename("/other/file", "/lost/file", /*replace=*/true);
  WaitForState(lost_, [](const ShardState& state) { return state.intents.has_locks(); });
  simulator().GetNetwork().Isolate(cluster().GetMachine(survivor_index_).GetAddress());
  EXPECT_EQ(Wait(rename), ErrorCode::kOk);
  StopSurvivor();
  simulator().GetNetwork().Heal();
  LoseMajorityAndRecover();
  EXPECT_THAT(Walk("/lost"), ElementsAre("/lost/file", "/lost/file.recovered-1"));
  EXPECT_EQ(GetId("/lost/file.recovered-1"), replaced_id);
}

TEST(LostCoordinatorTest, RenameThatOnlyOneParticipantCommittedFollowsItsDestination) {
  for (const bool has_destination_committed : {false, true}) {
    LostMajorityScenario test;
    ShardId owner = test.other_ + 1;
    while (test.CountLostReplicas(owner) > 1) ++owner;
    test.MkdirOnShard("/lost/moved", owner);
    test.Create("/lost/moved/file");
    test.StopSurvivor();
    test.StartRename("/lost/moved", "/other/moved");
    for (const ShardId shard : {owner, test.other_}) {
      test.WaitForState(shard, [](const ShardState& state) { return state.intents.has_locks(); });
    }
    const ShardId blocked_shard = has_destination_committed ? owner : test.other_;
    test.BlockCallsTo(blocked_shard);
    test.WaitForState(has_destination_committed ? test.other_ : owner,
                      [](const ShardState& state) { return !state.intents.has_locks(); });
    test.LoseMajority();
    ASSERT_TRUE(test.FindLeaderState(blocked_shard)->intents.has_locks());
    test.UnblockCalls();
    test.Recover();
    const std::string path = has_destination_committed ? "/other/moved" : "/lost/moved";
    EXPECT_THAT(test.Walk("/"),
                testing::UnorderedElementsAre("/lost", "/other", path, path + "/file"));
  }
}

TEST_F(LostMajorityTest, PartitionOfAnotherShardKeepsItsPathBelowLostDirectories) {
  Create("/lost/name");
  MkdirOnShard("/lost/old", other_);
  Create("/lost/old/file");
  StopSurvivor();
  EXPECT_EQ(Wait(StartDelete("/lost/name")), ErrorCode::kOk);
  Mkdir("/lost/name/parent");
  Rename("/lost/old", "/lost/name/parent/new");
  LoseMajorityAndRecover();
  EXPECT_THAT(Walk("/lost"),
              ElementsAre("/lost/name", "/lost/name.recovered-1", "/lost/name/parent",
                          "/lost/name/parent/new", "/lost/name/parent/new/file"));
  EXPECT_THAT(recovery_.report().findings,
              ElementsAre(Pair(Finding::kReattached, "/lost/name/parent/new")));
}

TEST_F(LostMajorityTest, HintsLeadToPartitionThatMovedBetweenOtherShards) {
  MkdirOnShard("/lost/child", lost_ + 1);
  StopSurvivor();
  EXPECT_EQ(Wait(StartMigrate("/lost/child", other_)), ErrorCode::kOk);
  LoseMajorityAndRecover();
  Rename("/lost", "/renamed");
}

TEST_F(LostMajorityTest, PartitionWhoseNewPathIsLostGoesToLostAndFound) {
  MkdirOnShard("/other/moved", lost_);
  Create("/other/moved/file");
  StopSurvivor();
  Rename("/other/moved", "/lost/moved");
  const std::string path = fmt::format("/lost+found-{}", GetId("/lost/moved"));
  LoseMajorityAndRecover();
  EXPECT_THAT(recovery_.report().findings, ElementsAre(Pair(Finding::kLostAndFound, path)));
  Rename(path, "/lost/moved");
  EXPECT_EQ(Lookup("/lost/moved/file"), ErrorCode::kOk);
}

TEST_F(LostMajorityTest, TrashedPartitionOfAnotherShardStaysRestorable) {
  MkdirOnShard("/lost/tree/child", other_);
  Create("/lost/tree/child/file");
  StopSurvivor();
  EXPECT_EQ(Wait(StartTrashTree("/lost/tree")), ErrorCode::kOk);
  const std::string trash_id = ListTrash().at(0).id;
  LoseMajorityAndRecover();
  EXPECT_THAT(Walk("/lost"), ElementsAre("/lost/tree"));
  EXPECT_EQ(Wait(StartRmdir("/lost/tree")), ErrorCode::kOk);
  EXPECT_EQ(Wait(StartRestore(trash_id)), ErrorCode::kOk);
  EXPECT_EQ(Lookup("/lost/tree/child/file"), ErrorCode::kOk);
}

TEST_F(LostMajorityTest, IdsOfLostEntriesAreNotIssuedAgain) {
  StopSurvivor();
  Create("/lost/first");
  const EntryId lost_id = GetId("/lost/first");
  LoseMajorityAndRecover();
  Create("/lost/second");
  EXPECT_GT(GetId("/lost/second"), lost_id);
}

// The delete has run once, and other clients may have seen that. The survivor has no record of it.
TEST_F(LostMajorityTest, RetryOfALostWriteHasAnUnknownOutcome) {
  ReplaceClient(/*timeout=*/120s);
  Create("/lost/file");
  StopSurvivor();
  simulator().GetNetwork().SetFilter([this](const Message& message) {
    return message.kind != MessageKind::kClientReply || message.destination != client_address();
  });
  const Future deletion = StartDelete("/lost/file");
  WaitForState(lost_,
               [](const ShardState& state) { return state.name_space.tree().entry_count() == 0; });
  LoseMajority();
  UnblockCalls();
  Recover();
  EXPECT_EQ(Wait(deletion), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(Lookup("/lost/file"), ErrorCode::kOk);
}

// Together they are a majority of the old incarnation, and they cannot reach its survivor.
TEST_F(LostMajorityTest, ReturningNodesServeNothingAndJoinUnderNewIds) {
  Create("/lost/file");
  LoseMajorityAndRecover();
  EXPECT_EQ(Wait(StartDelete("/lost/file")), ErrorCode::kOk);
  const Address survivor = cluster().GetMachine(survivor_index_).GetAddress();
  for (const size_t index : lost_indexes_) {
    simulator().GetNetwork().Partition({&survivor, 1},
                                       {&cluster().GetMachine(index).GetAddress(), 1});
    cluster().StartNode(index);
  }
  const auto is_leading = [&](size_t index) {
    return FindGroup(index, lost_) != nullptr && FindGroup(index, lost_)->IsLeader();
  };
  ASSERT_FALSE(
      simulator().RunUntil([&] { return std::ranges::any_of(lost_indexes_, is_leading); }, 5s));
  ASSERT_EQ(cluster().GetFatalErrors().size(), 2);

  simulator().GetNetwork().Heal();
  for (const size_t index : lost_indexes_) cluster().StartNode(index);
  ASSERT_TRUE(cluster().WaitUntilSettled());
  for (const size_t index : lost_indexes_)
    EXPECT_GT(cluster().FindMember(index)->id(), kShardCount);
  EXPECT_EQ(Lookup("/lost/file"), ErrorCode::kNotFound);
}

// A replica that no membership named may be ahead of the survivor, and is not revoked.
TEST_F(LostMajorityTest, ReplicaOfTheEarlierIncarnationIsRebuilt) {
  StopSurvivor();
  for (int index = 0; index < 50; ++index) Create(fmt::format("/lost/{}", index));
  LoseMajority();
  pb::ControlRequest request;
  request.mutable_reform_group()->set_group(lost_);
  request.mutable_reform_group()->set_node(cluster().FindMember(survivor_index_)->id());
  request.mutable_reform_group()->set_incarnation(1);
  ASSERT_TRUE(cluster().ControlAt(survivor_index_, request).ok());
  simulator().RunFor(100ms);
  const size_t returning_index = *lost_indexes_.begin();
  cluster().StartNode(returning_index);
  simulator().RunFor(2s);
  Recover();
  simulator().RunFor(1s);
  const Replica* replica = cluster().FindMember(returning_index)->replicas().FindReplica(lost_);
  ASSERT_NE(replica, nullptr);
  EXPECT_EQ(replica->state().recovery.incarnation(), 1);
  EXPECT_EQ(replica->state().name_space.tree().entry_count(), 0);
}

TEST_F(LostMajorityTest, ControllerAdoptsTheNewestMapOfAnyNode) {
  lost_indexes_ = GetReplicaIndexes(kControllerGroup);
  survivor_index_ = lost_indexes_.extract(*lost_indexes_.rbegin()).value();
  StopSurvivor();
  pb::ControlRequest request;
  request.mutable_revoke_credential()->set_serial(77);
  EXPECT_EQ(Wait(StartControl(request)), ErrorCode::kOk);
  simulator().RunFor(2s);
  LoseMajorityAndRecover();
  ASSERT_TRUE(cluster().WaitUntilSettled());
  request.mutable_get_security_state();
  EXPECT_THAT(cluster().Control(request)->security_state().revoked_serials(), ElementsAre(77));
  cluster().AddNode();
  EXPECT_TRUE(cluster().WaitUntilSettled());
}

TEST_F(LostMajorityTest, ShardWithoutASurvivorStartsEmptyOnlyOnRequest) {
  MkdirOnShard("/lost/child", other_);
  Create("/lost/child/file");
  Create("/lost/file");
  LoseMajorityAndRecover();
  ASSERT_TRUE(cluster().WaitUntilSettled());
  for (int count = 0; count < 4; ++count) cluster().AddNode();
  ASSERT_TRUE(cluster().WaitUntilSettled());
  simulator().RunFor(10s);
  lost_indexes_ = GetReplicaIndexes(lost_);
  ASSERT_LT(CountLostReplicas(other_), 3);
  for (const size_t index : lost_indexes_) cluster().GetMachine(index).LosePower();
  simulator().RunFor(1s);
  EXPECT_THAT(recovery_.RecoverAll().message(), HasSubstr("--allow-empty"));
  EXPECT_TRUE(recovery_.RecoverAll(/*allows_empty=*/true).ok());
  EXPECT_THAT(Walk("/lost"), ElementsAre("/lost/child", "/lost/child/file"));
  EXPECT_EQ(raft::GetIncarnation(FindGroup(GetLeaderIndex(lost_), lost_)->GetTerm()), 2);
}

// The delay of the garbage queue and the expiry of the trash count in issue time.
TEST(LostMajorityClockTest, SnapshotOfARecoveredShardDoesNotAdvanceTheIssueTime) {
  LostMajorityScenario test(/*snapshot_log_bytes=*/1);
  const auto get_issue_time_offset = [&] {
    pb::ControlRequest request;
    request.mutable_route_query();
    const int64_t issue_time_us = test.cluster().Control(request)->routes().issue_time_us();
    return ToSeconds(issue_time_us * 1us - test.simulator().Now().time_since_epoch());
  };
  const double initial_offset_s = get_issue_time_offset();
  test.LoseMajorityAndRecover();
  test.CreateFiles("/lost", 1000);
  test.simulator().RunFor(5s);
  test.cluster().GetMachine(test.survivor_index_).Kill();
  test.cluster().StartNode(test.survivor_index_);
  test.simulator().RunFor(5s);
  EXPECT_NEAR(get_issue_time_offset(), initial_offset_s, 1);
}

TEST(LostMajorityOfFiveTest, ContinuesFromTheMostAdvancedSurvivor) {
  Scenario test(/*seed=*/1, nullptr, /*replica_count=*/5);
  std::vector<size_t> indexes;
  VisitReplicas(test.cluster(), [&](size_t index, raft::Group&, const Replica& replica) {
    if (replica.state().shard() == kFirstShard) indexes.push_back(index);
  });
  test.cluster().GetMachine(indexes[0]).Kill();
  test.Create("/file");
  test.simulator().RunFor(100ms);
  for (const size_t index : std::span(indexes).subspan(2)) test.cluster().GetMachine(index).Kill();
  test.cluster().StartNode(indexes[0]);
  test.simulator().RunFor(1s);
  EXPECT_TRUE(SimulatedRecovery(test.simulator(), test.cluster()).RecoverAll().ok());
  EXPECT_EQ(test.Lookup("/file"), ErrorCode::kOk);
}

TEST_F(LostMajorityTest, DeposedLeaderKeepsThePartitionOfAnUncommittedHandover) {
  CreateFiles("/lost", 10);
  const std::multiset<std::string> paths = Walk("/");
  StopLeaderWithUncommittedHandover();
  BlockCallsTo(kControllerGroup);  // No map then shows that the commit was overwritten.
  simulator().RunFor(1s);
  WaitForState(other_, [](const ShardState& state) { return state.intents.imports().empty(); });
  LoseMajority();
  UnblockCalls();
  Recover();
  EXPECT_THAT(recovery_.report().findings, ElementsAre(Pair(Finding::kIncomplete, "/lost")));
  EXPECT_EQ(Walk("/"), paths);
}

TEST_F(LostMajorityTest, DeposedLeaderKeepsThePartitionIfAMapShowsALaterTerm) {
  CreateFiles("/lost", 10);
  const std::multiset<std::string> paths = Walk("/");
  StopLeaderWithUncommittedHandover();
  UnblockCalls();
  simulator().RunFor(1s);
  LoseMajorityAndRecover();
  EXPECT_THAT(recovery_.report().findings, IsEmpty());
  EXPECT_EQ(Walk("/"), paths);
}

struct TransactionCase {
  std::string name;
  std::string source;
  std::string destination;  // Empty for a migration to the shard that does not own `source`.
  // The first step from which the survivor has the file. Before it, a move into `lost_` may lose
  // it.
  int first_safe_step = 0;
};

void PrintTo(const TransactionCase& test_case, std::ostream* output) { *output << test_case.name; }

class LostTransactionTest : public testing::TestWithParam<TransactionCase> {
 protected:
  static void RunSteps(LostMajorityScenario& test, size_t leader_index, int step_count) {
    const raft::Group& group = *test.FindGroup(leader_index, test.lost_);
    const LogIndex last_index = group.GetAppliedIndex() + step_count;
    test.simulator().RunUntil([&] { return group.GetAppliedIndex() >= last_index; }, 2s);
  }

  static void LoseAtStep(int survivor_step, int lost_step_count) {
    SCOPED_TRACE(
        fmt::format("survivor at step {}, {} steps behind", survivor_step, lost_step_count));
    const TransactionCase& test_case = GetParam();
    LostMajorityScenario test;
    test.Create("/lost/a");
    test.Create("/other/b");
    test.MkdirOnShard("/lost/delegated", test.other_);
    test.Create("/lost/delegated/c");
    test.WaitUntilQuiescent();
    const size_t leader_index = test.GetLeaderIndex(test.lost_);
    // Each step then needs the survivor's acknowledgement.
    const Address leader = test.cluster().GetMachine(leader_index).GetAddress();
    for (const size_t index : test.lost_indexes_) {
      test.simulator().GetNetwork().BlockOneWay(leader,
                                                test.cluster().GetMachine(index).GetAddress());
    }
    test.simulator().RunFor(1s);
    const Future operation =
        test_case.destination.empty()
            ? test.StartMigrate(test_case.source,
                                test_case.source == "/lost" ? test.other_ : test.lost_)
            : test.StartRename(test_case.source, test_case.destination);
    RunSteps(test, leader_index, survivor_step);
    test.cluster().GetMachine(test.survivor_index_).Kill();
    test.simulator().GetNetwork().Heal();
    RunSteps(test, leader_index, lost_step_count);
    test.LoseMajority();
    test.Recover();
    test.Wait(operation);

    std::string file_names;
    for (const std::string& path : test.Walk("/")) {
      if (path[path.size() - 2] == '/') file_names += path.back();
    }
    std::ranges::sort(file_names);
    if (survivor_step >= test_case.first_safe_step) {
      EXPECT_EQ(file_names, "abc");
    } else {
      EXPECT_THAT(file_names, testing::AnyOf("abc", test_case.destination.empty() ? "ab" : "ac"));
    }
  }
};

TEST_P(LostTransactionTest, EachFileHasOneNameWhereverTheSurvivorStopped) {
  for (int survivor_step = 0; survivor_step <= 4; ++survivor_step) {
    for (const int lost_step_count : {0, 1, 2, 100}) LoseAtStep(survivor_step, lost_step_count);
  }
}

INSTANTIATE_TEST_SUITE_P(Transactions, LostTransactionTest,
                         testing::Values(TransactionCase{"FileRenamedOut", "/lost/a", "/other/a"},
                                         TransactionCase{"FileRenamedIn", "/other/b", "/lost/b", 1},
                                         TransactionCase{"DirectoryRenamedOut", "/lost/delegated",
                                                         "/other/delegated"},
                                         TransactionCase{"ParentRenamed", "/lost", "/other/lost"},
                                         TransactionCase{"MigrationOut", "/lost", ""},
                                         TransactionCase{"MigrationIn", "/lost/delegated", "", 2}),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace ridgeway::simulation
