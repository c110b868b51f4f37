// `find --server` beside a tree that enters and leaves the trash.

#include <gmock/gmock.h>

#include "simulation/combinations/combination_run.h"
#include "simulation/combinations/world.h"

namespace ridgeway::simulation {
namespace {

void RemoveTree(World& world, Actor& actor) {
  World::AwaitCall(actor, [&](const auto& done) {
    world.clients().RemoveTree("/data/tree", /*is_permanent=*/false, done);
  });
}

void RestoreTrees(World& world, Actor& actor) {
  const CallRecord list = World::AwaitCall(actor, [&](const auto& done) {
    world.clients().StartCall({"list_trash"}, done, [](AsyncClient& client, const auto& callback) {
      client.ListTrash(callback);
    });
  });
  for (const TrashedTree& tree : list.GetValue<std::vector<TrashedTree>>()) {
    World::AwaitCall(actor, [&](const auto& done) {
      world.clients().StartCall({"restore_trash", tree.id, tree.path}, done,
                                [&](AsyncClient& client, const auto& callback) {
                                  client.RestoreTrash(tree.id, {tree.path}, callback);
                                });
    });
  }
}

// The tree is removed while the command waits for one of its replies, and restored at the next.
TEST(ServerSearchTest, FindsATreeThatIsInTheTrashBetweenAnyTwoReplies) {
  const auto script = [](World& world, Actor& actor) {
    ASSERT_TRUE(world.RunCommand(actor, "mkdir -p /data/tree").has_succeeded());
    ASSERT_TRUE(world.RunCommand(actor, "create /data/tree/file --location 17:1").has_succeeded());
    auto& network = world.simulator().GetNetwork();
    for (int removal_count = 1; removal_count <= 12 && !world.has_failed(); ++removal_count) {
      std::optional<Address> command_address;
      int reply_count = 0;
      network.SetFilter([&](const Message& message) {
        if (message.kind != MessageKind::kClientReply) return true;
        if (!command_address) command_address = message.destination;
        if (message.destination != command_address) return true;
        const int step = ++reply_count - removal_count;
        if (step != 0 && step != 1) return true;
        network.StallDelivery(message.destination, 25ms);
        world.simulator().Schedule(0ns, [&, step] {
          world.StartActor(
              [&, step](Actor& writer) { (step == 0 ? RemoveTree : RestoreTrees)(world, writer); });
        });
        return true;
      });
      const CommandRecord search = world.RunCommand(actor, "find /data --server 17");
      network.SetFilter(nullptr);
      EXPECT_THAT(search.output, testing::HasSubstr("/data/tree/file")) << search.errors;
      actor.Sleep(100ms);
      RestoreTrees(world, actor);
    }
  };
  EXPECT_EQ(RunCombination(1, {.script = script}).failure, "");
}

}  // namespace
}  // namespace ridgeway::simulation
