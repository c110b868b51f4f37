#include <gmock/gmock.h>

#include "simulation/scenarios/simulated_recovery.h"

namespace ridgeway::simulation {
namespace {

// A node whose disk was once rolled back cannot tell a new shard from one that it has forgotten, so
// it waits for all other voters.
TEST(NewShardRecoveryTest, ShardThatCannotElectItsFirstLeaderIsRecovered) {
  Simulator simulator(/*seed=*/1);
  SimulatedCluster cluster(simulator, {.node_count = 3, .domain_count = 3});
  ASSERT_TRUE(cluster.WaitUntilSettled());
  Machine& machine = cluster.GetMachine(1);
  const DiskImage image = machine.GetDisk().CopyImage();
  for (const bool rolls_back : {false, true}) {
    machine.LosePower();
    if (rolls_back) machine.GetDisk().RollBack(image);
    cluster.StartNode(1);
    simulator.RunFor(2s);
    ASSERT_TRUE(cluster.WaitUntilSettled());
  }
  ASSERT_NE(cluster.FindLeaderIndex(kControllerGroup), 2);

  cluster.GetMachine(2).LosePower();
  cluster.AddNode();
  simulator.RunFor(10s);
  SimulatedRecovery recovery(simulator, cluster);
  constexpr GroupId kNewShard = 4;
  ASSERT_THAT(recovery.ListLeaderlessGroups(), testing::ElementsAre(kNewShard));

  const Status status = recovery.RecoverAll();
  EXPECT_TRUE(status.ok()) << status.ToString();
  EXPECT_THAT(recovery.ListLeaderlessGroups(), testing::IsEmpty());
}

}  // namespace
}  // namespace ridgeway::simulation
