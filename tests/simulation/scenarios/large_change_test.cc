// Renames and migrations that change megabytes of routes or boundaries.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "base/coverage.h"
#include "protocol/message_parts.h"
#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

using enum ErrorCode;

// With paths of 4 KB, they take more than twice kMaxExpectedMessageBytes.
constexpr uint32_t kPartitionCount = 700;
constexpr size_t kMaxExpectedMessageBytes = kMaxMessagePartBytes * 5 / 4;

std::string ExtendPath(std::string path) {
  while (path.size() < 3900) path += "/" + std::string(130, 'p');
  return path;
}

// The parameter is the simulator's seed.
class LargeChangeTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    test_.simulator().GetNetwork().SetFilter([this](const Message& message) {
      if (message.kind == MessageKind::kUrgentPeer || message.kind == MessageKind::kBulkPeer) {
        max_message_bytes_ = std::max(max_message_bytes_, message.bytes.size());
      }
      return true;
    });
  }

  void TearDown() override { EXPECT_LT(max_message_bytes_, kMaxExpectedMessageBytes); }

  // Makes `path` a boundary whose fragments all stay on `shard`.
  void SplitOnShard(ShardId shard, const std::string& path, uint32_t fragment_count) {
    test_.Mkdir(path);
    pb::ControlRequest request;
    request.mutable_relay()->set_shard(shard);
    pb::SplitRequest& split = *request.mutable_relay()->mutable_request()->mutable_split();
    split.set_path(path);
    for (NameHash hash = 1; hash < fragment_count; ++hash) split.add_cut_hashes(hash);
    ASSERT_TRUE(test_.cluster().Control(request).ok());
  }

  void SetMessageFaults(double probability) {
    NetworkConditions& conditions = test_.simulator().GetNetwork().GetConditions();
    conditions.loss_probability = probability;
    conditions.duplication_probability = probability;
    conditions.reorder_probability = probability;
  }

  void ExpectRoutesOnEveryNode(ShardId shard) {
    SimulatedCluster& cluster = test_.cluster();
    const Replica& replica =
        *cluster.FindMember(test_.GetLeaderIndex(shard))->replicas().FindReplica(shard);
    const uint64_t version = replica.GetSummary().route_version() + 1;
    const std::vector<pb::Route> routes = replica.GetRoutes();
    for (size_t index = 0; index < cluster.GetNodeCount(); ++index) {
      const MapCopy& copy = cluster.FindMember(index)->map_copy();
      ASSERT_TRUE(test_.simulator().RunUntil(
          [&] {
            return copy.map().GetRouteVersion(shard) == version && copy.IsRouteTableCurrent();
          },
          30s))
          << "node " << index;
      EXPECT_TRUE(std::ranges::equal(copy.route_table().GetShardRoutes(shard), routes, {},
                                     &pb::Route::SerializeAsString, &pb::Route::SerializeAsString));
    }
  }

  size_t max_message_bytes_ = 0;
  Scenario test_{GetParam()};
};

TEST_P(LargeChangeTest, RenamedRoutesReachEveryNodeAcrossFailures) {
  SimulatedCluster& cluster = test_.cluster();
  test_.MkdirOnShard("/source", 2);
  for (uint32_t index = 0; index < kPartitionCount / 100; ++index) {
    SplitOnShard(2, fmt::format("/source/{}", index), 100);
  }
  const std::string parent = ExtendPath("/destination");
  test_.Mkdir(parent);
  const size_t failed_index = test_.GetLeaderIndex(GetParam() % 2 == 0 ? kControllerGroup : 2);
  ASSERT_EQ(test_.Wait(test_.StartRename("/source", parent + "/first")), kOk);

  const ClusterMap& map = cluster.FindMember(failed_index)->map_copy().map();
  ASSERT_TRUE(test_.simulator().RunUntil([&] { return map.routes().at(2)->part_count > 0; }, 5s));
  cluster.GetMachine(failed_index).LosePower();
  SetMessageFaults(0.02);
  ASSERT_EQ(test_.Wait(test_.StartRename(parent + "/first", parent + "/second")), kOk);
  test_.simulator().RunFor(5s);
  const uint64_t part_count = GetCoverageCounts().at("map.snapshot_continued");
  cluster.StartNode(failed_index);
  ExpectRoutesOnEveryNode(2);
  EXPECT_GT(GetCoverageCounts().at("map.snapshot_continued"), part_count);
  SetMessageFaults(0);
  test_.ReplaceClient();
  test_.Create(parent + "/second/3/file");
}

TEST_P(LargeChangeTest, MigrationCarriesBoundariesThatChangeDuringTheCopy) {
  test_.MkdirOnShard("/moved", 2);
  test_.CreateFiles("/moved", 8000);
  const std::string parent = ExtendPath("/moved");
  for (uint32_t index = 0; index < kPartitionCount; ++index) {
    SplitOnShard(2, fmt::format("{}/{}", parent, index), 1);
  }
  const Future migration = test_.StartMigrate("/moved", 3);
  test_.WaitForState(3, [](const ShardState& state) {
    return state.intents.import() != nullptr && state.intents.import()->staged().chunk_count() > 0;
  });
  const Future rename = test_.StartRename(parent + "/0", "/moved/renamed");
  const Future removal = test_.StartRmdir(parent + "/1");
  EXPECT_EQ(test_.Wait(rename), kOk);
  EXPECT_EQ(test_.Wait(removal), kOk);
  EXPECT_FALSE(migration->has_value());
  SetMessageFaults(GetParam() % 2 == 0 ? 0.002 : 0);
  EXPECT_EQ(test_.Wait(migration), kOk);
  SetMessageFaults(0);
  test_.WaitForState(3, [](const ShardState& state) {
    const Partition* partition = state.name_space.partitions().FindByKey({"/moved"});
    return partition != nullptr && partition->boundaries.size() == kPartitionCount - 1;
  });
  test_.Create("/moved/renamed/file");
}

TEST_P(LargeChangeTest, SizerRunsInSlicesAndBoundedReportsCoverAllPartitions) {
  test_.MkdirOnShard("/many", 2);
  for (uint32_t index = 0; index < kPartitionCount / 100; ++index) {
    SplitOnShard(2, fmt::format("/many/{}", index), 100);
  }
  pb::ControlRequest request;
  request.mutable_set_balancer()->set_enabled(true);  // Starts the sizer.
  ASSERT_TRUE(test_.cluster().Control(request).ok());
  test_.simulator().RunFor(5s);
  const uint64_t slice_count = GetCoverageCounts().at("sizer.planning_continued");
  test_.simulator().RunFor(1s);
  EXPECT_GE(GetCoverageCounts().at("sizer.planning_continued"), slice_count + 5);

  Replica& replica =
      *test_.cluster().FindMember(test_.GetLeaderIndex(2))->replicas().FindReplica(2);
  std::set<PartitionKey> measured_keys;
  for (int index = 0; index < 3; ++index) {
    const pb::ShardLoad report = replica.CreateLoadReport();
    EXPECT_EQ(report.partitions_size(), 256);
    for (const pb::PartitionLoad& load : report.partitions()) {
      if (load.has_entry_count()) measured_keys.emplace(load.directory_id(), load.first_hash());
    }
  }
  EXPECT_EQ(measured_keys.size(), kPartitionCount + 1);
  ExpectRoutesOnEveryNode(2);
}

TEST(OversizedCommandTest, FailsWithTheLimitAndTheShardContinues) {
  Scenario test;
  pb::ControlRequest request;
  request.mutable_relay()->set_shard(kFirstShard);
  pb::SplitRequest& split = *request.mutable_relay()->mutable_request()->mutable_split();
  while (split.path().size() <= raft::kMaxCommandBytes)
    split.mutable_path()->append(ExtendPath(""));
  const Result<pb::ControlReply> reply = test.cluster().Control(request);
  ASSERT_TRUE(reply.ok());
  EXPECT_EQ(reply->relay().error(), static_cast<uint32_t>(kInvalidArgument));
  EXPECT_THAT(reply->relay().message(), testing::HasSubstr("the limit is 16777216"));
  test.Create("/file");
}

INSTANTIATE_TEST_SUITE_P(FixedSeeds, LargeChangeTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace ridgeway::simulation
