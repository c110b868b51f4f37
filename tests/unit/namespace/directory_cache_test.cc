#include "namespace/directory_cache.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <string>

namespace ridgeway {
namespace {

constexpr uint64_t kLargeEntryCount = 100'000'000;

EntryKey MakeKey(DirectoryKey parent, std::string_view name) {
  return {parent, HashName(1, name), name};
}

// Returns 0 if `key` is not cached.
EntryId FindId(const DirectoryCache& cache, const EntryKey& key) {
  const DirectoryCache::Directory* directory = cache.FindPrimary(key);
  if (directory == nullptr) directory = cache.FindSecondary(key);
  return directory == nullptr ? 0 : directory->id;
}

TEST(DirectoryCacheTest, NeverReturnsAnInvalidatedEntryWhileItGrowsAndShrinks) {
  DirectoryCache cache;
  std::map<std::pair<DirectoryKey, std::string>, EntryId> model;
  std::mt19937_64 random(1);
  for (const uint64_t entry_count : {uint64_t{10}, kLargeEntryCount, uint64_t{1000}}) {
    for (EntryId id = 1; id < 300'000; ++id) {
      const std::string name = std::to_string(random() % 10'000);
      const EntryKey key = MakeKey(1 + random() % 4, name);
      EntryId& expected_id = model[{key.directory, name}];
      const EntryId cached_id = FindId(cache, key);
      ASSERT_TRUE(cached_id == 0 || cached_id == expected_id);
      expected_id = random() % 3 == 0 ? 0 : id;
      expected_id == 0 ? cache.Invalidate(key) : cache.Insert(key, {id, id}, entry_count);
      ASSERT_EQ(FindId(cache, key), expected_id);
    }
  }
}

TEST(DirectoryCacheTest, KeepsDistinctAndRepeatedNamesWhileItGrows) {
  constexpr EntryId kDirectoryCount = 40'000;
  for (const EntryId name_count : {EntryId{1}, kDirectoryCount}) {
    DirectoryCache cache;
    for (EntryId id = 1; id <= kDirectoryCount; ++id) {
      cache.Insert(MakeKey(MakeEntryId(1, id), std::to_string(id % name_count)), {id, id},
                   kLargeEntryCount);
    }
    size_t hit_count = 0;
    for (EntryId id = 1; id <= kDirectoryCount; ++id) {
      hit_count +=
          FindId(cache, MakeKey(MakeEntryId(1, id), std::to_string(id % name_count))) == id;
    }
    EXPECT_GT(hit_count, kDirectoryCount * 85 / 100) << name_count << " names";
  }
}

}  // namespace
}  // namespace ridgeway
