#include "shard/state/retry_table.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace ridgeway {
namespace {

constexpr uint64_t kMaxBytes = 64 << 10;

// Returns false if the table has no space for the result.
bool AddResult(RetryTable& table, const WriteId& id) {
  RetryTable::Client* const client = table.Observe(id, kMaxBytes);
  if (client == nullptr || !table.HasSpace(*client, id, kMaxBytes)) return false;
  table.PutRecord(*client, {id.sequence, 0, {.entry = "an encoded entry"}});
  return true;
}

TEST(ClientRecordsTest, MatchesAMapUnderRandomOperations) {
  std::mt19937 random(1);
  ClientRecords records;
  std::map<uint64_t, std::string> expected;
  for (uint64_t step = 0, lowest_sequence = 0; step < 20'000; ++step) {
    const uint64_t sequence = lowest_sequence + random() % 30;
    if (random() % 20 == 0) {
      records.EraseBelow(lowest_sequence = sequence);
      expected.erase(expected.begin(), expected.lower_bound(sequence));
    } else {
      if (random() % 4 == 0) {
        ASSERT_EQ(records.Put({sequence, step + 1}).transaction, step + 1);
      }
      expected[sequence].assign(random() % 50, static_cast<char>(step));
      records.Put({sequence, 0, {.entry = expected[sequence]}});
    }
    size_t expected_bytes = 0;
    for (const auto& [key, entry] : expected) {
      ASSERT_EQ(records.Find(key).value_or(RetryRecord()).result.entry, entry);
      expected_bytes += kRetryRecordBytes + entry.size();
    }
    ASSERT_EQ(records.size(), expected.size());
    ASSERT_EQ(records.GetBytes(), expected_bytes);
  }
}

TEST(RetryTableTest, ClientThatReleasesNothingLeavesSpaceForOthers) {
  RetryTable table;
  for (uint64_t sequence = 10'000; sequence > 0; --sequence) AddResult(table, {{1, 1}, sequence});
  EXPECT_LE(table.GetBytes(), kMaxBytes);
  for (uint64_t sequence = 1; sequence < 1000; ++sequence) {
    ASSERT_TRUE(AddResult(table, {{2, 2}, sequence, sequence - sequence % 8}));
  }
}

TEST(RetryTableTest, EachWatermarkExpiresExactlyTheOlderClients) {
  std::mt19937 random(1);
  RetryTable table;
  std::map<uint64_t, int64_t> newest_times_us;
  for (int64_t watermark_us = 10; watermark_us < 2000; ++watermark_us) {
    const auto issued_at_us = static_cast<int64_t>(watermark_us - 5 + random() % 200);
    const uint64_t client = random() % 200;
    ASSERT_NE(table.Observe({.client = {1, client}, .issued_at_us = issued_at_us}, kMaxBytes),
              nullptr);
    newest_times_us[client] = std::max(newest_times_us[client], issued_at_us);
    table.AdvanceWatermark(watermark_us);
    std::erase_if(newest_times_us, [&](const auto& item) { return item.second < watermark_us; });
    ASSERT_EQ(table.GetClientCount(), newest_times_us.size());
  }
}

TEST(RetryTableTest, FullTableKeepsItsClientsAndAdmitsNewOnesAfterExpiry) {
  RetryTable table;
  uint64_t client_count = 0;
  while (client_count < kMaxBytes && AddResult(table, {{1, client_count}, 1, 1})) ++client_count;
  EXPECT_LE(table.GetBytes(), kMaxBytes);
  EXPECT_EQ(table.GetClientCount(), client_count);
  EXPECT_FALSE(table.IsUnseen({{1, 0}, 1, 1}));
  EXPECT_TRUE(AddResult(table, {{1, 0}, 2, 2}));

  table.AdvanceWatermark(1);
  EXPECT_EQ(table.GetBytes(), 0);
  EXPECT_TRUE(AddResult(table, {{1, client_count}, 1, 1, 1}));
}

// A replica whose table had another size after a snapshot would refuse other writes than its peers.
TEST(RetryTableTest, SnapshotHasSmallBlocksAndKeepsTheSize) {
  RetryTable table;
  const std::string entry(10'000, 'x');
  for (uint64_t sequence = 1000; sequence < 3000; ++sequence) {
    const WriteId id{{1, sequence % 2}, sequence, sequence - 1000};
    table.PutRecord(*table.Observe(id, UINT64_MAX), {sequence, 0, {.entry = entry}});
  }
  RetryTable loaded;
  RetryTableWriter writer(table);
  for (std::string block; writer.AppendBlock(1 << 20, block); block.clear()) {
    EXPECT_LT(block.size(), 2 << 20);
    ASSERT_TRUE(loaded.LoadBlock(block));
  }
  EXPECT_EQ(loaded.GetBytes(), table.GetBytes());
}

}  // namespace
}  // namespace ridgeway
