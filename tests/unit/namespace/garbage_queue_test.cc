#include "namespace/garbage_queue.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "namespace/location_runs.h"
#include "namespace/timestamp_list.h"

namespace ridgeway {
namespace {

using Model = std::map<uint64_t, Location>;

Model ScanQueue(const GarbageQueue& queue, const EntryTree& tree, uint64_t first, uint64_t end) {
  Model found;
  queue.Scan(first, end, tree, [&](uint64_t sequence, std::span<const Location> locations) {
    for (const Location& location : locations)
      EXPECT_TRUE(found.emplace(sequence++, location).second);
    return true;
  });
  return found;
}

pb::GarbageSettings MakeSettings(uint64_t version, uint64_t delay_s) {
  pb::GarbageSettings settings;
  settings.set_version(version);
  settings.set_delay_s(delay_s);
  return settings;
}

TEST(GarbageQueueTest, RecordsByWidthKeepTheOrderAndTakeLessSpace) {
  std::vector<Location> locations;
  Model model;
  for (uint64_t index = 0; index < 50'000; ++index) {
    const bool is_wide = index % 200 == 0;
    locations.push_back({.server = is_wide ? 70'000U : 200U, .object = is_wide ? ~index : index});
    model[index] = locations.back();
  }
  const auto measure_queue = [&](bool has_records_by_width) {
    GarbageQueue queue;
    EntryTree tree;
    if (has_records_by_width) queue.EnableRecordsByWidth();
    queue.Push(locations, tree);
    EXPECT_EQ(ScanQueue(queue, tree, 0, UINT64_MAX), model);
    EXPECT_EQ(queue.header().record_count(), tree.entry_count());
    return tree.GetMemoryBytes();
  };
  EXPECT_LT(measure_queue(true), measure_queue(false) / 2);
}

TEST(GarbageQueueTest, RandomObjectIdsStayInOneRecord) {
  std::mt19937_64 random(1);
  std::vector<Location> locations(kMaxLocationCount);
  for (Location& location : locations) location = {static_cast<uint32_t>(random() % 900), random()};
  EXPECT_THAT(DivideLocationsByWidth(locations), testing::ElementsAre(locations.size()));
}

// The sequences cross 2^32, where the records change their directory key.
TEST(GarbageQueueTest, RandomOperationsMatchAModel) {
  constexpr uint64_t kFirstSequence = (uint64_t{1} << 32) - 5000;
  pb::GarbageQueueState state;
  state.mutable_header()->set_next_sequence(kFirstSequence);
  GarbageQueue queue(state);
  EntryTree tree;
  Model model;
  uint64_t next_sequence = kFirstSequence;
  std::mt19937_64 random(1);
  for (int step = 0; step < 3000; ++step) {
    const uint64_t first = kFirstSequence + random() % (next_sequence - kFirstSequence + 10);
    const uint64_t end = first + random() % (step % 2 == 0 ? 5 : 300);
    ASSERT_EQ(ScanQueue(queue, tree, first, end),
              Model(model.lower_bound(first), model.lower_bound(end)));
    if (step % 11 == 0) {
      const auto is_removed = [&](uint64_t sequence) { return sequence * step % 7 < 3; };
      queue.RemoveIf(first, end, is_removed, tree);
      std::erase_if(model, [&](const auto& item) {
        return first <= item.first && item.first < end && is_removed(item.first);
      });
    } else if (random() % 4 == 0) {
      queue.Remove(first, end, tree);
      model.erase(model.lower_bound(first), model.lower_bound(end));
    } else {
      std::vector<Location> locations(random() % (step % 100 == 0 ? 1024 : 20));
      for (Location& location : locations) {
        model[next_sequence++] = location = {static_cast<uint32_t>(random()), random()};
      }
      queue.Push(locations, tree);
    }
    if (step % 7 == 0) queue = GarbageQueue(queue.SaveState());
    ASSERT_EQ(queue.header().location_count(), model.size());
    ASSERT_EQ(queue.header().record_count(), tree.entry_count());
  }
  EXPECT_EQ(ScanQueue(queue, tree, 0, UINT64_MAX), model);
  queue.Remove(0, UINT64_MAX, tree);
  EXPECT_EQ(tree.entry_count(), 0);
}

// Otherwise the deletes on a full node would exhaust its memory.
TEST(GarbageQueueTest, LocationsTakeNoMoreMemoryThanTheirFiles) {
  for (const size_t location_count : {1, 3, 100, 1024}) {
    EntryTree files;
    EntryTree records;
    GarbageQueue queue;
    std::mt19937_64 random(1);
    for (size_t index = 0; index < 300'000 / location_count; ++index) {
      StoredEntry file;
      file.attributes.locations.resize(location_count);
      for (Location& location : file.attributes.locations) {
        location = {static_cast<uint32_t>(random() % 900), random()};
      }
      files.Put({1, static_cast<NameHash>(random()), std::to_string(index)}, file);
      queue.Push(file.attributes.locations, records);
    }
    // A record is as large as the largest file, and each page is rounded up to cache lines.
    EXPECT_LE(records.GetMemoryBytes(), files.GetMemoryBytes() * 101 / 100) << location_count;
  }
}

TEST(GarbageQueueTest, DroppedTimestampsNeverShortenTheDelay) {
  GarbageQueue queue;
  EntryTree tree;
  queue.Configure(MakeSettings(/*version=*/2, /*delay_s=*/1000));
  queue.Configure(MakeSettings(/*version=*/1, /*delay_s=*/0));
  for (int64_t time_s = 1; time_s <= 300; ++time_s) {
    queue.Push(std::vector<Location>(1), tree);
    pb::GarbageTimestamp timestamp;
    timestamp.set_end_sequence(queue.header().next_sequence());
    timestamp.set_time_us(time_s * 1'000'000);
    queue.AddTimestamp(timestamp);
  }
  EXPECT_EQ(queue.header().timestamps_size(), GarbageQueue::kMaxTimestampCount);
  EXPECT_EQ(queue.GetDueEnd(1'100'000'000, 1'100'000'000), 0);
  EXPECT_EQ(queue.GetDueEnd(1'249'999'999, 1'249'999'999), 249);
  EXPECT_EQ(queue.GetDueEnd(1'250'000'000, 1'250'000'000), 250);
}

TEST(GarbageQueueTest, DelayMustPassOnBothClocks) {
  GarbageQueue queue;
  queue.Configure(MakeSettings(/*version=*/1, /*delay_s=*/1));
  pb::GarbageTimestamp timestamp;
  timestamp.set_end_sequence(1);
  timestamp.set_time_us(5'000'000);
  timestamp.set_wall_time_us(2'000'000);
  queue.AddTimestamp(timestamp);
  EXPECT_EQ(queue.GetDueEnd(5'999'999, 9'000'000), 0);
  EXPECT_EQ(queue.GetDueEnd(9'000'000, 2'999'999), 0);
  EXPECT_EQ(queue.GetDueEnd(6'000'000, 3'000'000), 1);
}

// Feature version 4 logged no `wall_time_us`, and one host's clock can advance the issue time.
TEST(GarbageQueueTest, TimestampWithoutWallTimeDoesNotExpireByIssueTimeAlone) {
  GarbageQueue queue;
  queue.Configure(MakeSettings(/*version=*/1, /*delay_s=*/1));
  pb::GarbageTimestamp timestamp;
  timestamp.set_end_sequence(1);
  timestamp.set_time_us(5'000'000);
  queue.AddTimestamp(timestamp);
  EXPECT_EQ(queue.GetDueEnd(9'000'000, 5'999'999), 0);
  EXPECT_EQ(queue.GetDueEnd(9'000'000, 6'000'000), 1);
  const TimestampList& list = queue.header().timestamps();
  EXPECT_FALSE(NeedsTimestamp(list, /*end_sequence=*/1, /*latest_wall_time_us=*/5'000'000));
  EXPECT_TRUE(NeedsTimestamp(list, /*end_sequence=*/1, /*latest_wall_time_us=*/1'000'000));
}

TEST(GarbageQueueTest, EachReasonSuspendsTheDeliveryByItself) {
  GarbageQueue queue;
  EntryTree tree;
  queue.Push(std::vector<Location>(2), tree);
  EXPECT_FALSE(queue.Suspend(std::string(257, 'x')));
  for (const char* reason : {"a", "b", "b"}) EXPECT_TRUE(queue.Suspend(reason));
  queue.Resume("b");
  queue.RaiseDeliverableEnd(2);
  EXPECT_EQ(queue.header().deliverable_end(), 0);
  queue.Resume("a");
  queue.RaiseDeliverableEnd(2);
  EXPECT_EQ(queue.header().deliverable_end(), 2);
}

}  // namespace
}  // namespace ridgeway
