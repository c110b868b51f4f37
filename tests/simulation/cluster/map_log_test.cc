#include <fmt/format.h>

#include "node/node_files.h"
#include "simulation/cluster/cluster_fixture.h"
#include "storage/node_file_names.h"

namespace ridgeway::simulation {
namespace {

class MapLogTest : public ClusterFixture {
 protected:
  Disk& GetDisk() { return cluster_->GetMachine(0).GetDisk(); }
  const ClusterMap& GetMap() { return cluster_->FindMember(0)->map_copy().map(); }

  // Returns an empty string for a missing file.
  std::string ReadFile(const std::string& name) {
    const auto file = GetDisk().Open(name, FileSystem::OpenMode::kExisting);
    return file.ok() ? *(*file)->Read(0, *(*file)->GetSize()) : "";
  }

  void AddRoutes(uint32_t route_count) {
    const std::string path = fmt::format("/{}", ++directory_count_);
    ASSERT_EQ(Await([&](auto done) { client_->Mkdir(path, {}, done); }), ErrorCode::kOk);
    ASSERT_TRUE(Split(path, route_count).ok());
    simulator_.RunFor(500ms);
  }

  // The map file is then much larger than the log.
  void StartClusterWithLog() {
    StartCluster({});
    for (int count = 0; count < 4; ++count) AddRoutes(64);
    simulator_.RunFor(10s);  // The first ticket key becomes active, which changes the settings.
    cluster_->GetMachine(0).Kill();
    cluster_->StartNode(0);
    ASSERT_TRUE(cluster_->WaitUntilSettled());
    AddRoutes(2);
    ASSERT_NE(ReadFile(kMapLogFileName), "");
  }

  void ExpectStoredMap() {
    EXPECT_EQ(LoadClusterMap(GetDisk())->CreateSnapshot().SerializeAsString(),
              GetMap().CreateSnapshot().SerializeAsString());
  }

  int directory_count_ = 0;
};

TEST_P(MapLogTest, RouteChangesAreAppendedAndSurviveAPowerLoss) {
  StartClusterWithLog();
  const std::string map_file = ReadFile(kClusterMapFileName);
  for (int count = 0; count < 10; ++count) AddRoutes(2);
  EXPECT_TRUE(ReadFile(kClusterMapFileName) == map_file);
  const std::string expected_map = GetMap().CreateSnapshot().SerializeAsString();
  cluster_->GetMachine(0).LosePower();
  EXPECT_TRUE(LoadClusterMap(GetDisk())->CreateSnapshot().SerializeAsString() == expected_map);
}

TEST_P(MapLogTest, LogStaysProportionalToTheMap) {
  StartCluster({});
  for (int count = 0; count < 30; ++count) {
    AddRoutes(8);
    ExpectStoredMap();
    EXPECT_LT(ReadFile(kMapLogFileName).size(), 3 * ReadFile(kClusterMapFileName).size());
  }
}

TEST_P(MapLogTest, SettingsDoNotDependOnTheLog) {
  StartClusterWithLog();
  pb::ControlRequest request;
  request.mutable_set_balancer()->set_enabled(false);
  ASSERT_TRUE(cluster_->Control(request).ok());
  simulator_.RunFor(500ms);
  cluster_->GetMachine(0).Kill();
  std::ignore = GetDisk().Remove(kMapLogFileName);
  EXPECT_FALSE(LoadClusterMap(GetDisk())->settings().balancer_enabled());
}

TEST_P(MapLogTest, DamagedLogIsReplacedByTheRunningNode) {
  StartClusterWithLog();
  GetDisk().FlipBit(kMapLogFileName, 100);
  EXPECT_LT(LoadClusterMap(GetDisk())->version(), GetMap().version());
  pb::ControlRequest request;
  request.mutable_scrub()->set_id(1);
  ASSERT_TRUE(cluster_->ControlAt(0, request).ok());
  simulator_.RunFor(2s);
  ExpectStoredMap();
}

TEST_P(MapLogTest, ClusterOfTheEarlierVersionWritesNoLog) {
  StartCluster({.configure_node = [](size_t, NodeOptions& options) {
    options.feature_versions = {5, 5};
  }});
  for (int count = 0; count < 4; ++count) {
    AddRoutes(2);
    EXPECT_EQ(ReadFile(kMapLogFileName), "");
    ExpectStoredMap();
  }
}

// Other changes wait for 100 ms.
TEST_P(MapLogTest, NewShardIsStoredAtOnce) {
  StartCluster({});
  for (ShardId shard_count = 4; shard_count <= 8; ++shard_count) {
    cluster_->AddNode();
    ASSERT_TRUE(simulator_.RunUntil([&] { return GetMap().GetShardCount() == shard_count; }, 60s));
    simulator_.RunFor(15ms);
    EXPECT_EQ(LoadClusterMap(GetDisk())->GetShardCount(), shard_count);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MapLogTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
