#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <map>
#include <random>

#include "routing/route_cache.h"
#include "unit/routing/test_routes.h"

namespace ridgeway {
namespace {

// The first cache keeps new hints in its HintTable, and the second never uses that.
class HintTableTest : public testing::TestWithParam<uint32_t> {
 protected:
  static constexpr uint32_t kDirectoryCount = 3000;

  std::string GeneratePath() {
    const uint32_t index = random_() % kDirectoryCount;
    return index < 20 ? fmt::format("/{}", index) : fmt::format("/{}/{}", index % 20, index);
  }

  std::vector<CompactRoute> GenerateHints() {
    const uint64_t count = std::array{1, 1, 2, 4, 64}[random_() % 5];
    const uint64_t width = (uint64_t{1} << 32) / count;
    std::vector<CompactRoute> hints;
    for (uint64_t index = 0; index < count; ++index) {
      if (count > 1 && random_() % 4 == 0) continue;
      hints.push_back({.directory_id = kHintDirectoryId,
                       .range = {static_cast<NameHash>(index * width),
                                 static_cast<NameHash>((index + 1) * width - 1)},
                       .shard = static_cast<ShardId>(1 + random_() % 9)});
    }
    return hints;
  }

  void AddScope() {
    std::map<PrefixHash, std::vector<CompactRoute>> hints;
    for (int count = 0; count < 200; ++count) hints[HashPrefix(GeneratePath())] = GenerateHints();
    std::vector<DirectoryRoutes> directories;
    directories.reserve(hints.size());
    for (const auto& [hash, fragments] : hints) directories.push_back({hash, fragments});
    pb::RouteScope scope;
    scope.set_packed_hints(EncodeRouteHints(directories));
    for (RouteCache& cache : caches_) {
      cache.EvictIfFull();
      const auto insert_route = [&](PrefixHash hash, const CompactRoute& route) {
        cache.InsertRoute(hash, route, RouteCache::Source::kTable);
      };
      compact_count_ += cache.AddScope(scope, insert_route, &cache == caches_.data());
    }
  }

  void CompareAndChangeRoute() {
    const std::string path = GeneratePath();
    const RouteKey key{path, static_cast<NameHash>(random_())};
    const RouteChoice choice = caches_[1].FindRoute(kTestHashSeed, key);
    RouteSearch search(caches_[0].routes(), kTestHashSeed, key);
    if (random_() % 2 == 0) {
      search.PrefetchDirectory();
      search.PrefetchFragments();
    }
    const RouteChoice compact_choice = search.FindRoute();
    ASSERT_EQ(compact_choice.prefix_hash, choice.prefix_hash);
    ASSERT_EQ(compact_choice.hash, choice.hash);
    ASSERT_EQ(compact_choice.route, choice.route);
    const uint32_t action = random_() % 40;
    for (RouteCache& cache : caches_) {
      if (action == 0) cache.RemoveRoute(choice);
      if (action == 1) cache.MarkWithdrawn(choice.prefix_hash, choice.route);
      if (action == 2) cache.RemoveHidingRoutes(kTestHashSeed, key, MakeRoute("/", kRootId, 1));
      if (action == 3) {
        cache.InsertRoute(HashPrefix(path),
                          {.directory_id = 7, .version = 1, .range = {0, key.hash}},
                          RouteCache::Source::kShard);
      }
    }
    ASSERT_EQ(caches_[0].IsWithdrawn(choice), caches_[1].IsWithdrawn(choice));
    ASSERT_EQ(caches_[0].GetRouteCount(), caches_[1].GetRouteCount());
  }

  std::mt19937 random_{GetParam()};
  const size_t max_route_count_ = GetParam() % 2 == 0 ? 10'000 : 1'000'000;
  std::array<RouteCache, 2> caches_{RouteCache(max_route_count_), RouteCache(max_route_count_)};
  size_t compact_count_ = 0;
};

TEST_P(HintTableTest, ChangesNoRouteOfACache) {
  for (int round = 0; round < 30; ++round) {
    AddScope();
    for (int count = 0; count < 500; ++count) ASSERT_NO_FATAL_FAILURE(CompareAndChangeRoute());
  }
  EXPECT_GT(compact_count_, 1000U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HintTableTest, testing::Range(0U, 8U));

}  // namespace
}  // namespace ridgeway
