// The trash keeps a removed tree where it is, until it is restored or one of its limits purges it.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "controller/controller_state.h"
#include "shard/trash/trash_index.h"
#include "simulation/scenarios/trash_fixture.h"

namespace ridgeway::simulation {
namespace {

using enum ErrorCode;
using testing::ElementsAre;

TEST_F(TrashTest, FragmentsLeaveTheRoutesWithoutACopy) {
  test_.Mkdir("/runs/step");
  test_.Split("/runs/step", 6);
  test_.CreateFiles("/runs/step", 600);
  const std::multiset<std::string> paths = test_.Walk("/");
  const auto count_migrations = [](const Replica& replica) {
    return replica.state().counters.migrations();
  };
  const uint64_t migration_count = SumOverLeaders(count_migrations);
  const RouteTable& routes = test_.cluster().FindMember(0)->map_copy().route_table();

  TrashTree("/runs/step");
  test_.simulator().RunFor(5s);
  EXPECT_THAT(test_.Walk("/"), ElementsAre("/runs"));
  EXPECT_EQ(routes.GetRouteCount(), 1);
  EXPECT_EQ(
      SumOverLeaders([](const Replica& replica) { return replica.GetSummary().entry_count(); }), 1);
  const TrashedTree tree = test_.ListTrash().at(0);
  EXPECT_EQ(test_.Walk(tree.trash_path).size(), 600);

  EXPECT_EQ(test_.Wait(test_.StartRestore(tree.id)), kOk);
  test_.simulator().RunFor(5s);
  EXPECT_EQ(test_.Walk("/"), paths);
  EXPECT_EQ(routes.GetRouteCount(), 7);
  EXPECT_EQ(SumOverLeaders(count_migrations), migration_count);
  EXPECT_EQ(CountStoredEntries(), paths.size());
}

TEST_F(TrashTest, RemovalTakesNoMoreLogEntriesThanAPermanentOne) {
  const auto sum_applied_indexes = [&] {
    test_.WaitUntilQuiescent();
    LogIndex sum = 0;
    VisitReplicas(test_.cluster(), [&](size_t, raft::Group& group, const Replica&) {
      if (group.IsLeader()) sum += group.GetAppliedIndex();
    });
    return sum;
  };
  for (const std::string path : {"/permanent", "/trashed"}) {
    test_.Mkdir(path);
    test_.Split(path, 6);
  }
  const LogIndex initial_sum = sum_applied_indexes();
  ASSERT_EQ(test_.Wait(test_.StartRemoveTree("/permanent")), kOk);
  const LogIndex middle_sum = sum_applied_indexes();
  TrashTree("/trashed");
  EXPECT_LE(sum_applied_indexes() - middle_sum, middle_sum - initial_sum);
}

TEST_F(TrashTest, EitherThePurgeOrTheRestoreWinsOnAllShards) {
  std::set<ErrorCode> restore_results;
  for (int round = -4; round <= 4; ++round) {
    test_.Mkdir("/tree");
    test_.Split("/tree", 6);
    test_.CreateFiles("/tree", 30);
    TrashTree("/tree");
    const std::string id = test_.ListTrash().at(0).id;
    Future restore = round < 0 ? test_.StartRestore(id) : nullptr;
    Future purge = round < 0 ? nullptr : test_.StartPurge(id);
    test_.simulator().RunFor(std::abs(round) * 500us);
    if (restore == nullptr) restore = test_.StartRestore(id);
    if (purge == nullptr) purge = test_.StartPurge(id);

    const bool is_restored = test_.Wait(restore) == kOk;
    restore_results.insert(test_.Wait(restore));
    EXPECT_EQ(test_.Wait(purge), is_restored ? kNotFound : kOk);
    test_.WaitUntilQuiescent();
    EXPECT_EQ(test_.Walk("/").size(), is_restored ? 31 : 0);
    EXPECT_EQ(CountStoredEntries(), is_restored ? 31 : 0);
    test_.Wait(test_.StartRemoveTree("/tree"));
  }
  EXPECT_THAT(restore_results, ElementsAre(kOk, kNotFound));
}

TEST_F(TrashTest, AutomaticPurgeSkipsATreeThatIsBeingRestored) {
  test_.MkdirOnShard("/destination", 2);
  test_.Mkdir("/tree");
  test_.Create("/tree/file");
  TrashTree("/tree");
  const std::string id = test_.ListTrash().at(0).id;
  test_.BlockCalls(
      [](ShardId shard, const auto& command) { return shard == 2 && command.has_prepare(); });
  const Future restore = test_.StartRestore(id, {"/destination/tree"});
  test_.WaitForState(kFirstShard,
                     [](const ShardState& state) { return state.intents.has_locks(); });

  // As if the leader had proposed it just before it applied the restore's lock.
  pb::ShardRequest request;
  request.mutable_command()->set_purge_trash_number(ParseTrashId(id).value().number);
  bool is_applied = false;
  ClusterMember& node = *test_.cluster().FindMember(test_.GetLeaderIndex(kFirstShard));
  node.replicas().members().at(kFirstShard)->context->loop.StartTimer({}, [&] {
    node.replicas()
        .FindReplica(kFirstShard)
        ->HandleCall(request.SerializeAsString(),
                     [&](const auto& /*reply*/) { is_applied = true; });
  });
  ASSERT_TRUE(test_.simulator().RunUntil([&] { return is_applied; }, 100ms));
  test_.UnblockCalls();
  EXPECT_EQ(test_.Wait(restore), kOk);
  EXPECT_EQ(test_.Lookup("/destination/tree/file"), kOk);
}

TEST_F(TrashTest, TreeExpiresAfter24HoursOnMostClocks) {
  test_.Mkdir("/old");
  test_.Split("/old", 6);
  test_.CreateFiles("/old", 30);
  TrashTree("/old");
  JumpClocks(0, 1, 1000h);
  EXPECT_THAT(ListTrashedPaths(), ElementsAre("/old"));

  JumpClocks(1, 6, 23h);
  test_.Mkdir("/new");
  TrashTree("/new");
  EXPECT_THAT(ListTrashedPaths(), ElementsAre("/old", "/new"));

  test_.simulator().RunFor(6min);  // The shard forgets its last client.
  JumpClocks(1, 6, 1h);
  EXPECT_THAT(ListTrashedPaths(), ElementsAre("/new"));
  EXPECT_EQ(CountStoredEntries(), 3);
  EXPECT_EQ(ListEvents("tree_purged").at(0).reason(), "it was in the trash for 24 hours");
}

TEST_F(TrashTest, NewReplicaAsLeaderDoesNotDelayTheExpiry) {
  test_.Mkdir("/old");
  TrashTree("/old");
  std::set<size_t> former_indexes;
  size_t follower_index = 0;
  VisitReplicas(test_.cluster(), [&](size_t index, raft::Group& group, const Replica& replica) {
    if (replica.state().shard() != kFirstShard) return;
    former_indexes.insert(index);
    if (!group.IsLeader()) follower_index = index;
  });
  for (size_t index = 0; index < Scenario::kShardCount; ++index) {
    test_.cluster().GetMachine(index).JumpWallClock(25h);
  }
  const TimePoint end_time = test_.simulator().Now() + 400s;
  test_.simulator().RunFor(2min);
  test_.cluster().GetMachine(follower_index).Kill();
  test_.simulator().RunFor(90s);
  // The other replicas lose their samples, in case one of them leads again.
  for (const size_t index : former_indexes) {
    if (index == follower_index) continue;
    test_.cluster().GetMachine(index).Kill();
    test_.cluster().StartNode(index);
  }
  NodeId new_node = kNoNode;
  while (test_.simulator().Now() < end_time) {
    VisitReplicas(test_.cluster(), [&](size_t index, raft::Group& group, const Replica& replica) {
      if (replica.state().shard() != kFirstShard) return;
      if (!former_indexes.contains(index)) {
        new_node =
            test_.cluster().FindMember(index)->replicas().members().at(kFirstShard)->context->id;
      } else if (group.IsLeader() && new_node != kNoNode) {
        group.TransferLeadership(new_node);
      }
    });
    test_.simulator().RunFor(20ms);
  }
  test_.cluster().StartNode(follower_index);
  ASSERT_NE(new_node, kNoNode);
  EXPECT_THAT(ListTrashedPaths(), testing::IsEmpty());
}

TEST_F(TrashTest, ListsThousandsOfTreesAndKeepsOtherEvents) {
  constexpr size_t kTreeCount = kMaxEventCount + 100;
  for (size_t index = 0; index < kTreeCount; ++index) {
    test_.Mkdir("/tree");
    TrashTree("/tree");
  }
  std::set<std::string> ids;
  for (const TrashedTree& tree : test_.ListTrash()) ids.insert(tree.id);
  EXPECT_EQ(ids.size(), kTreeCount);
  test_.simulator().RunFor(30s);
  EXPECT_GT(ListEvents("tree_removed").size(), kMaxEventCount / 2);
  EXPECT_EQ(ListEvents("balancer").size(), 1);
}

TEST_F(TrashTest, EventWaitsForTheController) {
  test_.Mkdir("/tree");
  test_.BlockCallsTo(kControllerGroup);
  TrashTree("/tree");
  test_.simulator().RunFor(15s);
  test_.UnblockCalls();
  test_.simulator().RunFor(15s);
  const std::vector<pb::Event> events = ListEvents("tree_removed");
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].description(), R"("/tree" to the trash)");
  EXPECT_EQ(events[0].credential(), test_.ListTrash().at(0).removed_by);
}

class TrashPartitionTest : public TrashTest {
 protected:
  void TrashFragments(const std::string& path, size_t fragment_count) {
    test_.Mkdir(path);
    pb::ControlRequest request;
    request.mutable_relay()->set_shard(kFirstShard);
    pb::SplitRequest& split = *request.mutable_relay()->mutable_request()->mutable_split();
    split.set_path(path);
    for (NameHash hash = 1; hash < fragment_count; ++hash) split.add_cut_hashes(hash);
    ASSERT_EQ(test_.Wait(test_.StartControl(request)), kOk);
    TrashTree(path);
  }
};

TEST_F(TrashPartitionTest, TreesStayAtExactlyThePartitionLimit) {
  for (const std::string path : {"/first", "/second"})
    TrashFragments(path, kMaxTrashPartitionCount / 2);
  test_.simulator().RunFor(2s);
  EXPECT_THAT(ListTrashedPaths(), ElementsAre("/first", "/second"));
}

TEST_F(TrashPartitionTest, OldestTreeIsPurgedAtThePartitionLimit) {
  for (const std::string path : {"/first", "/second", "/third"}) {
    TrashFragments(path, kMaxTrashPartitionCount * 2 / 5);
  }
  test_.simulator().RunFor(2s);
  EXPECT_THAT(ListTrashedPaths(), ElementsAre("/second", "/third"));
}

TEST_F(TrashPartitionTest, PartitionLimitPurgesTheQuotaWithMostPartitions) {
  TrashFragments("/other", kMaxTrashPartitionCount / 4);
  test_.Mkdir("/team");
  ASSERT_EQ(test_.Wait(test_.StartOnLoop([](AsyncClient& client, const auto& done) {
    client.SetQuota("/team", {.entry_count = 10},
                    [done](const auto& quota) { done(quota.code()); });
  })),
            kOk);
  for (const std::string path : {"/team/first", "/team/second"}) {
    TrashFragments(path, kMaxTrashPartitionCount * 2 / 5);
  }
  test_.simulator().RunFor(2s);
  EXPECT_THAT(ListTrashedPaths(), ElementsAre("/other", "/team/second"));
}

}  // namespace
}  // namespace ridgeway::simulation
