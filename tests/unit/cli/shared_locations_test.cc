#include "admin/garbage/shared_locations.h"

#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>

#include "base/check.h"

namespace ridgeway {
namespace {

using Files = std::map<std::string, std::vector<Location>>;  // By name, in the root.
using testing::ElementsAre;

Result<SharedLocations> SearchFiles(const Files& files, const SharingLimits& limits) {
  const auto walk_owners = [&](OwnerVisitor visit) {
    for (const auto& [name, locations] : files)
      RIDGEWAY_RETURN_IF_ERROR(visit("/", name, locations, name.starts_with("marked")));
    return Status();
  };
  return FindSharedLocations(walk_owners, limits);
}

TEST(SharedLocationsTest, AgreesWithAModelForEachRunLength) {
  using PathsByLocation = std::map<std::pair<uint32_t, uint64_t>, std::set<std::string>>;
  std::mt19937_64 random(1);
  Files files;
  PathsByLocation expected;
  for (int count = 0; count < 30'000; ++count) {
    const std::string name = std::to_string(random() % 10'000);
    const Location location{static_cast<uint32_t>(random() % 3),
                            (random() % 200) << 56 | random() % 200};
    files[name].push_back(location);
    expected[{location.server, location.object}].insert("/" + name);
  }
  std::erase_if(expected, [](const auto& item) { return item.second.size() < 2; });
  for (const size_t run_length : {1, 7, 4096, 10'000, 100'000}) {
    const Result<SharedLocations> shared = SearchFiles(files, {SIZE_MAX, SIZE_MAX, run_length});
    ASSERT_TRUE(shared.ok()) << shared.status().ToString();
    PathsByLocation actual;
    for (const auto& [location, owner_count, paths] : shared->listed) {
      EXPECT_EQ(owner_count, paths.size());
      actual[{location.server, location.object}].insert(paths.begin(), paths.end());
    }
    EXPECT_EQ(actual, expected) << run_length;
    EXPECT_TRUE(shared->IsComplete());
  }
}

TEST(SharedLocationsTest, FileThatRepeatsALocationIsOneOwner) {
  EXPECT_TRUE(
      SearchFiles({{"a", {{0, 0}, {1, 0}, {0, 0}}}, {"b", {{0, 1}}}, {"c", {}}}, {})->empty());
}

TEST(SharedLocationsTest, CountsOnlyLocationsWithAnUnmarkedOwner) {
  const Result<SharedLocations> shared = SearchFiles({{"marked1", {{7, 1}, {7, 2}}},
                                                      {"marked2", {{7, 1}}},
                                                      {"a", {{7, 2}, {7, 3}}},
                                                      {"b", {{7, 3}}}},
                                                     {.run_length = 2});
  EXPECT_EQ(shared->count, 2U);
  EXPECT_THAT(shared->partly_marked, ElementsAre(Location{7, 2}));
}

TEST(SharedLocationsTest, FindsQueuedLocationsOfFilesBeyondTheBuffer) {
  const SharingLimits limits{.listed_location_count = 1, .run_length = 2048};
  LocationCounter counter(limits.run_length);
  for (uint64_t index = 0; index < 20'000; ++index)
    ASSERT_TRUE(counter.AddLocation({7, index / 2}, LocationCounter::Holder::kQueueEntry).ok());
  const std::vector<Location> locations = {{7, 9'999}, {7, 10'000}, {7, 5}, {8, 5}};
  const auto walk_owners = [&](OwnerVisitor visit) { return visit("/", "a", locations, false); };
  const Result<OwnerCounts> counts = CountOwners(walk_owners, limits, counter);
  EXPECT_TRUE(counts->shared.empty());
  EXPECT_EQ(counts->queued.count, 2U);
  EXPECT_THAT(counts->queued.listed,
              ElementsAre(testing::Field(&SharedLocation::location, Location{7, 5})));
}

TEST(SharedLocationsTest, CountsWhatExceedsTheLimits) {
  const std::vector<Location> locations = {{7, 1}, {7, 2}, {7, 3}, {7, 4}};
  const Result<SharedLocations> shared =
      SearchFiles({{"a", locations}, {"b", locations}, {"c", locations}},
                  {.listed_location_count = 2, .additional_path_count = 1});
  EXPECT_FALSE(shared->IsComplete());
  EXPECT_THAT(DescribeSharedLocations(*shared),
              ElementsAre(R"(3 files have the location 7:1: "/a", "/b", "/c")",
                          R"(3 files have the location 7:2: "/a", "/b", and 1 more)",
                          "2 further locations are shared"));
}

}  // namespace
}  // namespace ridgeway
