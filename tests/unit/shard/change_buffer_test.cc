#include "shard/state/change_buffer.h"

#include <gtest/gtest.h>

#include <random>

namespace ridgeway {
namespace {

constexpr uint64_t kCapacityBytes = 256 << 10;

ChangeBuffer CreateEnabledBuffer() {
  ChangeBuffer buffer;
  buffer.set_capacity_bytes(kCapacityBytes);
  buffer.StartHistory();
  buffer.RaiseEpoch(1);
  return buffer;
}

std::vector<std::string> ReadAllChanges(const ChangeBuffer& buffer, uint64_t sequence) {
  std::vector<std::string> changes;
  while (sequence < buffer.next_sequence()) {
    const pb::ReadChangesReply reply = buffer.ReadRecords(sequence, 64 << 10);
    const size_t expected_count = changes.size() + reply.record_count();
    for (ByteReader reader(reply.records()); !reader.empty();) {
      FeedRecord record;
      EXPECT_TRUE(DecodeFeedRecord(ReadFeedRecord(reader), record));
      changes.emplace_back(record.change);
    }
    EXPECT_EQ(changes.size(), expected_count);
    sequence += reply.record_count();
  }
  return changes;
}

TEST(ChangeBufferTest, KeepsAnUnbrokenSuffixOfAboutItsCapacity) {
  ChangeBuffer buffer = CreateEnabledBuffer();
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<std::string> changes;
  for (int index = 0; index < 20'000; ++index) {
    changes.push_back(std::to_string(index) + std::string(random() % 500 == 0 ? 40'000 : 80, 'x'));
    buffer.AppendRecord({.change = changes.back()});
    if (index < 5000 || index % 997 != 0) continue;
    uint64_t first = buffer.next_sequence();
    size_t held_bytes = 0;
    while (buffer.HasRecordsFrom(first - 1)) held_bytes += changes[--first].size();
    EXPECT_GT(held_bytes, kCapacityBytes / 2);
    EXPECT_LT(held_bytes, kCapacityBytes + 40'000);
    first += random() % (buffer.next_sequence() - first);
    EXPECT_EQ(ReadAllChanges(buffer, first), std::vector(changes.begin() + first, changes.end()));
  }
}

TEST(ChangeBufferTest, SnapshotKeepsOnlyACursorAtItsEnd) {
  ChangeBuffer source = CreateEnabledBuffer();
  source.AppendRecord({.change = "a"});
  ChangeBuffer buffer;
  buffer.RestoreState(source.SaveState());
  EXPECT_TRUE(buffer.is_enabled());
  EXPECT_FALSE(buffer.HasRecordsFrom(0));
  EXPECT_FALSE(buffer.HasRecordsFrom(2));
  buffer.AppendRecord({.change = "b"});
  EXPECT_EQ(ReadAllChanges(buffer, 1), std::vector<std::string>{"b"});
}

TEST(ChangeBufferTest, HistoryHashCoversEveryEarlierRecord) {
  ChangeBuffer first = CreateEnabledBuffer();
  ChangeBuffer second = first;
  first.AppendRecord({.change = "a"});
  second.AppendRecord({.change = "b"});
  std::vector<std::optional<uint64_t>> hashes;
  for (int index = 0; index < 1000; ++index) {  // Several chunks.
    hashes.push_back(first.history_hash());
    first.AppendRecord({.change = std::string(100, 'x')});
    second.AppendRecord({.change = std::string(100, 'x')});
  }
  for (uint64_t sequence = 1; sequence <= hashes.size(); ++sequence) {
    EXPECT_EQ(first.ComputeHistoryHash(sequence), hashes[sequence - 1]);
    EXPECT_NE(second.ComputeHistoryHash(sequence), hashes[sequence - 1]);
  }
  second.RestoreState(first.SaveState());
  EXPECT_EQ(second.ComputeHistoryHash(second.next_sequence()), first.history_hash());
}

TEST(ChangeBufferTest, StateBeforeTheHistoryEqualsThatOfFeatureVersion6) {
  ChangeBuffer buffer;
  buffer.RaiseEpoch(1, /*seed=*/5);
  buffer.AppendRecord({.change = "a"});
  buffer.AppendRecord({.kind = FeedRecord::Kind::kPrepare, .intent_id = 1});
  pb::ChangeFeedState expected_state;
  expected_state.set_epoch(1);
  expected_state.set_next_sequence(2);
  EXPECT_EQ(buffer.SaveState().SerializeAsString(), expected_state.SerializeAsString());
}

TEST(ChangeBufferTest, HistoryHashIsIndependentOfTheRecordsHeldAtItsStart) {
  ChangeBuffer running;
  running.RaiseEpoch(1);
  running.AppendRecord({.change = "a"});
  ChangeBuffer restarted;
  restarted.RestoreState(running.SaveState());
  for (ChangeBuffer* buffer : {&running, &restarted}) {
    buffer->StartHistory();
    for (const char* change : {"b", "c"}) buffer->AppendRecord({.change = change});
  }
  EXPECT_EQ(running.ComputeHistoryHash(0), std::nullopt);
  for (uint64_t sequence = 1; sequence <= 3; ++sequence) {
    EXPECT_NE(running.ComputeHistoryHash(sequence), std::nullopt);
    EXPECT_EQ(running.ComputeHistoryHash(sequence), restarted.ComputeHistoryHash(sequence));
  }
  EXPECT_EQ(ReadAllChanges(running, 0), (std::vector<std::string>{"a", "b", "c"}));
}

TEST(ChangeBufferTest, SnapshotKeepsTheRecordsAfterTheLastChange) {
  ChangeBuffer source = CreateEnabledBuffer();
  source.AppendRecord({.kind = FeedRecord::Kind::kPrepare, .intent_id = 1});
  source.AppendRecord({}, [](std::string& output) { output += "a"; });
  source.AppendRecord({.participants = {{2, 1}}});
  source.AppendRecord({.kind = FeedRecord::Kind::kResolution, .intent_id = 1});
  ChangeBuffer buffer;
  buffer.RestoreState(source.SaveState());
  EXPECT_EQ(buffer.SaveState().SerializeAsString(), source.SaveState().SerializeAsString());
  EXPECT_FALSE(buffer.HasRecordsFrom(1));
  ASSERT_TRUE(buffer.HasRecordsFrom(2));
  EXPECT_EQ(buffer.ComputeHistoryHash(2), source.ComputeHistoryHash(2));
  EXPECT_EQ(buffer.ReadRecords(2, 1000).records(), source.ReadRecords(2, 1000).records());
}

TEST(ChangeBufferTest, SnapshotKeepsABoundedSuffixOfTheRecordsAfterTheLastChange) {
  constexpr uint64_t kKeptRecordCount = 3000;
  ChangeBuffer source = CreateEnabledBuffer();
  for (uint64_t id = 1; id <= 30'000; ++id) {
    source.AppendRecord({.kind = FeedRecord::Kind::kPrepare, .intent_id = id});
    if (id < kKeptRecordCount || id % 499 != 0) continue;
    EXPECT_LT(source.SaveState().ByteSizeLong(), 65 << 10);
    ChangeBuffer buffer;
    buffer.RestoreState(source.SaveState());
    const uint64_t sequence = id - kKeptRecordCount;
    ASSERT_TRUE(buffer.HasRecordsFrom(sequence));
    EXPECT_EQ(buffer.ComputeHistoryHash(sequence), source.ComputeHistoryHash(sequence));
  }
}

TEST(ChangeBufferTest, RecoveryReusesNoSequenceOfTheLostLog) {
  ChangeBuffer first = CreateEnabledBuffer();
  ChangeBuffer second = first;
  first.ExpireCursors(1);
  second.ExpireCursors(2);
  for (int index = 0; index < 100; ++index) second.AppendRecord({.change = "a"});
  EXPECT_FALSE(second.HasRecordsFrom(0));
  EXPECT_FALSE(second.HasRecordsFrom(50));
  EXPECT_FALSE(second.HasRecordsFrom(first.next_sequence()));
}

}  // namespace
}  // namespace ridgeway
