#include "recovery/repair_plan.h"

#include <gmock/gmock.h>

#include "namespace/trash.h"

// States of several offline shards that the simulator rarely reaches.
namespace ridgeway::recovery {
namespace {

constexpr EntryId kFirstId = 100;
constexpr EntryId kSecondId = 200;

class RepairPlanTest : public testing::Test {
 protected:
  // Shard 1 is online and owns the root. Shards 2 and 3 are offline.
  RepairPlanTest() {
    for (ShardId shard = kFirstShard; shard <= 3; ++shard) {
      inventories_.emplace_back().set_shard(shard);
      inventories_.back().mutable_recovery()->set_is_offline(shard != kFirstShard);
      AddPartition(shard, MakeTrashRoot(shard));
    }
    AddPartition(kFirstShard, {.prefix = "/", .directory_id = kRootId});
  }

  void AddPartition(ShardId shard, const Partition& partition) {
    pb::ShardInventory& inventory = inventories_[shard - kFirstShard];
    *inventory.mutable_space()->add_partitions() = partition.ToProto(shard);
    for (const auto& [path, boundary] : partition.boundaries) {
      inventory.add_delegated_directories()->set_id(boundary.directory_id);
    }
  }

  std::vector<pb::ShardInventory> inventories_;
};

TEST_F(RepairPlanTest, LaterVersionKeepsTheHashesThatTwoOfflineShardsHave) {
  AddPartition(2, {.prefix = "/a", .directory_id = kFirstId, .version = 5});
  AddPartition(3, {.prefix = "/a", .directory_id = kFirstId, .range = {10, 19}, .version = 7});
  const RepairPlan plan = PlanOverlapRemoval(PartitionGraph(inventories_), /*online_ids=*/"");
  ASSERT_THAT(plan.repairs, testing::ElementsAre(testing::Pair(2, testing::SizeIs(1))));
  EXPECT_EQ(GetRange(plan.repairs.at(2)[0].drop_range()), (HashRange{10, 19}));
}

TEST_F(RepairPlanTest, CycleLosesALinkAndNoPartition) {
  AddPartition(2, {.prefix = "/a", .directory_id = kFirstId, .boundaries = {{"b", {kSecondId}}}});
  AddPartition(3, {.prefix = "/b", .directory_id = kSecondId, .boundaries = {{"a", {kFirstId}}}});
  const RepairPlan plan = PlanTreeRepair(PartitionGraph(inventories_));
  ASSERT_THAT(plan.repairs, testing::ElementsAre(testing::Pair(3, testing::SizeIs(1))));
  EXPECT_EQ(plan.repairs.at(3)[0].remove_entry().id(), kFirstId);
}

// The attachment of "/t/v/d" renames an entry "/t/v", which a later removal would then miss.
TEST_F(RepairPlanTest, StaleLinkIsRemovedBeforeAnyAttachment) {
  constexpr EntryId kParentId = 300;
  inventories_[0].mutable_space()->mutable_partitions()->RemoveLast();
  AddPartition(1, {.prefix = "/", .directory_id = kRootId, .boundaries = {{"t", {kParentId}}}});
  AddPartition(2, {.prefix = "/t", .directory_id = kParentId, .boundaries = {{"v", {kFirstId}}}});
  AddPartition(1, {.prefix = "/t/renamed", .directory_id = kFirstId});
  AddPartition(1, {.prefix = "/t/v/d", .directory_id = kSecondId});
  const RepairPlan plan = PlanTreeRepair(PartitionGraph(inventories_));
  ASSERT_THAT(plan.repairs.at(2), testing::SizeIs(3));
  EXPECT_EQ(plan.repairs.at(2)[0].remove_entry().id(), kFirstId);
}

}  // namespace
}  // namespace ridgeway::recovery
