#include <gmock/gmock.h>

#include "simulation/scenarios/lost_majority_scenario.h"

namespace ridgeway::simulation {
namespace {

class StaleRouteTest : public testing::Test, public LostMajorityScenario {};

TEST_F(StaleRouteTest, FailedShardDoesNotHideThePathsThatItHasGivenUp) {
  MkdirOnShard("/lost/nested", lost_);
  MkdirOnShard("/kept", lost_);
  WaitUntilQuiescent();
  BlockCallsTo(kControllerGroup);
  Rename("/lost", "/renamed");
  for (const size_t index : lost_indexes_) cluster().GetMachine(index).Kill();
  UnblockCalls();
  const auto find_shard = [&](std::string_view directory) {
    return cluster()
        .FindMember(survivor_index_)
        ->map_copy()
        .FindRoute({directory})
        .value_or(pb::Route())
        .shard();
  };
  simulator().RunFor(1s);
  ASSERT_EQ(find_shard("/lost"), lost_);
  simulator().RunFor(5s);
  ReplaceClient();
  Mkdir("/lost/nested");
  Create("/lost/nested/file");
  EXPECT_EQ(find_shard("/kept"), lost_);

  for (const size_t index : lost_indexes_) cluster().StartNode(index);
  simulator().RunFor(5s);
  EXPECT_EQ(find_shard("/renamed"), lost_);
  EXPECT_THAT(Walk("/renamed"), testing::ElementsAre("/renamed/nested"));
}

TEST_F(StaleRouteTest, FormerPathIsUsableWithSlowDisks) {
  WaitUntilQuiescent();
  BlockCallsTo(kControllerGroup);
  Rename("/lost", "/renamed");
  for (const size_t index : lost_indexes_) cluster().GetMachine(index).Kill();
  UnblockCalls();
  for (size_t index = 0; index < cluster().GetNodeCount(); ++index) {
    DiskConditions& conditions = cluster().GetMachine(index).GetDisk().GetConditions();
    conditions.min_latency = conditions.max_latency = 1200ms;
  }
  simulator().RunFor(40s);
  ReplaceClient(20s);
  Mkdir("/lost");
  Create("/lost/file");

  for (size_t index = 0; index < cluster().GetNodeCount(); ++index) {
    cluster().GetMachine(index).GetDisk().GetConditions() = {};
  }
  for (const size_t index : lost_indexes_) cluster().StartNode(index);
  simulator().RunFor(5s);
}

}  // namespace
}  // namespace ridgeway::simulation
