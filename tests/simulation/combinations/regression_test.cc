// Bugs that random combinations have found, as scripts under the same checkers.

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "simulation/combinations/combination_run.h"
#include "simulation/combinations/world.h"

namespace ridgeway::simulation {
namespace {

void RunSuccessfully(World& world, Actor& actor, const std::string& command_line) {
  const CommandRecord command = world.RunCommand(actor, command_line);
  if (!command.has_succeeded()) world.Fail("{}: {}", command_line, command.errors);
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
    World::AwaitCall(actor, [&](const auto& done) { world.clients().Delete("/file", done); });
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

    std::vector<GroupId> groups = {kControllerGroup};
    for (const auto& [id, shard] : world.observer().shards()) {
      if (!world.observer().IsServing(id)) groups.push_back(id);
    }
    RunSuccessfully(world, actor,
                    fmt::format("admin recover-shard {} --accept-data-loss --allow-empty",
                                fmt::join(groups, " ")));
  };
  EXPECT_EQ(RunCombination(1, {.script = script}).failure, "");
}

}  // namespace
}  // namespace ridgeway::simulation
