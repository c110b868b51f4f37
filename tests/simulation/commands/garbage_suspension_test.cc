#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "client/control.h"
#include "simulation/combinations/world.h"

namespace ridgeway::simulation {
namespace {

using testing::Contains;

class GarbageSuspensionTest : public testing::Test {
 protected:
  void RunScript(const std::function<void(Actor&)>& script) {
    world_.CreateCluster([](size_t, NodeOptions&) {});
    const Actor& administrator = world_.StartActor([&](Actor& actor) {
      while (!world_.IsSettled()) actor.Sleep(100ms);
      // Each step of a command then outlasts the interval of its `should_interrupt`.
      world_.simulator().GetNetwork().SetFilter([this](const Message& message) {
        if (message.kind == MessageKind::kClientReply)
          world_.simulator().GetNetwork().StallDelivery(message.destination, 2ms);
        return true;
      });
      script(actor);
    });
    ASSERT_TRUE(world_.simulator().RunUntil([&] { return administrator.is_finished(); }, 10min));
    world_.DrainActors();
  }

  void RunSuccessfully(Actor& actor, const std::string& command_line) {
    const CommandRecord command = world_.RunCommand(actor, command_line);
    EXPECT_TRUE(command.has_succeeded()) << command_line << ": " << command.errors;
  }

  nlohmann::json FetchGarbageStatus(Actor& actor) {
    return nlohmann::json::parse(world_.RunCommand(actor, "garbage status").output);
  }

  void SuspendDelivery(Actor& actor, const std::string& reason) {
    pb::ControlRequest request;
    request.mutable_garbage()->mutable_command()->set_suspend(reason);
    World::AwaitCall(actor, [&](const auto& done) {
      world_.clients().StartCall({"suspend"}, done, [&](AsyncClient& client, const auto& callback) {
        SendControlRequest(client, request, 5s,
                           [callback](const auto& reply) { callback(reply.status()); });
      });
    });
  }

  World world_{/*seed=*/1, /*prints_trace=*/false};
};

TEST_F(GarbageSuspensionTest, InterruptedDisableLeavesNoDeliverableEntryOfAFile) {
  RunScript([&](Actor& actor) {
    int suspended_count = 0;
    for (int index = 0; index < 20; ++index) {
      RunSuccessfully(actor, "garbage enable --delay 3600 --skip-check");
      RunSuccessfully(actor, fmt::format("create /kept{0} --location 1:{0}", index));
      RunSuccessfully(actor, fmt::format("create /copy --location 1:{}", index));
      RunSuccessfully(actor, "rm /copy");
      int remaining_poll_count = 2 * index;  // After the first shard has the new settings.
      world_.RunCommand(actor, "garbage disable", [&] {
        world_.observer().PollReplicas();
        return !world_.observer().shards().at(kFirstShard).garbage.settings().enabled() &&
               --remaining_poll_count < 0;
      });
      actor.Sleep(100ms);
      nlohmann::json status = FetchGarbageStatus(actor);
      EXPECT_TRUE(status["enabled"] || status["location_count"] == 0);
      if (!status["enabled"] && !status["suspensions"].empty()) {
        EXPECT_THAT(status["suspensions"].get<std::vector<std::string>>(), Contains("disable"));
        RunSuccessfully(actor,
                        ++suspended_count % 2 == 0 ? "garbage resume disable" : "garbage disable");
      } else {
        RunSuccessfully(actor, "garbage disable");
      }
      status = FetchGarbageStatus(actor);
      EXPECT_EQ(status["location_count"], 0);
      EXPECT_TRUE(status["suspensions"].empty());
    }
    EXPECT_GE(suspended_count, 2);
  });
}

// The first search cannot find an entry that is added between its end and the new settings.
TEST_F(GarbageSuspensionTest, DisableFindsTheEntriesOfConcurrentDeletes) {
  RunScript([&](Actor& actor) {
    constexpr int kCopyCount = 400;
    RunSuccessfully(actor, "garbage enable --delay 3600");
    RunSuccessfully(actor, "create /kept --location 1:1");
    for (int index = 0; index < kCopyCount; ++index)
      RunSuccessfully(actor, fmt::format("create /copy{} --location 1:1", index));
    int deleted_count = 0;
    bool is_deleting = false;
    const CommandRecord command = world_.RunCommand(actor, "garbage disable", [&] {
      world_.observer().PollReplicas();
      if (world_.observer().shards().at(kFirstShard).garbage.settings().enabled() &&
          deleted_count < kCopyCount && !std::exchange(is_deleting, true)) {
        world_.clients().Delete(fmt::format("/copy{}", deleted_count++),
                                [&](const CallRecord&) { is_deleting = false; });
      }
      return false;
    });
    while (is_deleting) actor.Sleep(1ms);
    EXPECT_TRUE(command.has_succeeded()) << command.errors;
    EXPECT_LT(deleted_count, kCopyCount);
    const nlohmann::json status = FetchGarbageStatus(actor);
    EXPECT_EQ(status["location_count"], 0);
    EXPECT_TRUE(status["suspensions"].empty());
  });
}

// The search covers a restore's last write only if it follows the end of that restore's fence.
TEST_F(GarbageSuspensionTest, ResumeTakesARestoreOverEvenIfNoSuspensionIsFree) {
  int takeover_count = 0;
  const auto check_takeover = [&](const ShardView& before, const ShardView& after) {
    const auto& reasons = after.garbage.suspensions();
    if (std::ranges::count(before.garbage.suspensions(), "restore-paused") >
        std::ranges::count(reasons, "restore-paused")) {
      ++takeover_count;
      EXPECT_THAT(reasons, Contains(testing::MatchesRegex("restore-search-[0-9a-f]{8}")));
    }
  };
  RunScript([&](Actor& actor) {
    RunSuccessfully(actor, "garbage enable --delay 3600");
    SuspendDelivery(actor, "restore-paused");
    for (int index = 1; index < 64; ++index)
      SuspendDelivery(actor, fmt::format("restore-search-{}", index));
    world_.observer().shard_changed.Subscribe(check_takeover);
    const auto poll_replicas = [&] {
      world_.observer().PollReplicas();
      return false;
    };
    EXPECT_TRUE(
        world_.RunCommand(actor, "garbage resume restore-paused", poll_replicas).has_succeeded());
  });
  EXPECT_GT(takeover_count, 0);
}

}  // namespace
}  // namespace ridgeway::simulation
