#include <gmock/gmock.h>

#include "simulation/combinations/world.h"

namespace ridgeway::simulation {
namespace {

using testing::HasSubstr;
using testing::Not;

// A node whose disk is stalled is still up for the controller.
TEST(GarbageEnableTest, FirstDeliveryWaitsUntilEveryVoterHasLoggedTheSettings) {
  World world(/*seed=*/1, /*prints_trace=*/false);
  world.CreateCluster([](size_t, NodeOptions& options) { options.replacement_delay = 1h; });
  const auto set_disk_stalled = [&](bool is_stalled) {
    world.cluster().GetMachine(0).GetDisk().GetConditions().is_stalled = is_stalled;
  };
  const Actor& administrator = world.StartActor([&](Actor& actor) {
    while (!world.IsSettled()) actor.Sleep(100ms);
    set_disk_stalled(true);
    EXPECT_THAT(world.RunCommand(actor, "garbage enable").errors,
                HasSubstr("has not logged the garbage settings"));
    EXPECT_EQ(world.RunCommand(actor, "garbage resume first-settings").exit_status, 1);
    EXPECT_THAT(world.RunCommand(actor, "garbage status").output, HasSubstr("first-settings"));

    set_disk_stalled(false);
    EXPECT_TRUE(world.RunCommand(actor, "garbage resume first-settings").has_succeeded());
    EXPECT_THAT(world.RunCommand(actor, "garbage status").output, Not(HasSubstr("first-settings")));
  });
  ASSERT_TRUE(world.simulator().RunUntil([&] { return administrator.is_finished(); }, 10min));
  world.DrainActors();
}

}  // namespace
}  // namespace ridgeway::simulation
