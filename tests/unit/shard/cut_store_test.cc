#include "shard/cut/cut_store.h"

#include <gtest/gtest.h>

#include <thread>

#include "runtime/linux/loop/linux_event_loop.h"
#include "shard/recovery/suspension.h"

namespace ridgeway {
namespace {

// Writes about 10 MiB of entries.
void WriteLargeFiles(ShardState& state, Operation operation) {
  Request request{.operation = operation, .has_locations = true};
  for (uint32_t index = 0; index < kMaxLocationCount; ++index) {
    request.locations.push_back({index, index * 0x9e3779b97f4a7c15});
  }
  for (int index = 0; index < 1000; ++index) {
    const std::string path = "/" + std::to_string(index);
    request.path = path;
    ASSERT_EQ(state.executor.Execute(request, {}).result.error, ErrorCode::kOk);
  }
}

TEST(CutStoreTest, DropsOnlyTheCutsThatKeepManyOldPages) {
  const std::unique_ptr<LinuxEventLoop> loop = *LinuxEventLoop::Create();
  ShardState state(kFirstShard, 7);
  CutStore cuts(*loop);
  WriteLargeFiles(state, Operation::kCreate);
  cuts.Pin(++state.last_intent_id, state);
  WriteLargeFiles(state, Operation::kDelete);
  cuts.Pin(++state.last_intent_id, state);
  cuts.DropLargeCuts({.max_pinned_bytes = 4 << 20});

  for (const uint64_t cut_id : {1, 2}) {
    pb::CutRequest request;
    request.set_cut_id(cut_id);
    cuts.HandleRequest(request, state, [&](const Result<pb::CutReply>& reply) {
      EXPECT_EQ(reply.code(), cut_id == 1 ? ErrorCode::kNotFound : ErrorCode::kOk);
      if (cut_id == 1) {
        EXPECT_NE(reply.status().message().find("has no memory"), std::string::npos);
      }
    });
  }
}

class CutMemoryTest : public testing::Test {
 protected:
  // Begins a cut, and sends its first request. Without an `owner` it is that of a backup.
  uint64_t BeginCut(const char* owner, const std::string& prefix = "/") {
    const uint64_t cut_id = PinCut(owner, prefix);
    IsOpen(cut_id);
    return cut_id;
  }

  uint64_t PinCut(const char* owner, const std::string& prefix = "/") {
    pb::Intent pin;
    pin.mutable_transaction()->set_number(state_.last_intent_id + 1);
    pin.mutable_subtree()->set_action(pb::SubtreeIntent::PIN);
    pin.mutable_subtree()->set_prefix(prefix);
    if (owner != nullptr) pin.mutable_subtree()->set_scan_owner(owner);
    const uint64_t cut_id = state_.AddIntent(pin).id();
    cuts_.Pin(cut_id, state_, limits_);
    return cut_id;
  }

  bool IsOpen(uint64_t cut_id) {
    pb::CutRequest request;
    request.set_cut_id(cut_id);
    request.set_keep_alive(true);
    bool is_open = false;
    cuts_.HandleRequest(request, state_, [&](const auto& reply) { is_open = reply.ok(); });
    return is_open;
  }

  void AddPartitions() {
    for (EntryId id = 100; id < 3100; ++id) {
      state_.name_space.InsertPartition(
          {.prefix = "/sealed/" + std::to_string(id), .directory_id = id, .directory_key = id});
    }
  }

  const std::unique_ptr<LinuxEventLoop> loop_ = *LinuxEventLoop::Create();
  ShardState state_{kFirstShard, 7};
  CutStore cuts_{*loop_};
  CutLimits limits_;
};

TEST_F(CutMemoryTest, ScanOmitsUnrelatedPartitions) {
  AddPartitions();
  BeginCut("reader", "/other");
  EXPECT_LT(cuts_.DescribeCuts().image_bytes(), 1 << 10);
}

TEST_F(CutMemoryTest, ScanThatDoesNotFitIsRefusedUnlessAnAbandonedOneMakesSpace) {
  AddPartitions();
  const uint64_t abandoned_id = PinCut("reader");
  limits_.max_scan_image_bytes = cuts_.DescribeCuts().image_bytes() * 3 / 2;
  const uint64_t running_id = BeginCut("reader");
  const uint64_t refused_id = BeginCut("reader");
  EXPECT_FALSE(IsOpen(abandoned_id));
  EXPECT_TRUE(IsOpen(running_id));
  EXPECT_FALSE(IsOpen(refused_id));
}

TEST_F(CutMemoryTest, OneBackupAlwaysFitsAndDisplacesScans) {
  const uint64_t scan_id = BeginCut("reader");
  limits_.max_image_bytes = 0;
  EXPECT_TRUE(IsOpen(BeginCut(nullptr)));
  EXPECT_FALSE(IsOpen(scan_id));
  EXPECT_FALSE(IsOpen(BeginCut(nullptr)));
}

TEST_F(CutMemoryTest, AllScansGoAtOnceAndBeforeABackup) {
  WriteLargeFiles(state_, Operation::kCreate);
  const uint64_t backup_id = BeginCut(nullptr);
  for (int index = 0; index < 10; ++index) BeginCut("reader");
  WriteLargeFiles(state_, Operation::kDelete);
  limits_.max_pinned_bytes = 4 << 20;
  cuts_.DropLargeCuts(limits_);
  EXPECT_EQ(cuts_.DescribeCuts().scan_count(), 0);
  EXPECT_TRUE(IsOpen(backup_id));
  // Otherwise a stream of scans would keep the backup from being dropped.
  EXPECT_FALSE(IsOpen(BeginCut("reader")));
}

TEST_F(CutMemoryTest, OnlyALeaderKeepsTheCutOfADisableAboveTheLimitAndNotForLong) {
  GarbageQueue& queue = state_.name_space.store().garbage_queue();
  WriteLargeFiles(state_, Operation::kCreate);
  const uint64_t backup_id = BeginCut(nullptr);
  queue.Suspend(kDisableSuspension);
  const uint64_t search_id = BeginCut(nullptr);
  CutStore follower_cuts(*loop_);
  follower_cuts.Pin(search_id, state_);
  WriteLargeFiles(state_, Operation::kDelete);
  limits_.max_pinned_bytes = 4 << 20;
  follower_cuts.DropLargeCuts(limits_, /*is_leader=*/false);
  EXPECT_EQ(follower_cuts.DescribeCuts().cut_count(), 0);

  const TimePoint start_time = loop_->Now();
  cuts_.DropLargeCuts(limits_, /*is_leader=*/true);
  EXPECT_FALSE(IsOpen(backup_id));
  while (IsOpen(search_id) && loop_->Now() - start_time < 1min) {
    std::this_thread::sleep_for(50ms);
    cuts_.DropLargeCuts(limits_, /*is_leader=*/true);
  }
  EXPECT_GE(loop_->Now() - start_time, 5s);
  EXPECT_FALSE(IsOpen(search_id));
}

TEST(CutStoreTest, AnotherIdForTheSameLogEntryIsCorruption) {
  const std::unique_ptr<LinuxEventLoop> loop = *LinuxEventLoop::Create();
  const ShardState state(kFirstShard, 7);
  CutStore cuts(*loop);
  cuts.RecordPinResult(/*log_index=*/100, /*cut_id=*/5);
  const auto compare_result = [&](uint64_t log_index, uint64_t cut_id) {
    pb::CutRequest request;
    request.set_cut_id(cut_id);
    request.set_compare_log_index(log_index);
    ErrorCode code = ErrorCode::kIoError;
    cuts.HandleRequest(request, state,
                       [&](const Result<pb::CutReply>& reply) { code = reply.code(); });
    return code;
  };
  EXPECT_EQ(compare_result(100, 4), ErrorCode::kCorruption);
  EXPECT_EQ(compare_result(100, 5), ErrorCode::kOk);
  EXPECT_EQ(compare_result(100, 6), ErrorCode::kCorruption);
  EXPECT_EQ(compare_result(101, 6), ErrorCode::kOk);  // The replica lags.
}

}  // namespace
}  // namespace ridgeway
