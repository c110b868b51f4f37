#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>
#include <set>

#include "routing/packed_locations.h"
#include "routing/route_cache.h"
#include "unit/routing/test_routes.h"

namespace ridgeway {
namespace {

const Principal kAdmin{.role = Role::kAdmin};

pb::RouteScope LoadScope(const RouteTable& table, const RouteKey& key, const Principal& principal,
                         RouteCache& cache, uint32_t max_route_count = 0) {
  pb::RouteUpdate update;
  table.AddRouteScope(key, principal, update, max_route_count);
  cache.EvictIfFull();
  cache.AddScope(update.scope(), [&](PrefixHash hash, const CompactRoute& route) {
    cache.InsertRoute(hash, route, RouteCache::Source::kTable);
  });
  EXPECT_TRUE(cache.IsCovered(kTestHashSeed, key));
  return update.scope();
}

// Each directory has one route, and belongs to one of 13 datasets.
class LargeTable {
 public:
  explicit LargeTable(int route_count) {
    table.PutRoute(MakeRoute("/", kRootId, 1));
    for (int index = 0; index < route_count; ++index) {
      paths_.push_back(fmt::format("/data/{}/{}", index % 13, index));
      table.PutRoute(
          MakeRoute(paths_.back(), MakeEntryId(1 + index % 384, 100 + index), 1 + index % 384));
    }
  }

  // Routes uniformly random keys as a client does.
  void RouteKeys(int key_count, RouteCache& cache) {
    for (int index = 0; index < key_count; ++index) {
      const RouteKey key{paths_[random_() % paths_.size()]};
      if (!cache.IsCovered(kTestHashSeed, key)) {
        pb::RouteScope scope =
            LoadScope(table, key, kAdmin, cache,
                      cache.IsTooSmall() ? kSmallScopeRouteCount : kMaxScopeRouteCount);
        scope.clear_shards();
        ++query_count;
        loaded_bytes += scope.ByteSizeLong();
      }
      ASSERT_EQ(cache.FindRoute(kTestHashSeed, key).route.shard, FindShard(table, key));
    }
  }

  RouteTable table{kTestHashSeed};
  int query_count = 0;
  size_t loaded_bytes = 0;

 private:
  std::vector<std::string> paths_;
  std::mt19937 random_{1};  // NOLINT(bugprone-random-generator-seed): the test is deterministic.
};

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
  for (const auto& [directory_count, max_query_count] : {std::pair(140, 1), std::pair(1000, 10)}) {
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
  int collision_count = 0;
  int query_count = 0;
  for (int index = 0; index < kDirectoryCount; ++index) {
    const std::string path = fmt::format("/users/{}/file", index);
    if (!cache.IsCovered(kTestHashSeed, {path})) {
      const pb::RouteScope scope = LoadScope(table, {path}, kAdmin, cache);
      // An encoder covers an aligned sixteenth of the hashes.
      ASSERT_EQ(scope.first_hash() >> 28, scope.last_hash() >> 28);
      ++query_count;
    }
    if (cache.FindRoute(kTestHashSeed, {path}).route.shard != 1U + index % 50) ++collision_count;
  }
  EXPECT_LE(collision_count, 3);  // The length of a PrefixKey gives 1.2 on average.
  EXPECT_LE(query_count, kDirectoryCount / 750);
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

// The table has nested boundaries, gaps, and directories with more fragments than a scope holds.
TEST(RouteScopeTest, EachEncodingFollowsRandomChanges) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed): the test is deterministic.
  const auto generate_path = [&] {
    std::string path;
    for (const uint32_t name_count : {2U, 40U, 100U}) {
      path += fmt::format("/{}", random() % name_count);
      if (random() % 4 == 0) break;
    }
    return path;
  };
  RouteTable table(kTestHashSeed);
  table.PutRoute(MakeRoute("/", kRootId, 1));
  for (uint64_t version = 1; version <= 12'000; ++version) {
    const std::string path = generate_path();
    const NameHash first_hash = random() % 8192 << 19;
    const HashRange range = path.size() > 5 && random() % 2 == 0
                                ? HashRange()
                                : HashRange{first_hash, first_hash + (1U << 19) - 1};
    table.PutRoute(MakeRoute(path, HashPrefix(path), 1 + random() % 1000, version, range));
    if (version % 100 != 0) continue;
    for (const uint32_t max_route_count : {0U, kSmallScopeRouteCount, kMaxScopeRouteCount}) {
      RouteCache cache(65536);
      LoadScope(table, {path, first_hash}, kAdmin, cache, max_route_count);
      for (int index = 0; index < 200; ++index) {
        const std::string other_path = index == 0 ? path : generate_path();
        const RouteKey key{other_path, index == 0 ? first_hash : static_cast<NameHash>(random())};
        if (!cache.IsCovered(kTestHashSeed, key)) continue;
        ASSERT_EQ(cache.FindRoute(kTestHashSeed, key).route.shard, FindShard(table, key))
            << other_path;
      }
    }
  }
}

TEST(RouteScopeTest, FirstQueryGetsATableThatFitsOneScope) {
  for (const int route_count : {800, 1300}) {
    RouteCache cache(65536);
    LoadScope(LargeTable(route_count).table, {"/data/0/0"}, kAdmin, cache, kSmallScopeRouteCount);
    EXPECT_EQ(cache.IsFullyCovered(), route_count == 800);
  }
}

TEST(RouteScopeTest, HintsTakeUnderFiveBytesARoute) {
  LargeTable large(20'500);
  RouteCache cache(65536);
  large.RouteKeys(20'000, cache);
  EXPECT_LT(large.loaded_bytes, 20'500 * 5);
  EXPECT_LE(large.query_count, 30);
}

TEST(ScopeCacheTest, ChangeDiscardsOnlyTheScopesThatHaveTheRoute) {
  ScopeCache cache(kTestHashSeed);
  const NameHash hash = HashName(kTestHashSeed, "b");
  for (const std::string_view directory : {"/", "/a", "/a/b", "/c"}) {
    for (const NameHash first : {hash, hash + 1})
      cache.AddEntry(directory, {.range = {first, first}});
  }
  cache.InvalidatePrefix("/a/b");
  EXPECT_EQ(cache.FindEntry("/a", hash, false), nullptr);
  EXPECT_EQ(cache.FindEntry("/a/b", hash + 1, false), nullptr);
  for (const std::string_view directory : {"/", "/a", "/c"}) {
    EXPECT_NE(cache.FindEntry(directory, hash + 1, false), nullptr) << directory;
  }
}

// Emptying the cache would load the whole table again and again.
TEST(RouteCacheTest, TableAboveTheLimitCostsOnlyItsExcess) {
  LargeTable large(22'000);
  RouteCache cache(20'000);
  large.RouteKeys(20'000, cache);
  EXPECT_LE(cache.GetRouteCount(), 20'000 + kMaxScopeRouteCount);
  EXPECT_GT(cache.GetRouteCount(), 17'000);
  EXPECT_LT(large.query_count, 20'000 / 4);
  EXPECT_LT(large.loaded_bytes, 20'000 * 60);
}

TEST(RouteCacheTest, FullCacheForgetsRoutesTogetherWithScopes) {
  RouteCache cache(2);
  pb::RouteScope scope;
  scope.set_last_hash(kMaxNameHash);
  cache.AddScope(scope, [](PrefixHash, const CompactRoute&) {});
  for (const PrefixHash hash : {1, 2}) cache.InsertRoute(hash, {}, RouteCache::Source::kTable);
  cache.EvictIfFull();
  EXPECT_EQ(cache.GetRouteCount(), 0);
  EXPECT_FALSE(cache.IsCovered(kTestHashSeed, {"/a"}));
}

RC_GTEST_PROP(RouteHintsProperty, DecodesOnlyValidRoutes, (const std::string& input)) {
  DecodeRouteHints(input,
                   [](PrefixHash, const CompactRoute& route) { RC_ASSERT(IsValidRoute(route)); });
}

RC_GTEST_PROP(RouteHintsProperty, RoundTrips, (PrefixKey key, const std::set<NameHash>& cuts)) {
  std::vector<CompactRoute> routes;
  NameHash first_hash = 0;
  for (const NameHash cut : cuts) {
    if (cut % 3 != 0)
      routes.push_back({kHintDirectoryId, 0, {first_hash, cut}, 1 + cut % kMaxShard});
    first_hash = cut + 1;
  }
  if (key % 2 == 0 && !cuts.contains(kMaxNameHash))
    routes.push_back({kHintDirectoryId, 0, {first_hash, kMaxNameHash}});
  std::vector<CompactRoute> decoded_routes;
  RC_ASSERT(DecodeRouteHints(EncodeRouteHints({{key, routes}}),
                             [&](PrefixHash hash, const CompactRoute& route) {
                               RC_ASSERT(hash == GetPrefixKey(key));
                               decoded_routes.push_back(route);
                             }));
  RC_ASSERT(decoded_routes == routes);
}

TEST(PackedLocationsTest, KeepsAddressesAndLeaders) {
  pb::RouteUpdate update;
  for (const ShardId shard : {1, 2, 1000}) {
    pb::GroupLocation& location = *update.add_groups();
    location.set_group(shard);
    location.set_leader(shard % 4);
    for (const char* address : {"192.0.2.1:7000", "[2001:db8::1]:7002"}) {
      pb::ReplicaLocation& replica = *location.add_replicas();
      replica.set_node(location.replicas_size());
      replica.set_address(address);
    }
  }
  const std::string expected = update.SerializeAsString();
  PackLocations(update);
  pb::RouteUpdate truncated = update;
  UnpackLocations(update);
  EXPECT_EQ(update.SerializeAsString(), expected);
  truncated.mutable_packed_locations()->pop_back();
  UnpackLocations(truncated);
  EXPECT_EQ(truncated.groups_size(), 2);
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
