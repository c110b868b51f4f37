#include <gtest/gtest.h>

#include "recovery/repair_plan.h"
#include "shard/state/apply_command.h"

namespace ridgeway::recovery {
namespace {

// Returns the version increment and the next garbage sequence after `begin` and two attempts at the
// first step of a reconciliation.
std::pair<uint64_t, uint64_t> GetSkippedCounters(const pb::BeginRecovery& begin) {
  ShardState state(kFirstShard, /*hash_seed=*/1);
  ApplyBeginRecovery(state, begin);
  for (int attempt = 0; attempt < 2; ++attempt) {
    pb::ShardInventory inventory;
    inventory.set_shard(kFirstShard);
    *inventory.mutable_recovery() = state.recovery;
    RepairPlan plan = PlanGarbageConfiguration(PartitionGraph({inventory}));
    pb::RepairRequest request;
    request.set_repair_count(attempt);
    for (const pb::Repair& repair : plan.repairs[kFirstShard]) *request.add_repairs() = repair;
    EXPECT_EQ(ApplyRepair(state, request).reply.outcome(), pb::ShardReply::OK);
  }
  return {state.recovery.version_increment(),
          state.name_space.store().garbage_queue().header().next_sequence()};
}

TEST(UpgradedRecoveryTest, SkipsTheCountersThatFeatureVersion4DidNot) {
  pb::BeginRecovery old_begin;
  old_begin.set_incarnation(1);
  pb::BeginRecovery new_begin = old_begin;
  new_begin.set_committed_issue_time_us(0);
  const auto expected = GetSkippedCounters(new_begin);
  ASSERT_GT(expected.first, 0U);
  EXPECT_EQ(GetSkippedCounters(old_begin), expected);
}

}  // namespace
}  // namespace ridgeway::recovery
