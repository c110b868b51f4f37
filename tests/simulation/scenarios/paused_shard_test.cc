#include <fmt/format.h>

#include "simulation/scenarios/scenario.h"

// P5: a client's request does not wait for a shard that it does not need.
namespace ridgeway::simulation {
namespace {

class PausedShardTest : public testing::Test {
 protected:
  ~PausedShardTest() override { test_.UnblockCalls(); }

  void DropClientRequests(ShardId shard) {
    test_.simulator().GetNetwork().SetFilter([shard](const Message& message) {
      return message.kind != MessageKind::kClientRequest || message.group != shard;
    });
  }

  int64_t MeasureLatencyMs(const Future& future) {
    const TimePoint start = test_.simulator().Now();
    EXPECT_EQ(test_.Wait(future), ErrorCode::kOk);
    return (test_.simulator().Now() - start) / 1ms;
  }

  // The current client keeps the route of /x to shard 2, although shard 1 owns the new /x.
  void ReplaceDirectory(bool is_renamed) {
    test_.MkdirOnShard("/x", 2);
    test_.Create("/x/old");
    AsyncClient* const client = test_.ReplaceClient();
    ASSERT_EQ(test_.Wait(is_renamed ? test_.StartRename("/x", "/y") : test_.StartRemoveTree("/x")),
              ErrorCode::kOk);
    test_.Mkdir("/x");
    test_.simulator().RunFor(2s);
    test_.UseClient(client);
  }

  // Starts a rename from shard 1 that cannot end.
  void StartBlockedRename() {
    test_.MkdirOnShard("/paused", 2);
    test_.Create("/source");
    test_.BlockCallsTo(2);
    test_.StartRename("/source", "/paused/file");
    test_.simulator().RunFor(10ms);
  }

  // A client's results may take about 24 KiB on a shard.
  Scenario test_{1, [](size_t, NodeOptions& options) { options.max_retry_bytes = 768 << 10; }};
};

class ObsoleteRouteTest : public PausedShardTest, public testing::WithParamInterface<bool> {};

TEST_P(ObsoleteRouteTest, IdleClientLeavesThePausedShard) {
  ReplaceDirectory(GetParam());
  DropClientRequests(2);
  EXPECT_LT(MeasureLatencyMs(test_.StartCreate("/x/new")), 100);
}

TEST_P(ObsoleteRouteTest, ActiveClientSendsNoWriteToThePausedShard) {
  ReplaceDirectory(GetParam());
  DropClientRequests(2);
  test_.Create("/other");
  EXPECT_LT(MeasureLatencyMs(test_.StartCreate("/x/new")), 100);
}

INSTANTIATE_TEST_SUITE_P(, ObsoleteRouteTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Renamed" : "Removed"; });

TEST_F(PausedShardTest, RedirectedRouteConfirmationDelaysNoOtherWrite) {
  test_.Mkdir("/moved");
  AsyncClient* const client = test_.ReplaceClient();
  ASSERT_EQ(test_.Wait(test_.StartMigrate("/moved", 2)), ErrorCode::kOk);
  test_.simulator().RunFor(1s);
  test_.UseClient(client);
  DropClientRequests(2);
  test_.StartCreate("/moved/file");
  EXPECT_LT(MeasureLatencyMs(test_.StartCreate("/healthy")), 10);
}

TEST_F(PausedShardTest, RouteConfirmationOfAPathInDoubtDelaysNoOtherWrite) {
  test_.MkdirOnShard("/paused", 2);
  test_.Create("/paused/file");
  AsyncClient* const client = test_.ReplaceClient();
  test_.StartRename("/paused/file", "/locked");
  test_.WaitForState(1, [](const ShardState& state) { return state.intents.has_locks(); });
  // Shard 1 cannot learn the decision.
  test_.BlockCallsTo({1, 2});
  test_.simulator().RunFor(1s);
  test_.UseClient(client);
  const Future locked_write = test_.StartCreate("/locked");
  EXPECT_LT(MeasureLatencyMs(test_.StartCreate("/healthy")), 50);
  EXPECT_FALSE(locked_write->has_value());
}

TEST_F(PausedShardTest, TrashDoesNotNeedTheShardOfTheRoot) {
  test_.MkdirOnShard("/team", 2);
  test_.Mkdir("/team/run");
  AsyncClient* const client = test_.ReplaceClient();
  ASSERT_EQ(test_.Wait(test_.StartTrashTree("/team/run")), ErrorCode::kOk);
  const TrashedTree tree = test_.ListTrash().at(0);
  test_.UseClient(client);
  DropClientRequests(1);
  EXPECT_LT(MeasureLatencyMs(test_.StartLookup(tree.trash_path)), 10);
  EXPECT_LT(MeasureLatencyMs(test_.StartRestore(tree.id)), 50);
}

TEST_F(PausedShardTest, PausedSeedDelaysANewClientByOneHedge) {
  test_.MkdirOnShard("/a", 2);
  test_.simulator().RunFor(1s);
  size_t paused_index = 0;
  while (test_.cluster().FindMember(paused_index)->replicas().FindReplica(2)) ++paused_index;
  test_.cluster().GetMachine(paused_index).Pause();
  for (int index = 0; index < 60; ++index) {
    test_.ReplaceClient();
    EXPECT_LT(MeasureLatencyMs(index % 2 == 0 ? test_.StartLookup("/a")
                                              : test_.StartCreate(fmt::format("/a/{}", index))),
              30);
  }
  test_.cluster().GetMachine(paused_index).Resume();
}

TEST_F(PausedShardTest, BlockedRenameDelaysNoCreateOfItsClient) {
  StartBlockedRename();
  int64_t max_latency_ms = 0;
  for (int index = 0; index < 2000; ++index) {
    max_latency_ms =
        std::max(max_latency_ms, MeasureLatencyMs(test_.StartCreate(fmt::format("/{}", index))));
  }
  EXPECT_LT(max_latency_ms, 50);
}

TEST_F(PausedShardTest, ControlRequestDoesNotWaitForAPausedSeed) {
  Machine& seed = test_.cluster().GetMachine(Scenario::kShardCount - 1);
  seed.Pause();
  std::array<pb::ControlRequest, 2> requests;
  requests[0].mutable_locate()->set_path("/");
  requests[1].mutable_drain_node()->set_node(1);  // A change that needs only the controller.
  requests[1].mutable_drain_node()->set_cancel(true);
  for (const pb::ControlRequest& request : requests) {
    int64_t max_latency_ms = 0;
    for (int index = 0; index < 100 && max_latency_ms < 100; ++index) {
      test_.ReplaceClient();
      max_latency_ms = std::max(max_latency_ms, MeasureLatencyMs(test_.StartControl(request)));
    }
    EXPECT_LT(max_latency_ms, 100) << request.ShortDebugString();
  }
  seed.Resume();
}

TEST_F(PausedShardTest, SlowNetworkCausesNoCopyOfAControlRequest) {
  pb::ControlRequest request;
  request.mutable_locate()->set_path("/unique");
  test_.Mkdir("/unique");
  size_t copy_count = 0;
  size_t frame_count = 0;
  Network& network = test_.simulator().GetNetwork();
  network.GetConditions() = {.min_latency = 40ms, .max_latency = 40ms};
  network.SetFilter([&](const Message& message) {
    if (message.kind != MessageKind::kClientRequest) return true;
    ++frame_count;
    if (message.bytes.find("/unique") != std::string_view::npos) ++copy_count;
    return true;
  });
  for (int index = 0; index < 10; ++index) {
    test_.simulator().RunFor(100ms);
    EXPECT_EQ(test_.Wait(test_.StartControl(request)), ErrorCode::kOk);
  }
  EXPECT_EQ(copy_count, 10);
  EXPECT_LE(frame_count, 21);  // Only the first probe is repeated.
  network.GetConditions() = {};
}

// The shard retains the results of all later writes of the blocked rename's session.
TEST_F(PausedShardTest, BlockedRenameDelaysNoLocalRenameOfItsClient) {
  test_.Create("/0");
  StartBlockedRename();
  int64_t max_latency_ms = 0;
  for (int index = 0; index < 2000; ++index) {
    const Future rename =
        test_.StartRename(fmt::format("/{}", index), fmt::format("/{}", index + 1));
    max_latency_ms = std::max(max_latency_ms, MeasureLatencyMs(rename));
  }
  EXPECT_LT(max_latency_ms, 50);
}

TEST_F(PausedShardTest, SeriesOfBlockedRenamesDelaysNoRenameToAHealthyShard) {
  test_.MkdirOnShard("/healthy", 3);
  test_.Mkdir("/files");
  test_.CreateFiles("/files", 4000);
  StartBlockedRename();
  int64_t max_latency_ms = 0;
  for (int index = 0; index < 4000; ++index) {
    const bool is_blocked = index % 200 == 0;
    const Future rename =
        test_.StartRename(fmt::format("/files/file-{}", index),
                          fmt::format("/{}/{}", is_blocked ? "paused" : "healthy", index));
    if (index % 10 == 9) max_latency_ms = std::max(max_latency_ms, MeasureLatencyMs(rename));
  }
  EXPECT_LT(max_latency_ms, 50);
}

}  // namespace
}  // namespace ridgeway::simulation
