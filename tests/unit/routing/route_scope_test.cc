#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "routing/route_cache.h"
#include "unit/routing/test_routes.h"

namespace ridgeway {
namespace {

const Principal kAdmin{.role = Role::kAdmin};

pb::RouteScope LoadScope(const RouteTable& table, const RouteKey& key, const Principal& principal,
                         RouteCache& cache) {
  pb::RouteUpdate update;
  table.AddRouteScope(key, principal, update);
  const pb::RouteScope& scope = update.scope();
  EXPECT_TRUE(DecodePackedRoutes(scope.packed_routes(), [&](PrefixHash hash, const auto& route) {
    cache.InsertRoute(hash, route, RouteCache::Source::kTable);
  }));
  cache.AddScope(scope.prefix_hash(), {scope.first_hash(), scope.last_hash()});
  return scope;
}

// One child of the root has several times as many boundaries as one scope holds.
TEST(RouteScopeTest, CoveredKeysRouteLikeTheTable) {
  RouteTable table(kTestHashSeed);
  table.PutRoute(MakeRoute("/", kRootId, 1));
  for (int index = 0; index < 3000; ++index) {
    const std::string prefix = fmt::format("/users/{}/data", index);
    table.PutRoute(MakeRoute(prefix, 100 + index, 2 + index % 500, 1, {0, 1U << 31}));
    table.PutRoute(MakeRoute(prefix, 100 + index, 3, 1, {(1U << 31) + 1, kMaxNameHash}));
  }
  RouteCache cache(65536);
  int query_count = 0;
  for (int index = 0; index < 4000; ++index) {
    for (const std::string& path : {fmt::format("/users/{0}/data/{0}", index),
                                    fmt::format("/other{}", index), std::string("/users")}) {
      const RouteKey key{path};
      if (!cache.IsCovered(kTestHashSeed, key)) {
        EXPECT_LT(LoadScope(table, key, kAdmin, cache).ByteSizeLong(), 20 << 10);
        ++query_count;
      }
      ASSERT_TRUE(cache.IsCovered(kTestHashSeed, key)) << path;
      ASSERT_EQ(cache.FindRoute(kTestHashSeed, key).route.shard, FindShard(table, key)) << path;
    }
  }
  EXPECT_LE(query_count, 30);
}

TEST(RouteScopeTest, FillsEachScope) {
  for (const auto& [directory_count, max_query_count] : {std::pair(140, 1), std::pair(1000, 7)}) {
    RouteTable table(kTestHashSeed);
    for (int index = 0; index < directory_count; ++index) {
      for (NameHash fragment = 0; fragment < 16; ++fragment) {
        table.PutRoute(MakeRoute(fmt::format("/{}", index), 100 + index, 1 + fragment, 1,
                                 {fragment << 28, ((fragment + 1) << 28) - 1}));
      }
    }
    RouteCache cache(65536);
    int query_count = 0;
    for (int index = 0; index < directory_count; ++index) {
      const std::string path = fmt::format("/{}/file", index);
      if (cache.IsCovered(kTestHashSeed, {path})) continue;
      EXPECT_LT(LoadScope(table, {path}, kAdmin, cache).ByteSizeLong(), 20 << 10);
      ++query_count;
    }
    EXPECT_EQ(cache.GetRouteCount(), table.GetRouteCount());
    EXPECT_LE(query_count, max_query_count);
  }
}

TEST(RouteScopeTest, QueryOfALargeTableEncodesOnlyNearbyRoutes) {
  constexpr int kDirectoryCount = 200'000;
  RouteTable table(kTestHashSeed);
  for (int index = 0; index < kDirectoryCount; ++index) {
    table.PutRoute(MakeRoute(fmt::format("/users/{}", index), 100 + index, 1 + index % 50));
  }
  RouteCache cache(size_t{2} * kDirectoryCount);
  int query_count = 0;
  for (int index = 0; index < kDirectoryCount; ++index) {
    const std::string path = fmt::format("/users/{}/file", index);
    if (!cache.IsCovered(kTestHashSeed, {path})) {
      const pb::RouteScope scope = LoadScope(table, {path}, kAdmin, cache);
      // An encoder covers an aligned sixteenth of the hashes.
      ASSERT_EQ(scope.first_hash() >> 28, scope.last_hash() >> 28);
      ++query_count;
    }
    ASSERT_EQ(cache.FindRoute(kTestHashSeed, {path}).route.shard, 1 + index % 50) << path;
  }
  EXPECT_LE(query_count, kDirectoryCount / 1000);
}

TEST(RouteScopeTest, OmitsRoutesOutsideGrants) {
  RouteTable table(kTestHashSeed);
  table.PutRoute(MakeRoute("/", kRootId, 1));
  table.PutRoute(MakeRoute("/team/a/big", 10, 2));
  table.PutRoute(MakeRoute("/team/b", 11, 3));
  RouteCache cache(100);
  const pb::RouteScope scope = LoadScope(table, {"/team/a/f"}, {.grants = {{"/team/a"}}}, cache);
  EXPECT_EQ(std::vector(scope.shards().begin(), scope.shards().end()), std::vector({1U, 2U}));
  EXPECT_TRUE(cache.IsCovered(kTestHashSeed, {"/team/a/big/f"}));
  EXPECT_FALSE(cache.IsCovered(kTestHashSeed, {"/team/b"}));
}

TEST(RouteScopeTest, ReflectsTableChanges) {
  RouteTable table(kTestHashSeed);
  RouteCache cache(100);
  for (const ShardId shard : {2, 3}) {
    table.PutRoute(MakeRoute("/a", 10, shard, shard));
    LoadScope(table, {"/a"}, kAdmin, cache);
    EXPECT_EQ(cache.FindRoute(kTestHashSeed, {"/a/f"}).route.shard, shard);
  }
}

TEST(RouteCacheTest, FullCacheForgetsRoutesTogetherWithScopes) {
  RouteCache cache(2);
  cache.AddScope(kRootPrefixHash, {});
  for (const PrefixHash hash : {1, 2}) cache.InsertRoute(hash, {}, RouteCache::Source::kTable);
  cache.ClearIfFull();
  EXPECT_EQ(cache.GetRouteCount(), 0);
  EXPECT_FALSE(cache.IsCovered(kTestHashSeed, {"/a"}));
}

RC_GTEST_PROP(PackedRoutesProperty, DecodesOnlyValidRoutes, (const std::string& input)) {
  DecodePackedRoutes(input,
                     [](PrefixHash, const CompactRoute& route) { RC_ASSERT(IsValidRoute(route)); });
}

RC_GTEST_PROP(PackedRoutesProperty, RoundTrips, (const std::vector<uint32_t>& values)) {
  std::vector<CompactRoute> routes;
  routes.reserve(values.size());
  for (const uint32_t value : values) {
    routes.push_back(
        {value % 3, value, {value / 2, value % 2 ? value : kMaxNameHash}, value % 9 + 1});
  }
  std::string packed_routes;
  AppendPackedRoutes(5, routes, packed_routes);
  std::vector<CompactRoute> decoded_routes;
  RC_ASSERT(DecodePackedRoutes(packed_routes, [&](PrefixHash, const CompactRoute& route) {
    decoded_routes.push_back(route);
  }));
  RC_ASSERT(decoded_routes == routes);
}

}  // namespace
}  // namespace ridgeway
