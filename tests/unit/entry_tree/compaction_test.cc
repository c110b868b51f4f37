#include <absl/base/config.h>
#include <gtest/gtest.h>

#include <optional>
#include <random>

#include "storage/tree/arena_pool.h"
#include "unit/entry_tree/random_entries.h"
#include "unit/entry_tree/sample_namespace.h"

namespace ridgeway {
namespace {

constexpr uint64_t kEntryCount = 600000;

class EntryTreeCompactionTest : public testing::Test {
 protected:
  void SetUp() override {
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
    GTEST_SKIP() << "the heap has no arenas under AddressSanitizer";
#endif
    for (uint64_t index = 0; index < kEntryCount; ++index) sample_.PutEntry(index, tree_);
  }

  template <typename Predicate>
  void EraseIf(Predicate predicate) {
    for (uint64_t index = 0; index < kEntryCount; ++index) {
      ASSERT_TRUE(!predicate(index) || sample_.EraseEntry(index, tree_));
    }
  }

  bool IsCompact() const {
    return tree_.GetArenaBytes() <= tree_.GetMemoryBytes() * 108 / 100 + tree::kArenaBytes;
  }

  void ExpectCompactionKeepsEntries() {
    ASSERT_FALSE(IsCompact());
    const std::vector<std::string> expected_blocks = SerializeTree(tree_, 1 << 20);
    const uint64_t memory_bytes = tree_.GetMemoryBytes();
    for (int step_count = 0; tree_.Compact(64); ++step_count) ASSERT_LT(step_count, 1000);
    EXPECT_TRUE(IsCompact());
    EXPECT_EQ(tree_.GetMemoryBytes(), memory_bytes);
    EXPECT_TRUE(SerializeTree(tree_, 1 << 20) == expected_blocks);
  }

  SampleNamespace sample_{kEntryCount};
  EntryTree tree_;
  std::mt19937_64 random_{1};
};

TEST_F(EntryTreeCompactionTest, ReleasesArenasAfterRandomErases) {
  EraseIf([&](uint64_t /*index*/) { return random_() % 2 == 0; });
  ExpectCompactionKeepsEntries();
}

TEST_F(EntryTreeCompactionTest, ReleasesArenasAfterRangesAreErased) {
  EraseIf([](uint64_t index) { return index / 10000 % 2 == 0; });
  ExpectCompactionKeepsEntries();
}

TEST_F(EntryTreeCompactionTest, PausesWhileACopyExists) {
  EraseIf([&](uint64_t /*index*/) { return random_() % 2 == 0; });
  ASSERT_TRUE(tree_.Compact(10));
  std::optional<EntryTree> copy = tree_;
  const std::vector<std::string> expected_blocks = SerializeTree(*copy, 1 << 20);
  for (uint64_t index = 0; index < kEntryCount; index += 100) sample_.PutEntry(index, tree_);
  EXPECT_FALSE(tree_.Compact(10));
  EXPECT_TRUE(SerializeTree(*copy, 1 << 20) == expected_blocks);
  copy.reset();
  ExpectCompactionKeepsEntries();
}

TEST_F(EntryTreeCompactionTest, InterleavesWithWrites) {
  std::vector<bool> is_present(kEntryCount);
  EraseIf([&](uint64_t index) { return !(is_present[index] = random_() % 2 == 0); });
  while (tree_.Compact(1)) {
    const uint64_t index = random_() % kEntryCount;
    is_present[index].flip();
    is_present[index] ? sample_.PutEntry(index, tree_) : void(sample_.EraseEntry(index, tree_));
  }
  EXPECT_TRUE(IsCompact());
  for (uint64_t index = 0; index < kEntryCount; ++index) {
    ASSERT_EQ(sample_.EraseEntry(index, tree_), is_present[index]);
  }
  EXPECT_EQ(tree_.GetArenaBytes(), 0);
}

}  // namespace
}  // namespace ridgeway
