#include "routing/route_search.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <set>

#include "unit/routing/test_routes.h"

namespace ridgeway {
namespace {

void InsertRoute(PrefixTable& table, PrefixHash prefix_hash, const CompactRoute& route) {
  table.FindOrAddFragments(prefix_hash).Insert(route, [](const CompactRoute&) { return true; });
}

// The hashes have only four slots and four tags, so most probes collide.
RC_GTEST_PROP(PrefixTableProperty, MatchesAMap,
              (uint64_t random, const std::vector<std::pair<uint8_t, bool>>& steps)) {
  const auto get_hash = [](uint64_t key) { return key << 62 | key << 16 | (0xffff - key / 64); };
  PrefixTable table(random);
  std::set<int> expected_keys;
  for (const auto& [key, is_removed] : steps) {
    InsertRoute(table, get_hash(key), {.version = key});
    expected_keys.insert(key);
    if (!is_removed) continue;
    table.FindOrAddFragments(get_hash(key)).RemoveItem(0);
    expected_keys.erase(key);
  }
  for (uint64_t key = 0; key <= UINT8_MAX; ++key) {
    const FragmentList* const fragments = table.FindFragments(get_hash(key));
    const CompactRoute* const route = fragments == nullptr ? nullptr : fragments->Find(0);
    RC_ASSERT((route != nullptr) == expected_keys.contains(key));
    if (route != nullptr)
      RC_ASSERT(route->version == key && table.PrefetchDirectory(get_hash(key)));
  }
}

// Fragments of any width alternate with gaps, which belong to the ancestor.
RC_GTEST_PROP(RouteSearchProperty, FindsUnevenFragments,
              (const std::set<NameHash>& bounds, bool prefetches)) {
  constexpr ShardId kAncestorShard = 2;
  PrefixTable table(0);
  InsertRoute(table, HashPrefix("/a"), {.shard = kAncestorShard});
  table.FindOrAddFragments(HashPrefix("/a/b"));
  std::map<NameHash, ShardId> expected_shards;
  NameHash first_hash = 0;
  ShardId shard = kAncestorShard;
  for (const NameHash last_hash : bounds) {
    const bool is_gap = ++shard % 3 == 0;
    if (!is_gap) {
      InsertRoute(table, HashPrefix("/a/b/c"), {.range = {first_hash, last_hash}, .shard = shard});
    }
    expected_shards[first_hash] = expected_shards[last_hash] = is_gap ? kAncestorShard : shard;
    first_hash = last_hash + 1;
  }
  for (const auto& [hash, expected_shard] : expected_shards) {
    RouteSearch search(table, kTestHashSeed, {"/a/b/c", hash});
    if (prefetches) {
      search.PrefetchDirectory();
      search.PrefetchFragments();
    }
    RC_ASSERT(search.FindRoute().route.shard == expected_shard);
  }
}

}  // namespace
}  // namespace ridgeway
