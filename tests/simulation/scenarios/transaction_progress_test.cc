// Transactions end under contention and with slow disks, and a silent shard delays only the
// requests that need it.

#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "node/rpc/call_messages.h"
#include "node/rpc/peer_envelope.h"
#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

using enum ErrorCode;

bool HasIntent(const ShardState& state) { return !state.intents.intents().empty(); }

void PublishRepeatedly(AsyncClient& client, const std::string& path, const bool& is_stopped,
                       const std::function<void(ErrorCode)>& done) {
  client.Create(path, {}, [=, &client, &is_stopped](const Result<Entry>& entry) {
    if (!entry.ok()) return done(entry.code());
    client.Rename(path, "/project/b/latest", {.replace = true},
                  [=, &client, &is_stopped](const auto& replaced) {
                    if (!replaced.ok() || is_stopped) return done(replaced.code());
                    PublishRepeatedly(client, path, is_stopped, done);
                  });
  });
}

class TransactionProgressTest : public testing::Test {
 protected:
  TransactionProgressTest() {
    test_.MkdirOnShard("/project/a", 2);
    test_.MkdirOnShard("/project/b", 3);
    test_.WaitUntilQuiescent();
  }

  // Creates a file in `directory` every 10 ms, and returns the highest latency.
  Duration MeasureCreates(const std::string& directory) {
    Duration max_latency{};
    for (int index = 0; index < 200; ++index) {
      const TimePoint start_time = test_.simulator().Now();
      test_.Create(fmt::format("{}/probe-{}", directory, index));
      max_latency = std::max(max_latency, test_.simulator().Now() - start_time);
      test_.simulator().RunFor(10ms);
    }
    return max_latency;
  }

  Future StartCut() {
    pb::ControlRequest request;
    request.mutable_relay()->set_shard(1);
    request.mutable_relay()->mutable_request()->mutable_begin_cut()->set_shard_count(
        Scenario::kShardCount);
    return test_.StartControl(request);
  }

  void BlockCalls(const std::function<bool(ShardId, const pb::ShardCommand&)>& is_blocked) {
    test_.simulator().GetNetwork().SetFilter([is_blocked](const Message& message) {
      if (message.kind != MessageKind::kUrgentPeer) return true;
      std::string_view body = message.bytes;
      const std::optional<PeerEnvelope> envelope = ConsumeEnvelope(body);
      if (!envelope || envelope->channel != PeerChannel::kCallRequest) return true;
      ByteReader reader(body);
      const ShardId shard = reader.ReadFixed<CallRequestHeader>().group;
      pb::ShardRequest request;
      request.ParseFromString(std::string(reader.remaining()));
      return shard == kControllerGroup || !is_blocked(shard, request.command());
    });
  }

  void SetDiskLatency(Duration latency) {
    for (size_t index = 0; index < test_.cluster().GetNodeCount(); ++index) {
      auto& conditions = test_.cluster().GetMachine(index).GetDisk().GetConditions();
      conditions.min_latency = conditions.max_latency = latency;
    }
  }

  Scenario test_;
};

TEST_F(TransactionProgressTest, RenameAboveASilentShardHoldsOtherWritesOnlyOnce) {
  test_.BlockCallsTo(3);
  const Future rename = test_.StartRename("/project", "/renamed");
  test_.simulator().RunFor(300ms);
  EXPECT_LT(MeasureCreates("/project/a"), 50ms);
  EXPECT_LT(MeasureCreates("/project"), 50ms);
  test_.UnblockCalls();
  EXPECT_EQ(test_.Wait(rename), kOk);
}

TEST_F(TransactionProgressTest, RenamesIntoASilentShardDoNotBlockOtherRenames) {
  constexpr size_t kDirectoryCount = 3000;
  for (size_t index = 0; index < kDirectoryCount; ++index) test_.Mkdir(fmt::format("/{}", index));
  test_.Create("/project/0");
  test_.BlockCallsTo(3);
  AsyncClient* const other_client = test_.ReplaceClient(30s);
  std::vector<Future> renames(kDirectoryCount);
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    if (index % 2 == 0) test_.ReplaceClient(30s);
    renames[index] =
        test_.StartRename(fmt::format("/{}", index), fmt::format("/project/b/{}", index));
  }
  test_.simulator().RunFor(2s);
  test_.UseClient(other_client);
  size_t max_transaction_count = 0;
  for (int index = 0; index < 50; ++index) {
    const TimePoint start_time = test_.simulator().Now();
    EXPECT_EQ(test_.Wait(test_.StartRename(fmt::format("/project/{}", index),
                                           fmt::format("/project/{}", index + 1))),
              kOk);
    EXPECT_LT(test_.simulator().Now() - start_time, 50ms);
    max_transaction_count =
        std::max(max_transaction_count, test_.FindLeaderState(1)->transactions.size());
    test_.simulator().RunFor(20ms);
  }
  EXPECT_EQ(max_transaction_count, 0);
  test_.UnblockCalls();
  for (const Future& rename : renames) ASSERT_EQ(test_.Wait(rename), kOk);
}

TEST_F(TransactionProgressTest, SilentFormerOwnerDoesNotBlockARename) {
  test_.Create("/project/b/file");
  BlockCalls([](ShardId, const auto& command) { return command.has_update_hints(); });
  ASSERT_EQ(test_.Wait(test_.StartMigrate("/project/b", 4)), kOk);
  BlockCalls(
      [](ShardId shard, const auto& command) { return shard == 3 || command.has_update_hints(); });
  EXPECT_EQ(test_.Wait(test_.StartRename("/project", "/renamed")), kOk);
  test_.UnblockCalls();
  EXPECT_EQ(test_.Lookup("/renamed/b/file"), kOk);
}

TEST_F(TransactionProgressTest, RmdirOfADirectoryWithARemoteEntryTakesNoLock) {
  test_.Create("/project/b/file");
  test_.Split("/project/b", 4);
  test_.WaitUntilQuiescent();
  const uint64_t last_intent_id = test_.FindLeaderState(1)->last_intent_id;
  std::vector<Future> removals(200);
  for (Future& removal : removals) removal = test_.StartRmdir("/project/b");
  for (const Future& removal : removals) EXPECT_EQ(test_.Wait(removal), kNotEmpty);
  EXPECT_EQ(test_.FindLeaderState(1)->last_intent_id, last_intent_id);
  EXPECT_EQ(test_.Wait(test_.StartDelete("/project/b/file")), kOk);
  EXPECT_EQ(test_.Wait(test_.StartRmdir("/project/b")), kOk);
}

TEST_F(TransactionProgressTest, KnownIssueRenameThatMustFailTakesALock) {
  const uint64_t last_intent_id = test_.FindLeaderState(1)->last_intent_id;
  test_.Mkdir("/project/a/existing");
  ASSERT_EQ(test_.Wait(test_.StartRename("/project/b", "/project/a/existing")), kExists);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(test_.FindLeaderState(1)->last_intent_id, last_intent_id),
                          "last_intent_id");
}

TEST_F(TransactionProgressTest, RenamesOntoOneNameStarveNeitherEachOtherNorOtherWrites) {
  bool is_stopped = false;
  std::vector<Future> publishers(400);
  for (size_t index = 0; index < publishers.size(); ++index) {
    test_.ReplaceClient();
    publishers[index] = test_.StartOnLoop([&, index](AsyncClient& client, const auto& done) {
      PublishRepeatedly(client, fmt::format("/project/a/{}", index), is_stopped, done);
    });
  }
  test_.simulator().RunFor(12s);
  test_.ReplaceClient(1s);
  EXPECT_EQ(test_.Wait(test_.StartCreate("/project/b/latest")), kExists);
  is_stopped = true;
  EXPECT_EQ(
      std::ranges::count(publishers, kOk, [&](const Future& future) { return test_.Wait(future); }),
      400);
}

TEST_F(TransactionProgressTest, SplitDirectoryIsRenamedWithSlowDisks) {
  test_.Split("/project/b", 3);
  test_.WaitUntilQuiescent();
  SetDiskLatency(230ms);
  test_.ReplaceClient(20s);
  EXPECT_EQ(test_.Wait(test_.StartRename("/project/b", "/project/a/b")), kOk);
  SetDiskLatency(1ms);
}

TEST_F(TransactionProgressTest, PinOfASilentCoordinatorExpires) {
  const Future cut = StartCut();
  test_.WaitForState(2, HasIntent);
  test_.BlockCallsTo({1, 2});
  test_.ReplaceClient(2s);
  EXPECT_EQ(test_.Wait(test_.StartCreate("/project/a/file")), kOk);
  test_.UnblockCalls();
  test_.Wait(cut);
}

TEST_F(TransactionProgressTest, ImportOfASilentSourceExpires) {
  test_.CreateFiles("/project/b", 5000);
  const Future migration = test_.StartMigrate("/project/b", 4);
  test_.WaitForState(4, HasIntent);
  test_.BlockCallsTo({3, 4});
  test_.simulator().RunFor(6s);
  EXPECT_TRUE(test_.FindLeaderState(4)->CanImport());
  test_.UnblockCalls();
  test_.Wait(migration);
}

TEST_F(TransactionProgressTest, MigrationHoldsNoWritesWhileARenameIsInDoubt) {
  test_.Create("/project/a/file");
  const Future rename = test_.StartRename("/project/a/file", "/project/b/file");
  test_.WaitForState(3, HasIntent);
  BlockCalls(
      [](ShardId shard, const auto& command) { return shard == 2 || command.has_resolve_batch(); });
  const Future migration = test_.StartMigrate("/project/b", 4);
  EXPECT_LT(MeasureCreates("/project/b"), 100ms);
  test_.UnblockCalls();
  EXPECT_EQ(test_.Wait(rename), kOk);
  test_.Wait(migration);
}

}  // namespace
}  // namespace ridgeway::simulation
