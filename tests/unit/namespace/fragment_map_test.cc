#include "namespace/fragment_map.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace ridgeway {
namespace {

TEST(FragmentMapTest, AgreesWithOneValueForEachHash) {
  constexpr NameHash kHashCount = 32;
  std::mt19937 random(1);
  FragmentMap map;
  std::array<uint64_t, kHashCount> versions{};
  for (int step = 0; step < 5000; ++step) {
    const NameHash first = random() % kHashCount;
    const HashRange range{first, static_cast<NameHash>(first + random() % (kHashCount - first))};
    const uint64_t version = 1 + random() % 20;
    const bool is_removal = random() % 2 == 0;
    is_removal ? map.Remove(range, version) : map.Assign({range, 1, version});
    for (NameHash hash = 0; hash < kHashCount; ++hash) {
      if (range.Contains(hash) && versions[hash] <= version) {
        versions[hash] = is_removal ? 0 : version;
      }
      const Fragment* found = map.Find(hash);
      ASSERT_EQ(found == nullptr ? 0 : found->version, versions[hash]);
    }
  }
}

TEST(FragmentMapTest, DetectsGapOfOneHash) {
  FragmentMap map;
  map.Assign({{0, 9}, 1, 1});
  map.Assign({{11, kMaxNameHash}, 2, 1});
  EXPECT_FALSE(map.CoversAllHashes());
  map.Assign({{10, 10}, 3, 1});
  EXPECT_TRUE(map.CoversAllHashes());
}

}  // namespace
}  // namespace ridgeway
