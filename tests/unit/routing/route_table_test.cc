#include "routing/route_table.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <array>

#include "unit/routing/test_routes.h"

namespace ridgeway {
namespace {

const std::array<std::string, 5> kPrefixes = {"/", "/a", "/a/b", "/ab", "/a/b/c"};
constexpr int kStepBitCount = 29;  // Generated ranges are unions of eighths.

std::vector<pb::Route> GenerateReports() {
  std::map<std::tuple<ShardId, EntryId, NameHash>, pb::Route> reports;
  for (uint64_t version = *rc::gen::inRange(1, 30); version > 0; --version) {
    const uint64_t first_step = *rc::gen::resize(100, rc::gen::inRange(0, 8));
    const uint64_t end_step = *rc::gen::resize(100, rc::gen::inRange<uint64_t>(first_step + 1, 9));
    const pb::Route route = MakeRoute(*rc::gen::elementOf(kPrefixes), *rc::gen::element(1, 2, 3, 4),
                                      *rc::gen::element(1, 2, 3), version,
                                      {static_cast<NameHash>(first_step << kStepBitCount),
                                       static_cast<NameHash>((end_step << kStepBitCount) - 1)});
    reports[{route.shard(), route.directory_id(), route.first_hash()}] = route;
  }
  std::vector<pb::Route> routes;
  routes.reserve(reports.size());
  for (const auto& [key, route] : reports) routes.push_back(route);
  return routes;
}

// The model of FindRoute, by exhaustive search. Returns 0 if there is no route.
uint64_t FindExpectedVersion(const std::vector<pb::Route>& reports, const RouteKey& key) {
  std::pair<size_t, uint64_t> best;
  for (const pb::Route& route : reports) {
    if (!HasPathPrefix(key.directory, route.prefix())) continue;
    const NameHash hash = GetFragmentHash(kTestHashSeed, key, route.prefix());
    const bool is_superseded = std::ranges::any_of(reports, [&](const pb::Route& other) {
      return other.directory_id() == route.directory_id() && other.version() > route.version() &&
             ToCompactRoute(other).range.Contains(hash);
    });
    if (!is_superseded && ToCompactRoute(route).range.Contains(hash)) {
      best = std::max(best, {route.prefix().size(), route.version()});
    }
  }
  return best.second;
}

void AssertMatchesModel(const RouteTable& table, const std::vector<pb::Route>& reports) {
  for (const std::string& directory : kPrefixes) {
    for (NameHash step = 0; step < 8; ++step) {
      for (const NameHash hash : {step << kStepBitCount, ((step + 1) << kStepBitCount) - 1}) {
        const RouteKey key{directory, hash};
        RC_ASSERT(table.FindRoute(key).value_or(pb::Route()).version() ==
                  FindExpectedVersion(reports, key));
      }
    }
  }
}

RC_GTEST_PROP(RouteTableProperty, MatchesModelAfterEachChange, ()) {
  RouteTable table(kTestHashSeed);
  std::vector<pb::Route> reports;
  for (const pb::Route& route : GenerateReports()) {
    table.PutRoute(route);
    reports.push_back(route);
    AssertMatchesModel(table, reports);
  }
  for (const ShardId shard : {2, 1, 3}) {
    for (const pb::Route& route : table.GetShardRoutes(shard)) {
      table.RemoveRoute(shard, route.directory_id(), route.first_hash());
    }
    std::erase_if(reports, [&](const pb::Route& route) { return route.shard() == shard; });
    AssertMatchesModel(table, reports);
  }
  RC_ASSERT(table.GetAllRoutes().empty());
}

RC_GTEST_PROP(RouteTableProperty, PagesHaveEachRouteOnce, ()) {
  RouteTable table(kTestHashSeed);
  for (const pb::Route& route : GenerateReports()) table.PutRoute(route);
  pb::Route previous;
  for (const pb::Route& expected : table.GetAllRoutes()) {
    const std::vector<pb::Route> page = table.GetRoutesAfter(previous, /*max_bytes=*/1);
    RC_ASSERT(page.size() == 1U);
    RC_ASSERT(page[0].SerializeAsString() == expected.SerializeAsString());
    previous = page[0];
  }
  RC_ASSERT(table.GetRoutesAfter(previous, /*max_bytes=*/1).empty());
}

// Work that is quadratic in the fragment count does not finish at this size.
TEST(RouteTableTest, RenamesADirectoryWithManyFragments) {
  constexpr NameHash kFragmentCount = 300'000;
  RouteTable table(kTestHashSeed);
  for (NameHash hash = 0; hash < kFragmentCount; ++hash) {
    table.PutRoute(MakeRoute("/old", 10, 1 + hash % 2, 1, {hash, hash}));
  }
  for (NameHash hash = 0; hash < kFragmentCount; hash += 2) {
    table.PutRoute(MakeRoute("/new", 10, 1, 2, {hash, hash}));
  }
  EXPECT_EQ(table.FindFragments("/old").size(), kFragmentCount / 2);
  EXPECT_EQ(table.FindFragments("/new").size(), kFragmentCount / 2);
}

TEST(RouteTableTest, MatchesWholeComponents) {
  RouteTable table(kTestHashSeed);
  table.PutRoute(MakeRoute("/", kRootId, 1));
  table.PutRoute(MakeRoute("/a", 10, 2));
  EXPECT_EQ(FindShard(table, {"/a/x"}), 2);
  EXPECT_EQ(FindShard(table, {"/ab"}), 1);
}

TEST(RouteTableTest, RenameHidesFormerPrefix) {
  RouteTable table(kTestHashSeed);
  table.PutRoute(MakeRoute("/old", 10, 2, 1));
  table.PutRoute(MakeRoute("/new", 10, 3, 2));
  EXPECT_TRUE(table.FindFragments("/old").empty());
  EXPECT_EQ(table.FindFragments("/new").size(), 1);
  EXPECT_EQ(table.GetShardRoutes(2).size(), 1);
}

TEST(RouteTableTest, IgnoresMalformedRoutes) {
  RouteTable table(kTestHashSeed);
  table.PutRoute(MakeRoute("relative", 10, 2));
  table.PutRoute(MakeRoute("/a", 10, 0));
  table.PutRoute(MakeRoute("/a", 10, 2, 1, {9, 8}));
  EXPECT_EQ(table.GetRouteCount(), 0);
}

TEST(RouteTableTest, CorrectionForManyFragmentsFitsAReply) {
  RouteTable table(kTestHashSeed);
  const std::string prefix = "/" + std::string(kMaxNameBytes, 'p');
  for (NameHash hash = 0; hash < 1024; ++hash)
    table.PutRoute(MakeRoute(prefix, 10, 2, 1, {hash, hash}));
  pb::RouteUpdate update;
  table.AddRoutes({prefix, 700}, {.role = Role::kAdmin}, update);
  ASSERT_EQ(update.table_routes_size(), 1);
  EXPECT_EQ(update.table_routes(0).first_hash(), 700);
}

TEST(RouteTableTest, CorrectionRespectsGrants) {
  RouteTable table(kTestHashSeed);
  table.PutRoute(MakeRoute("/granted", 10, 2, 1, {0, 99}));
  table.PutRoute(MakeRoute("/granted", 10, 3, 1, {100, kMaxNameHash}));
  table.PutRoute(MakeRoute("/secret", 11, 4));
  const Principal principal{.grants = {{"/granted"}}};
  pb::RouteUpdate update;
  table.AddRoutes({"/secret/f"}, principal, update);
  EXPECT_EQ(update.table_routes_size(), 0);
  table.AddRoutes({"/granted/f"}, principal, update);
  EXPECT_EQ(update.table_routes_size(), 2);
}

}  // namespace
}  // namespace ridgeway
