// Clients delete the files of a state that a slow copy has pinned, so their pages cannot be freed.

#include <fmt/format.h>

#include "base/coverage.h"
#include "simulation/scenarios/large_files.h"

namespace ridgeway::simulation {
namespace {

// The parameter is true if the leader reaches its memory limit during the copy.
class PinnedPagesTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr uint64_t kLimitBytes = 20 << 20;
  static constexpr size_t kFileCount = 200;

  // Returns how often `coverage_mark` was reached meanwhile.
  uint64_t DeleteFilesDuringSlowCopy(const std::string& coverage_mark) {
    const uint64_t initial_count = GetCoverageCounts()[coverage_mark];
    network_.GetConditions().bulk_byte_time = 5us;
    test_.simulator().RunFor(1s);
    if (GetParam()) resident_bytes_ = kLimitBytes;
    test_.simulator().RunFor(1s);
    EXPECT_EQ(GetCoverageCounts()[coverage_mark], initial_count);
    for (size_t index = 0; index < kFileCount / 2; ++index) {
      EXPECT_EQ(test_.Wait(test_.StartDelete(fmt::format("/a/{}", index))), ErrorCode::kOk);
    }
    test_.simulator().RunFor(1s);
    network_.GetConditions().bulk_byte_time = {};
    resident_bytes_ = 0;
    return GetCoverageCounts()[coverage_mark] - initial_count;
  }

  // Returns the index of the follower, which stays isolated.
  size_t IsolateFollowerDuringCreates() {
    size_t follower_index = 0;
    VisitReplicas(test_.cluster(), [&](size_t index, raft::Group& group, const Replica& replica) {
      if (replica.state().shard() == 1 && !group.IsLeader()) follower_index = index;
    });
    network_.Isolate(test_.cluster().GetMachine(follower_index).GetAddress());
    CreateLargeFiles(test_, "/a", kFileCount);
    test_.simulator().RunFor(3s);
    leader_index_ = test_.GetLeaderIndex(1);
    return follower_index;
  }

  uint64_t resident_bytes_ = 0;  // Of the node with `leader_index_`.
  size_t leader_index_ = 0;
  Scenario test_{1, [this](size_t index, NodeOptions& options) {
                   options.replacement_delay = 1h;
                   options.raft.min_snapshot_log_bytes = 256 << 10;
                   options.memory_limit_bytes = kLimitBytes;
                   options.measure_usage = [this, index] {
                     return ProcessUsage{index == leader_index_ ? resident_bytes_ : 0};
                   };
                 }};
  Network& network_ = test_.simulator().GetNetwork();
};

TEST_P(PinnedPagesTest, MigrationIsAbortedOnlyOnAFullNode) {
  test_.Mkdir("/a");
  CreateLargeFiles(test_, "/a", kFileCount);
  leader_index_ = test_.GetLeaderIndex(1);
  ShardId destination = 2;
  while (test_.cluster().FindMember(leader_index_)->replicas().FindReplica(destination) !=
         nullptr) {
    ++destination;
  }
  const Future migration = test_.StartMigrate("/a", destination);
  EXPECT_EQ(DeleteFilesDuringSlowCopy("migration.pins_exceed_memory") > 0, GetParam());
  EXPECT_EQ(test_.Wait(migration), ErrorCode::kOk);
  EXPECT_EQ(test_.Walk("/a").size(), kFileCount / 2);
}

// The scenario's destructor expects that the follower catches up.
TEST_P(PinnedPagesTest, SnapshotTransferIsAbortedOnlyOnAFullNode) {
  test_.Mkdir("/a");
  IsolateFollowerDuringCreates();
  network_.Heal();
  EXPECT_EQ(DeleteFilesDuringSlowCopy("raft.transfer_pins_exceed_memory") > 0, GetParam());
}

TEST_P(PinnedPagesTest, SnapshotTransferEndsUnderSteadyUpdates) {
  test_.Mkdir("/a");
  const size_t follower_index = IsolateFollowerDuringCreates();
  network_.GetConditions().bulk_byte_time = 2us;
  if (GetParam()) resident_bytes_ = kLimitBytes;
  test_.simulator().RunFor(1s);
  network_.Heal();
  const Replica& follower = *test_.cluster().FindMember(follower_index)->replicas().FindReplica(1);
  for (uint64_t size = 0; follower.state().name_space.tree().entry_count() < kFileCount; ++size) {
    ASSERT_LT(size, 3000) << "the follower has no state after 30 s";
    const Future update = test_.StartOnLoop([size](AsyncClient& client, const auto& done) {
      client.Update(fmt::format("/a/{}", size % kFileCount), {.size = size},
                    [done](const auto& result) { done(result.code()); });
    });
    ASSERT_EQ(test_.Wait(update), ErrorCode::kOk);
    test_.simulator().RunFor(10ms);
  }
  resident_bytes_ = 0;
}

TEST_P(PinnedPagesTest, WritesWaitForPinnedPagesOnlyOnAFullNode) {
  test_.Mkdir("/a");
  IsolateFollowerDuringCreates();
  network_.Heal();
  EXPECT_EQ(DeleteFilesDuringSlowCopy("memory.write_waits_for_pinned_pages") > 0, GetParam());
}

INSTANTIATE_TEST_SUITE_P(IsFull, PinnedPagesTest, testing::Bool());

}  // namespace
}  // namespace ridgeway::simulation
