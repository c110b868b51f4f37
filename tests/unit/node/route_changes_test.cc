#include "node/reporting/route_changes.h"

#include <gtest/gtest.h>

#include <random>

#include "base/path.h"

namespace ridgeway {
namespace {

constexpr ShardId kShard = 2;

class RouteChangesTest : public testing::Test {
 protected:
  void InsertPartition(EntryId directory_id, std::string prefix) {
    name_space_.InsertPartition({.prefix = std::move(prefix), .directory_id = directory_id});
  }

  pb::RouteDelta DiffAllRoutes() const {
    std::vector<pb::Route> routes;
    for (const Partition* partition : name_space_.partitions().FindBelow("/")) {
      routes.push_back(partition->GetRoute(kShard));
    }
    return map_.DiffRoutes(kShard, name_space_.version_clock() + 1, routes);
  }

  void UpdateMap() {
    pb::MapDelta delta;
    delta.set_version(map_.version() + 1);
    *delta.add_changes()->mutable_routes() = DiffAllRoutes();
    map_.ApplyDelta(delta);
  }

  ClusterMap map_;
  Namespace name_space_{kShard, /*hash_seed=*/1};
};

TEST_F(RouteChangesTest, EqualsTheFullDiffAfterRandomChanges) {
  const std::string prefixes[] = {"/a", "/b", FormatTrashRootPath(kShard) + "/a",
                                  "/" + std::string(kMaxPathBytes, 'p')};
  std::mt19937 random(1);
  UpdateMap();
  for (int step = 0; step < 3000; ++step) {
    const EntryId directory_id = 1 + random() % 40;
    if (Partition* partition = name_space_.partitions().FindByDirectory(directory_id, 0)) {
      name_space_.ExtractPartition(*partition);
    } else {
      InsertPartition(directory_id, prefixes[random() % std::size(prefixes)]);
    }
    name_space_.ObserveVersion(name_space_.version_clock() + random() % 2);
    const std::optional<pb::RouteDelta> delta = DiffChangedRoutes(map_, name_space_);
    ASSERT_TRUE(delta.has_value()) << "step " << step;
    ASSERT_EQ(delta->DebugString(), DiffAllRoutes().DebugString()) << "step " << step;
    if (random() % 8 == 0) UpdateMap();
  }
}

TEST_F(RouteChangesTest, NeedsTheFullDiffIfTheChangeLogStartsAfterTheMap) {
  EXPECT_FALSE(DiffChangedRoutes(map_, name_space_));
  UpdateMap();
  for (EntryId id = 1; id <= 1024; ++id) InsertPartition(id, "/a");
  EXPECT_EQ(DiffChangedRoutes(map_, name_space_).value().added_size(), 1024);
  InsertPartition(1025, "/a");
  EXPECT_FALSE(DiffChangedRoutes(map_, name_space_));

  UpdateMap();
  name_space_.ClearChangeLog();
  InsertPartition(1026, "/a");
  EXPECT_FALSE(DiffChangedRoutes(map_, name_space_));

  UpdateMap();
  const uint64_t version = name_space_.version_clock();
  InsertPartition(1027, "/a");
  EXPECT_EQ(name_space_.ListPartitionChanges(version), std::set{PartitionKey(1027, 0)});
}

TEST_F(RouteChangesTest, NeedsTheFullDiffForAChangeOfSeveralParts) {
  UpdateMap();
  for (EntryId id = 1; id <= 100; ++id) InsertPartition(id, "/" + std::string(4000, 'p'));
  EXPECT_FALSE(DiffChangedRoutes(map_, name_space_));
  UpdateMap();
  for (Partition* partition : name_space_.partitions().FindBelow("/")) {
    name_space_.ExtractPartition(*partition);
  }
  EXPECT_FALSE(DiffChangedRoutes(map_, name_space_));
}

}  // namespace
}  // namespace ridgeway
