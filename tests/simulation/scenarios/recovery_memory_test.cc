#include <gmock/gmock.h>

#include "recovery/inventory_cut.h"
#include "shard/recovery/id_set.h"
#include "simulation/scenarios/scenario.h"
#include "simulation/scenarios/simulated_recovery.h"

// A recovery of the controller and all shards from one node that is at its memory limit.
namespace ridgeway::simulation {
namespace {

class RecoveryMemoryTest : public testing::Test {
 protected:
  static constexpr uint64_t kLimitBytes = 100 << 20;
  static constexpr int kFileCount = 6000;

  Status RecoverOnFullNode() {
    test_.simulator().RunFor(
        6min);  // The recovery would otherwise free the results of the creates.
    const size_t survivor_index = test_.GetLeaderIndex(kFirstShard);
    for (size_t index = 0; index < Scenario::kShardCount; ++index) {
      if (index != survivor_index) test_.cluster().GetMachine(index).Kill();
    }
    resident_bytes_ = kLimitBytes / 100 * 96;
    test_.simulator().RunFor(2s);
    return recovery_.RecoverAll(/*allows_empty=*/true);
  }

  uint64_t resident_bytes_ = 0;
  Scenario test_{/*seed=*/1, [this](size_t, NodeOptions& options) {
                   options.memory_limit_bytes = kLimitBytes;
                   options.measure_usage = [this] { return ProcessUsage{resident_bytes_}; };
                 }};
  SimulatedRecovery recovery_{test_.simulator(), test_.cluster()};
};

TEST_F(RecoveryMemoryTest, LargeDirectoryNeedsNoMemory) {
  test_.Mkdir("/data");
  test_.CreateFiles("/data", kFileCount);
  const Status status = RecoverOnFullNode();
  EXPECT_TRUE(status.ok()) << status.ToString();
}

// Each directory stores its own version offset.
TEST_F(RecoveryMemoryTest, ShardThatGrowsStaysOfflineUntilItsNodeHasMemory) {
  std::vector<Future> creates;
  creates.reserve(kFileCount);
  for (int index = 0; index < kFileCount; ++index) {
    creates.push_back(test_.StartOnLoop(
        [path = "/" + std::to_string(index)](AsyncClient& client, const auto& done) {
          client.Mkdir(path, {}, [&client, path, done](const auto&) {
            client.Create(path + "/file", {}, [done](const auto& result) { done(result.code()); });
          });
        }));
  }
  for (const Future& create : creates) ASSERT_EQ(test_.Wait(create), ErrorCode::kOk);
  EXPECT_EQ(RecoverOnFullNode().code(), ErrorCode::kNoSpace);
  resident_bytes_ = 0;
  test_.simulator().RunFor(1s);
  const Status status = recovery_.RecoverAll();
  EXPECT_TRUE(status.ok()) << status.ToString();
  EXPECT_EQ(test_.Lookup("/0/file"), ErrorCode::kOk);
}

TEST_F(RecoveryMemoryTest, ReplicaHoldsOnlyOnePageOfIds) {
  test_.Mkdir("/data");
  test_.CreateFiles("/data", kFileCount);
  // Consecutive ids would be encoded as one range.
  for (int index = 0; index < kFileCount; index += 2) {
    ASSERT_EQ(test_.Wait(test_.StartDelete("/data/file-" + std::to_string(index))), ErrorCode::kOk);
  }
  const size_t leader_index = test_.GetLeaderIndex(kFirstShard);
  uint64_t inventory_bytes = 0;
  recovery_.SetCallHook([&](const pb::ControlRequest& request) {
    if (request.cut().shard() == kFirstShard && request.cut().inventory().includes_ids()) {
      const Result<pb::ControlReply> reply = test_.cluster().ControlAt(leader_index, request);
      if (reply.ok()) {
        inventory_bytes = std::max(inventory_bytes, reply->cut().audit_part().total_bytes());
      }
    }
    return Status();
  });
  const Status status = RecoverOnFullNode();
  ASSERT_TRUE(status.ok()) << status.ToString();
  ASSERT_GT(inventory_bytes, 0);
  EXPECT_LT(inventory_bytes, uint64_t{kFileCount / 4});
}

TEST_F(RecoveryMemoryTest, PagesHaveEachKeptAndErasedId) {
  for (const std::string path : {"/first", "/second"}) {
    test_.Mkdir(path);
    test_.CreateFiles(path, kFileCount);
  }
  const auto cut = recovery::InventoryCut::Begin(recovery_);
  ASSERT_TRUE(cut.ok());
  pb::InventoryRequest request;
  request.set_includes_ids(true);
  const auto read_inventory = [&] {
    return (*cut)->ReadInventories({{kFirstShard, request}})->front();
  };
  const std::vector<EntryId> ids = DecodeIdSet(read_inventory().ids(), SIZE_MAX);
  ASSERT_EQ(ids.size(), 2 * (kFileCount + 1));
  request.set_removed_ids(EncodeIdSet({ids.front()}));
  const pb::ShardInventory inventory = read_inventory();
  const auto second_directory = ids.begin() + kFileCount + 1;
  EXPECT_EQ(inventory.erased_ids(), EncodeIdSet({ids.begin() + 1, second_directory}));
  EXPECT_EQ(inventory.ids(), EncodeIdSet({second_directory, ids.end()}));
}

}  // namespace
}  // namespace ridgeway::simulation
