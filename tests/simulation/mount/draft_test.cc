#include "mount/data/draft.h"

#include <gtest/gtest.h>

#include <random>

#include "simulation/mount/memory_store.h"

namespace ridgeway::mount {
namespace {

Draft OpenDraft(MemoryStore& store, uint64_t size = 0, std::vector<Location> locations = {}) {
  return Draft(std::make_shared<Contents>(store, size, std::move(locations),
                                          Layout{LayoutKind::kConcatenation}));
}

std::string ReadAll(Draft& draft) {
  std::string bytes(draft.size(), '?');
  EXPECT_TRUE(draft.Read(0, bytes).ok());
  return bytes;
}

size_t CommitAndReopen(MemoryStore& store, Draft& draft) {
  const Result<Draft::Committed> committed = draft.Commit(/*cluster_id=*/1);
  draft = OpenDraft(store, draft.size(), committed->locations);
  return committed->locations.size();
}

TEST(DraftTest, RandomChangesAgreeWithAString) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    MemoryStore store;
    Draft draft = OpenDraft(store);
    std::string expected;
    for (int step = 0; step < 200; ++step) {
      const unsigned kind = random() % (seed % 2 == 0 ? 8 : 40);
      const size_t offset = kind < 2 ? random() % (expected.size() + 20) : expected.size();
      if (kind == 0) {
        ASSERT_TRUE(draft.Truncate(offset).ok());
        expected.resize(offset);
      } else if (kind % 2 == 1) {
        const std::string data(1 + random() % 20, static_cast<char>(random() % 4));
        ASSERT_TRUE(draft.Write(offset, data).ok());
        expected.resize(std::max(expected.size(), offset + data.size()));
        expected.replace(offset, data.size(), data);
      } else {
        CommitAndReopen(store, draft);
      }
      ASSERT_EQ(ReadAll(draft), expected) << "seed " << seed << ", step " << step;
    }
  }
}

TEST(DraftTest, ManyAppendsNeedFewLocationsAndFewCopies) {
  MemoryStore store;
  Draft draft = OpenDraft(store);
  for (int index = 0; index < 3000; ++index) {
    ASSERT_TRUE(draft.Write(draft.size(), "record").ok());
    ASSERT_LE(CommitAndReopen(store, draft), 40);
  }
  EXPECT_LT(store.written_bytes, 5 * draft.size());
}

TEST(DraftTest, LargePartsAreMergedOnlyNearTheLimitOfLocations) {
  std::vector<uint64_t> sizes(100, 1 << 30);
  EXPECT_EQ(CountKeptParts(sizes), sizes.size());
  sizes.resize(kMaxLocationCount, 1 << 30);
  EXPECT_EQ(CountKeptParts(sizes), 0);
}

TEST(DraftTest, FailedWriteDoesNotReappearInAHole) {
  MemoryStore store;
  Draft draft = OpenDraft(store);
  store.is_full = true;
  EXPECT_EQ(draft.Write(0, "lost").code(), ErrorCode::kNoSpace);
  store.is_full = false;
  ASSERT_TRUE(draft.Write(2, "x").ok());
  EXPECT_EQ(ReadAll(draft), std::string("\0\0x", 3));
}

}  // namespace
}  // namespace ridgeway::mount
