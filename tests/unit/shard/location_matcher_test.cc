#include "shard/garbage/location_matcher.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace ridgeway {
namespace {

TEST(BlockedBloomFilterTest, HasNoFalseNegativeAndFewFalsePositives) {
  constexpr int kHashCount = 200'000;
  BlockedBloomFilter filter(kHashCount);
  EXPECT_LE(filter.GetBytes(), 4 * kHashCount + kCacheLineBytes);
  std::mt19937_64 random(1);
  for (int count = 0; count < kHashCount; ++count) filter.Add(random());
  random.seed(1);
  for (int count = 0; count < kHashCount; ++count) ASSERT_TRUE(filter.MayContain(random()));
  int false_positive_count = 0;
  for (int count = 0; count < 2'000'000; ++count)
    false_positive_count += filter.MayContain(random());
  EXPECT_LT(false_positive_count, 80);  // 0.004%.
}

// The parameter is the matcher's memory. With the smaller ones, the matches fill it several times,
// and with the smallest, most holders pass the filter.
class LocationMatcherTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kPageCount = 3;

  struct QueueEntry {
    size_t page_index = 0;
    uint64_t offset = 0;
    Location location;
  };

  // Objects repeat within a page, across pages and across servers.
  Location GenerateLocation() {
    return {static_cast<uint32_t>(random_() % 2), random_() % 20'000 << 40};
  }

  void CompareEntries(bool is_last) {
    if (!matcher_.BeginComparison(is_last)) return;
    EXPECT_LE(matcher_.GetBytes(), 2 * GetParam());
    for (const auto& [page_index, offset, location] : entries_)
      matcher_.CompareEntries(page_index, offset, {&location, 1});
    matcher_.FinishComparison();
  }

  std::mt19937_64 random_{1};
  std::vector<QueueEntry> entries_;
  LocationMatcher matcher_{kPageCount, kPageCount * 16384, GetParam()};
};

TEST_P(LocationMatcherTest, FindsExactlyTheHeldEntriesAndTheirCandidates) {
  std::set<std::pair<uint32_t, uint64_t>> queued;
  for (size_t page_index = 0; page_index < kPageCount; ++page_index) {
    for (uint64_t offset = 0; offset < 16384; offset += 1 + random_() % 3) {
      const Location location = GenerateLocation();
      entries_.push_back({page_index, offset, location});
      queued.emplace(location.server, location.object);
      matcher_.AddEntries({&location, 1});
    }
  }
  std::set<std::pair<uint32_t, uint64_t>> held;
  std::vector<uint64_t> expected_sequences;
  for (uint64_t sequence = 0; sequence < 20'000; ++sequence) {
    const Location location = GenerateLocation();
    held.emplace(location.server, location.object);
    const bool is_candidate = sequence % 7 == 0;
    if (is_candidate && queued.contains({location.server, location.object}))
      expected_sequences.push_back(sequence);
    if (!matcher_.AddHolders({&location, 1}, is_candidate ? std::optional(sequence) : std::nullopt))
      CompareEntries(/*is_last=*/false);
  }
  CompareEntries(/*is_last=*/true);

  std::vector<std::string> expected_bits(kPageCount);
  for (const auto& [page_index, offset, location] : entries_) {
    if (!held.contains({location.server, location.object})) continue;
    std::string& bits = expected_bits[page_index];
    bits.resize(offset / 8 + 1);
    bits.back() = static_cast<char>(bits.back() | 1 << offset % 8);
  }
  EXPECT_EQ(matcher_.held_bits(), expected_bits);
  std::vector<uint64_t> sequences;
  for (const pb::QueueCandidates& candidates : matcher_.held_candidates()) {
    const std::string& bits = candidates.queued_bits();
    for (uint64_t offset = 0; offset < bits.size() * 8; ++offset) {
      if ((bits[offset / 8] >> offset % 8 & 1) != 0)
        sequences.push_back(candidates.page().first() + offset);
    }
  }
  EXPECT_EQ(sequences, expected_sequences);
}

INSTANTIATE_TEST_SUITE_P(MemorySizes, LocationMatcherTest,
                         testing::Values(10'000, 200'000, 10'000'000));

}  // namespace
}  // namespace ridgeway
