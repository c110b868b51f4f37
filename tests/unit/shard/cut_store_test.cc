#include "shard/cut/cut_store.h"

#include <gtest/gtest.h>

#include "runtime/linux/loop/linux_event_loop.h"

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
  cuts.DropLargeCuts(4 << 20);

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
