// Bugs that random combinations have found, as scripts under the same checkers.

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/garbage/sweep.h"
#include "simulation/combinations/combination_run.h"
#include "simulation/combinations/world.h"

namespace ridgeway::simulation {
namespace {

void RunSuccessfully(World& world, Actor& actor, const std::string& command_line) {
  const CommandRecord command = world.RunCommand(actor, command_line);
  if (!command.has_succeeded()) world.Fail("{}: {}", command_line, command.errors);
}

void DeleteFile(World& world, Actor& actor, const std::string& path) {
  World::AwaitCall(actor, [&](const auto& done) { world.clients().Delete(path, done); });
}

// Returns the command that recovers `groups` and each shard that does not serve.
std::string FormatRecoveryCommand(World& world, std::vector<GroupId> groups) {
  for (const auto& [id, shard] : world.observer().shards()) {
    if (!world.observer().IsServing(id)) groups.push_back(id);
  }
  return fmt::format("admin recover-shard {} --accept-data-loss --allow-empty",
                     fmt::join(groups, " "));
}

TEST(CombinationRegressionTest, RestoreOntoAnotherFileLeaksNoObject) {
  const auto script = [](World& world, Actor& actor) {
    const auto replace_file = [&](const auto& done) {
      world.clients().CreateFile("/file", /*replaces=*/true, /*padding_count=*/0, done);
    };
    const std::string backup = world.CreateFileName();
    RunSuccessfully(world, actor, "garbage enable --delay 3600");
    World::AwaitCall(actor, replace_file);
    RunSuccessfully(world, actor, "backup " + backup);
    DeleteFile(world, actor, "/file");
    // The restore suspends the delivery after it has found the path free.
    world.StartActor([&](Actor& writer) {
      while (world.observer().shards().at(kFirstShard).garbage.suspensions().empty() &&
             !world.has_failed()) {
        writer.Sleep(100us);
      }
      World::AwaitCall(writer, replace_file);
    });
    EXPECT_TRUE(world.RunCommand(actor, "restore --merge --threads 1 " + backup)
                    .HasError("already exists with size"));
  };
  EXPECT_EQ(RunCombination(1, {.required_features = {"garbage"}, .script = script}).failure, "");
}

void CollectGarbage(World& world, Actor& actor) {
  const CallRecord read = World::AwaitCall(actor, [&](const auto& done) {
    world.clients().StartCall(
        {"read_garbage"}, done,
        [](AsyncClient& client, const auto& callback) { client.ReadGarbage(100, callback); });
  });
  if (!read.status.ok() || read.GetValue<GarbageBatch>().locations.empty()) return;
  World::AwaitCall(actor, [&](const auto& done) {
    world.clients().StartCall({"acknowledge_garbage"}, done,
                              [&](AsyncClient& client, const auto& callback) {
                                client.AcknowledgeGarbage(read.GetValue<GarbageBatch>(), callback);
                              });
  });
}

// Only the end of another command's suspension may restart the delay, so /deleted is due.
TEST(CombinationRegressionTest, CompletedRestoreDoesNotRestartTheDelay) {
  const auto script = [](World& world, Actor& actor) {
    const std::string backup = world.CreateFileName();
    RunSuccessfully(world, actor, "garbage enable --delay 30");
    for (const std::string path : {"/deleted", "/restored"}) {
      World::AwaitCall(actor, [&](const auto& done) {
        world.clients().CreateFile(path, /*replaces=*/false, /*padding_count=*/0, done);
      });
    }
    DeleteFile(world, actor, "/deleted");
    actor.Sleep(20s);
    RunSuccessfully(world, actor, "backup " + backup);
    DeleteFile(world, actor, "/restored");
    RunSuccessfully(world, actor, "restore --merge --threads 1 " + backup);
    actor.Sleep(20s);
    CollectGarbage(world, actor);
  };
  EXPECT_EQ(RunCombination(1, {.required_features = {"garbage"}, .script = script}).failure, "");
}

// A collector empties a disabled queue while the restore is paused after each of its replies in
// turn.
TEST(CombinationRegressionTest, RestoreNoticesTheDeliveryOfTheLastBacklog) {
  const auto script = [](World& world, Actor& actor) {
    for (int pause_count = 1; pause_count <= 30 && !world.has_failed(); ++pause_count) {
      const std::string path = fmt::format("/file{}", pause_count);
      const std::string backup = world.CreateFileName();
      RunSuccessfully(world, actor, "garbage enable --delay 0");
      World::AwaitCall(actor, [&](const auto& done) {
        world.clients().CreateFile(path, /*replaces=*/false, /*padding_count=*/0, done);
      });
      RunSuccessfully(world, actor, "backup " + backup);
      DeleteFile(world, actor, path);
      RunSuccessfully(world, actor, "garbage disable");
      int reply_count = 0;
      world.simulator().GetNetwork().SetFilter([&](const Message& message) {
        if (message.kind != MessageKind::kClientReply || ++reply_count != pause_count) return true;
        world.simulator().GetNetwork().StallDelivery(message.destination, 40ms);
        world.simulator().Schedule(0ns, [&] {
          world.StartActor([&](Actor& collector) { CollectGarbage(world, collector); });
        });
        return true;
      });
      world.RunCommand(actor, fmt::format("restore --threads 1 --path {} {}", path, backup));
      world.simulator().GetNetwork().SetFilter(nullptr);
      actor.Sleep(100ms);
      CollectGarbage(world, actor);
    }
  };
  EXPECT_EQ(RunCombination(1, {.script = script}).failure, "");
}

// A random sweep is rarely slower than a whole restore.
TEST(CombinationRegressionTest, SweepFailsIfARestoreFollowsItsCut) {
  const auto script = [](World& world, Actor& actor) {
    const std::string backup = world.CreateFileName();
    RunSuccessfully(world, actor, "garbage enable --delay 3600");
    RunSuccessfully(world, actor, "admin balancer off");
    RunSuccessfully(world, actor, "mkdir /second");
    RunSuccessfully(world, actor, "admin migrate /second --to 2");
    RunSuccessfully(world, actor, "create /file --shared --location 1:1");
    RunSuccessfully(world, actor, "create /second/file --shared --location 1:2");
    RunSuccessfully(world, actor, "backup " + backup);
    DeleteFile(world, actor, "/file");
    DeleteFile(world, actor, "/second/file");

    std::optional<Status> sweep_status;
    const Actor& sweeper = world.StartActor([&](Actor&) {
      Session session({.config_path = "client.toml", .timeout = 30s});
      sweep_status = SweepCandidates(session).status();
    });
    const auto& shards = world.observer().shards();
    while (shards.at(kFirstShard).candidate_count > 0 && !sweep_status) actor.Sleep(10us);
    Machine& machine = *world.simulator().FindMachine(sweeper.address());
    machine.Pause();
    RunSuccessfully(world, actor, "restore --threads 1 --path /second/file " + backup);
    machine.Resume();
    while (!sweep_status) actor.Sleep(10ms);
    EXPECT_EQ(sweep_status->code(), ErrorCode::kVersionMismatch) << sweep_status->ToString();
    RunSuccessfully(world, actor, "garbage sweep");
  };
  EXPECT_EQ(RunCombination(1, {.required_features = {"garbage"}, .script = script}).failure, "");
}

TEST(CombinationRegressionTest, SweepInSeveralRoundsKeepsEachOwnedObject) {
  const auto script = [](World& world, Actor& actor) {
    RunSuccessfully(world, actor, "garbage enable --delay 0");
    RunSuccessfully(world, actor, "admin balancer off");
    RunSuccessfully(world, actor, "create /owner --shared --location 1:2");
    for (ShardId shard = kFirstShard; shard <= 3; ++shard) {
      RunSuccessfully(world, actor, fmt::format("mkdir /{}", shard));
      RunSuccessfully(world, actor, fmt::format("admin migrate /{0} --to {0}", shard));
      RunSuccessfully(world, actor, fmt::format("create /{0}/f --shared --location 1:{0}", shard));
      DeleteFile(world, actor, fmt::format("/{}/f", shard));
    }
    Session session({.config_path = "client.toml", .timeout = 30s});
    const Result<SweepSummary> summary = SweepCandidates(session, /*max_round_candidate_count=*/1);
    ASSERT_TRUE(summary.ok()) << summary.status().ToString();
    EXPECT_EQ(summary->candidate_count, 3U);
    EXPECT_EQ(summary->queued_count, 2U);
  };
  EXPECT_EQ(RunCombination(1, {.required_features = {"garbage"}, .script = script}).failure, "");
}

TEST(CombinationRegressionTest, RestoredTreeForgetsAClearedQuotaOfTheRoot) {
  const auto script = [](World& world, Actor& actor) {
    RunSuccessfully(world, actor, "admin balancer off");
    RunSuccessfully(world, actor, "mkdir /tree");
    RunSuccessfully(world, actor, "admin migrate /tree --to 2");
    RunSuccessfully(world, actor, "quota set / --entries 1");
    actor.Sleep(3s);
    World::AwaitCall(actor, [&](const auto& done) {
      world.clients().RemoveTree("/tree", /*is_permanent=*/false, done);
    });
    RunSuccessfully(world, actor, "quota clear /");
    actor.Sleep(3s);
    const std::string id =
        nlohmann::json::parse(world.RunCommand(actor, "trash ls").output).at("id");
    World::AwaitCall(actor, [&](const auto& done) {
      world.clients().StartCall({"restore_trash", id, "/tree"}, done,
                                [&](AsyncClient& client, const auto& callback) {
                                  client.RestoreTrash(id, {}, callback);
                                });
    });
    RunSuccessfully(world, actor, "mkdir /tree/child");
  };
  EXPECT_EQ(RunCombination(1, {.script = script}).failure, "");
}

TEST(CombinationRegressionTest, ControllerIsRecoveredFromAReplacedVoter) {
  const auto script = [](World& world, Actor& actor) {
    const size_t survivor = *world.FindVoterIndexes(kControllerGroup).rbegin();

    world.faults().RetireNode(survivor);
    for (size_t count = 0; count < world.domain_count(); ++count) world.cluster().AddNode();
    actor.Sleep(40s);
    ASSERT_FALSE(world.FindVoterIndexes(kControllerGroup).contains(survivor));
    for (const size_t index : world.FindVoterIndexes(kControllerGroup))
      world.faults().RetireNode(index);
    world.faults().ReinstateNode(survivor);
    actor.Sleep(3s);

    RunSuccessfully(world, actor, FormatRecoveryCommand(world, {kControllerGroup}));
  };
  EXPECT_EQ(RunCombination(1, {.script = script}).failure, "");
}

// A shard starts with an empty trash root and no suspension. Its first migration brings one.
TEST(CombinationRegressionTest, ShardAddedDuringARecoveryIsSuspendedBeforeItHasFiles) {
  const auto script = [](World& world, Actor& actor) {
    RunSuccessfully(world, actor, "garbage enable --delay 3600");
    RunSuccessfully(world, actor, "admin balancer off");
    RunSuccessfully(world, actor, "mkdir /tree");
    RunSuccessfully(world, actor, "create /tree/first --location 2:1");
    RunSuccessfully(world, actor, "create /tree/second --location 2:1");
    actor.Sleep(1s);
    std::set<size_t> lost_indexes = world.FindVoterIndexes(kFirstShard);
    lost_indexes.erase(lost_indexes.begin());
    for (const size_t index : lost_indexes) world.faults().RetireNode(index);
    actor.Sleep(3s);
    const std::set<size_t> controller_indexes = world.FindVoterIndexes(kControllerGroup);
    const size_t lost_voter_count = std::ranges::count_if(
        controller_indexes, [&](size_t index) { return lost_indexes.contains(index); });
    const bool is_controller_lost = 2 * lost_voter_count > controller_indexes.size();
    const std::string recovery = FormatRecoveryCommand(
        world, is_controller_lost ? std::vector{kControllerGroup} : std::vector<GroupId>());
    const CommandRecord first_run = world.RunCommand(actor, recovery);
    ASSERT_TRUE(first_run.HasError("share a location")) << first_run.errors;

    const auto& shards = world.observer().shards();
    const ShardId new_shard = shards.rbegin()->first + 1;
    for (const size_t index : lost_indexes) {
      world.cluster().GetMachine(index).GetDisk().Erase();
      world.faults().ReinstateNode(index);
    }
    while (world.cluster().GetNodeCount() < World::kMaxNodeCount) world.cluster().AddNode();
    const auto has_timed_out = world.CreateTimeout(120s);
    while (!world.observer().IsServing(new_shard) && !has_timed_out()) actor.Sleep(100ms);
    RunSuccessfully(world, actor, fmt::format("admin migrate /tree --to {}", new_shard));
    ASSERT_TRUE(shards.contains(new_shard));
    EXPECT_FALSE(shards.at(new_shard).garbage.suspensions().empty());

    DeleteFile(world, actor, "/tree/second");
    RunSuccessfully(world, actor, recovery);
  };
  EXPECT_EQ(RunCombination(1, {.script = script}).failure, "");
}

// The migration that removes a rename's boundary merges it in the step of its commit.
TEST(CombinationRegressionTest, RenamedDirectoryMergesIntoASealedTree) {
  const auto script = [](World& world, Actor& actor) {
    RunSuccessfully(world, actor, "admin balancer off");
    for (const char* path : {"/sealed", "/source", "/source/child"})
      RunSuccessfully(world, actor, fmt::format("mkdir {}", path));
    RunSuccessfully(world, actor, "admin migrate /sealed --to 2");
    RunSuccessfully(world, actor, "admin migrate /source/child --to 3");
    World::AwaitCall(actor, [&](const auto& done) {
      world.clients().Rename("/source", "/sealed/moved", /*replaces=*/false, done);
    });
    const CallRecord seal = World::AwaitCall(actor, [&](const auto& done) {
      world.clients().StartCall(
          {"seal_tree", "/sealed"}, done,
          [](AsyncClient& client, const auto& callback) { client.SealTree("/sealed", callback); });
    });
    ASSERT_TRUE(seal.status.ok()) << seal.status.ToString();
    const auto is_merged = [&] {
      return std::ranges::any_of(world.observer().shards().at(2).entries, [](const auto& item) {
        return item.second.path == "/sealed/moved/child";
      });
    };
    ASSERT_FALSE(is_merged());
    const auto has_timed_out = world.CreateTimeout(60s);
    while (!is_merged() && !has_timed_out()) actor.Sleep(100ms);
    EXPECT_TRUE(is_merged());
  };
  EXPECT_EQ(
      RunCombination(1, {.required_features = {"dataset_versions"}, .script = script}).failure, "");
}

Address GetLeaderAddress(World& world, ShardId shard) {
  const NodeId leader = world.observer().shards().at(shard).node;
  size_t index = 0;
  while (world.cluster().FindMember(index)->id() != leader) ++index;
  return world.cluster().GetMachine(index).GetAddress();
}

// The quota spans partitions from the rename's commit on, before its own shard learns of that.
TEST(CombinationRegressionTest, QuotaIsNotExactWhileAPartitionEntersIt) {
  const auto script = [](World& world, Actor& actor) {
    const auto& shards = world.observer().shards();
    RunSuccessfully(world, actor, "admin balancer off");
    for (const char* path : {"/quota", "/source", "/source/first", "/source/second"})
      RunSuccessfully(world, actor, fmt::format("mkdir {}", path));
    RunSuccessfully(world, actor, "quota set /source --entries 100");  // Makes it a partition.
    actor.Sleep(10s);
    const Address coordinator = GetLeaderAddress(world, kFirstShard);
    ShardId owner = kFirstShard;
    while (GetLeaderAddress(world, owner) == coordinator) ++owner;
    RunSuccessfully(world, actor, fmt::format("admin migrate /quota --to {}", owner));
    RunSuccessfully(world, actor, "quota set /quota --entries 2");
    actor.Sleep(1s);
    const Address participant = GetLeaderAddress(world, owner);
    world.simulator().GetNetwork().SetFilter([&](const Message& message) {
      return shards.at(owner).intents.empty() || message.source != coordinator ||
             message.destination != participant;
    });
    world.clients().Rename("/source", "/quota/moved", /*replaces=*/false);
    const auto is_committed = [&] {
      return std::ranges::any_of(shards.at(owner).intents, [&](const auto& item) {
        return world.observer().IsCommitted(owner, item.second);
      });
    };
    const auto has_timed_out = world.CreateTimeout(5s);
    while (!is_committed() && !has_timed_out()) actor.Sleep(100us);
    actor.Sleep(1ms);
    const CallRecord create = World::AwaitCall(actor, [&](const auto& done) {
      world.clients().CreateFile("/quota/file", /*replaces=*/false, /*padding_count=*/0, done);
    });
    EXPECT_TRUE(create.status.ok()) << create.status.ToString();
    EXPECT_TRUE(is_committed());
    world.simulator().GetNetwork().SetFilter(nullptr);
  };
  EXPECT_EQ(RunCombination(1, {.script = script}).failure, "");
}

// A known issue: the repair moves the shard's sequence, so a cut reports its epoch, which is 0.
TEST(CombinationRegressionTest, FeedGivesACursorAfterTheRecoveryOfAnUnusedShard) {
  const auto script = [&](World& world, Actor& actor) {
    RunSuccessfully(world, actor, "admin balancer off");
    RunSuccessfully(world, actor, "changes enable");
    const ShardId new_shard = world.observer().shards().rbegin()->first + 1;
    while (world.cluster().GetNodeCount() < World::kMaxNodeCount) world.cluster().AddNode();
    const auto has_timed_out = world.CreateTimeout(120s);
    while (!world.observer().IsServing(new_shard) && !has_timed_out()) actor.Sleep(100ms);
    actor.Sleep(10s);
    RunSuccessfully(world, actor, "changes cursor");

    std::set<size_t> lost_indexes = world.FindVoterIndexes(new_shard);
    lost_indexes.erase(lost_indexes.begin());
    const size_t lost_voter_count =
        std::ranges::count_if(world.FindVoterIndexes(kControllerGroup),
                              [&](size_t index) { return lost_indexes.contains(index); });
    const bool is_controller_lost =
        2 * lost_voter_count > world.FindVoterIndexes(kControllerGroup).size();
    for (const size_t index : lost_indexes) world.faults().RetireNode(index);
    actor.Sleep(3s);
    RunSuccessfully(world, actor,
                    FormatRecoveryCommand(world, is_controller_lost ? std::vector{kControllerGroup}
                                                                    : std::vector<GroupId>()));
    RunSuccessfully(world, actor, "changes cursor");
  };
  ASSERT_EQ(RunCombination(1, {.script = script}).failure, "");
}

}  // namespace
}  // namespace ridgeway::simulation
