// A follower of shard 1 falls behind its leader's compacted log, and needs a snapshot.

#include "simulation/scenarios/large_files.h"
#include "simulation/scenarios/open_loop_load.h"

namespace ridgeway::simulation {
namespace {

class SnapshotTransferTest : public testing::Test {
 protected:
  explicit SnapshotTransferTest(uint64_t max_state_bytes = UINT64_MAX)
      : test_(1, [max_state_bytes](size_t, NodeOptions& options) {
          options.replacement_delay = 1h;
          options.raft.min_snapshot_log_bytes = 256 << 10;
          options.raft.max_state_bytes = max_state_bytes;
        }) {}

  void SetUp() override {
    test_.Mkdir("/a");
    test_.simulator().RunFor(200ms);
    VisitReplicas(test_.cluster(), [&](size_t index, raft::Group& group, const Replica& replica) {
      if (replica.state().shard() == 1 && !group.IsLeader()) follower_index_ = index;
    });
    network_.Isolate(GetFollowerAddress());
    CreateLargeFiles(test_, "/a", 200);
    test_.simulator().RunFor(3s);
    ASSERT_EQ(GetFollowerEntryCount(), 1);
    network_.Heal();
  }

  const Address& GetFollowerAddress() {
    return test_.cluster().GetMachine(follower_index_).GetAddress();
  }

  const ShardState& GetFollowerState() {
    return test_.cluster().FindMember(follower_index_)->replicas().FindReplica(1)->state();
  }

  uint64_t GetFollowerEntryCount() { return GetFollowerState().name_space.tree().entry_count(); }

  bool WaitUntilFollowerIsCurrent(Duration timeout) {
    return test_.simulator().RunUntil([&] { return GetFollowerEntryCount() > 200; }, timeout);
  }

  // Counts the blocks of entries, and drops the one with `dropped_number`, counted from 1.
  void CountBlocks(uint64_t dropped_number = 0) {
    network_.SetFilter([this, dropped_number](const Message& message) {
      if (message.kind != MessageKind::kBulkPeer || message.bytes.size() < 10'000) return true;
      block_bytes_ += message.bytes.size();
      return ++block_count_ != dropped_number;
    });
  }

  uint64_t block_count_ = 0;
  uint64_t block_bytes_ = 0;
  size_t follower_index_ = 0;
  Scenario test_;
  Network& network_ = test_.simulator().GetNetwork();
};

TEST_F(SnapshotTransferTest, SlowLinkCarriesEachBlockOnce) {
  constexpr Duration kByteTime = 10us;
  network_.GetConditions().bulk_byte_time = kByteTime;
  CountBlocks();
  const auto state_bytes = static_cast<int64_t>(test_.FindLeaderState(1)->GetBytes());
  EXPECT_TRUE(WaitUntilFollowerIsCurrent(kByteTime * state_bytes + 2s));
  EXPECT_GT(block_count_, 4);
  EXPECT_LE(block_bytes_, state_bytes);
}

TEST_F(SnapshotTransferTest, LostBlockIsSentAgainAfterAProbe) {
  CountBlocks(/*dropped_number=*/3);
  EXPECT_TRUE(WaitUntilFollowerIsCurrent(1s));
  EXPECT_GT(block_count_, 4);
}

TEST_F(SnapshotTransferTest, FollowerDropsItsOldStateOnlyWhenTheSnapshotIsStored) {
  CountBlocks();
  ASSERT_TRUE(test_.simulator().RunUntil([&] { return GetFollowerEntryCount() == 0; }, 5s));
  EXPECT_EQ(GetFollowerState().name_space.partitions().size(), 0);
  const uint64_t stored_block_count = block_count_;
  test_.cluster().GetMachine(follower_index_).LosePower();
  test_.cluster().StartNode(follower_index_);
  EXPECT_TRUE(WaitUntilFollowerIsCurrent(5s));
  EXPECT_EQ(block_count_, stored_block_count);
}

TEST_F(SnapshotTransferTest, LoadedReceiverSlowsAnIdleSender) {
  test_.GetLeaderMachine(1).GetProcess()->GetLoop().SetBatchingInterval(0us);
  test_.cluster().GetMachine(follower_index_).GetProcess()->GetLoop().SetBatchingInterval(500us);
  CountBlocks();
  ASSERT_TRUE(test_.simulator().RunUntil([&] { return block_count_ > 0; }, 5s));
  test_.simulator().RunFor(25ms);
  EXPECT_EQ(block_count_, 3);
  EXPECT_TRUE(WaitUntilFollowerIsCurrent(5s));
}

TEST_F(SnapshotTransferTest, BacklogOfRequestsSlowsTheTransfer) {
  network_.Isolate(GetFollowerAddress());
  OpenLoopLoad load(test_, 1000);
  const OpenLoopLoad::RequestStarter start_lookup = [](AsyncClient& client, const auto& done) {
    client.Lookup("/a", {}, [done](const auto& entry) { done(entry.ok()); });
  };
  test_.simulator().GetCpuCosts() = {.client_frame = 200us, .client_reply = 300us};
  constexpr double kRate = 20'000;  // More than all nodes can serve.
  load.OfferRequests(start_lookup, kRate, 1s);
  network_.Heal();
  CountBlocks();
  for (int count = 0; count < 1000 && block_count_ == 0; ++count) {
    load.OfferRequests(start_lookup, kRate, 5ms);
  }
  load.OfferRequests(start_lookup, kRate, 100ms);
  EXPECT_GE(block_count_, 2);
  EXPECT_LE(block_count_, 4);
  load.OfferRequests(start_lookup, kRate, 1s);
  EXPECT_GT(GetFollowerEntryCount(), 200);
  test_.simulator().GetCpuCosts() = {};
  load.Summarize(TimePoint());
}

class OversizedSnapshotTest : public SnapshotTransferTest {
 protected:
  OversizedSnapshotTest() : SnapshotTransferTest(/*max_state_bytes=*/256 << 10) {}
};

TEST_F(OversizedSnapshotTest, IsRefusedBeforeItsFirstBlock) {
  CountBlocks();
  EXPECT_FALSE(WaitUntilFollowerIsCurrent(5s));
  EXPECT_EQ(block_count_, 0);
  test_.Create("/new");
}

}  // namespace
}  // namespace ridgeway::simulation
