#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include <set>

#include "client/control.h"
#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

constexpr size_t kNodeCount = 4;

// The thresholds are a tenth of the defaults or less, which keeps the simulated traffic small.
class BalancerTest : public ClusterFixture {
 protected:
  void SetUp() override {
    StartCluster(
        {.node_count = kNodeCount, .configure_node = [this](size_t index, NodeOptions& options) {
           options.measure_usage = [this, index] { return MeasureUsage(index); };
           options.balancer.min_size_cap = 3000;
           if (has_frequent_snapshots_) options.raft.min_snapshot_log_bytes = 8 << 10;
           options.balancer.hot_write_cpu = 0.025;
         }});
  }

  void MakeDirectory(const std::string& path) {
    ASSERT_EQ(Await([&](auto done) { client_->Mkdir(path, {}, done); }), ErrorCode::kOk);
  }

  // Starts `count` operations at `rate` a second, and expects each to succeed.
  template <typename Start>
  void SendAtRate(int count, int rate, Start start) {
    int success_count = 0;
    for (int index = 0; index < count; ++index) {
      start(index, [&success_count](const auto& result) { success_count += result.ok(); });
      simulator_.RunFor(Duration(1s) / rate);
    }
    simulator_.RunUntil([&] { return success_count == count; }, 60s);
    ASSERT_EQ(success_count, count);
  }

  void CreateFiles(const std::string& directory, int count, int rate) {
    SendAtRate(count, rate, [&](int index, auto done) {
      client_->Create(fmt::format("{}/{}", directory, index), {}, done);
    });
  }

  void LookUpFiles(const std::string& directory, int file_count, int count, int rate) {
    SendAtRate(count, rate, [&](int index, auto done) {
      client_->Lookup(fmt::format("{}/{}", directory, index % file_count), {}, done);
    });
  }

  // Uses the production client, which has the controller order the command.
  bool SendCommand(const pb::ControlRequest& request) {
    return Await([&](auto done) { SendControlRequest(*client_, request, 30s, done); }) ==
           ErrorCode::kOk;
  }

  size_t CountShardsOf(const std::string& path) {
    pb::ControlRequest request;
    request.mutable_locate()->set_path(path);
    const Result<pb::ControlReply> reply = cluster_->Control(request);
    std::set<ShardId> shards;
    for (const pb::Route& route : reply->locate().fragments()) shards.insert(route.shard());
    return shards.size();
  }

  std::string GetReasons(const std::string& kind) {
    pb::ControlRequest request;
    request.mutable_events();
    const Result<pb::ControlReply> reply = cluster_->Control(request);
    std::string reasons;
    for (const pb::Event& event : reply->events().events()) {
      if (event.kind() == kind) reasons += event.reason() + '\n';
    }
    return reasons;
  }

  ProcessUsage MeasureUsage(size_t index) {
    if (index != saturated_index_) return {};
    const Duration elapsed = simulator_.Now().time_since_epoch();
    return {.loop_cpu_time = elapsed / 10, .loop_core_wait_time = elapsed * 9 / 10};
  }

  bool has_frequent_snapshots_ = false;
  std::optional<size_t> saturated_index_;  // Of the node that mostly waits for a core.
};

INSTANTIATE_TEST_SUITE_P(Seeds, BalancerTest, GetTestSeeds());

using LoadReportTest = ClusterFixture;

INSTANTIATE_TEST_SUITE_P(Seeds, LoadReportTest, GetTestSeeds());

TEST_P(LoadReportTest, LowRateIsMeasuredPrecisely) {
  constexpr int kRate = 500;
  StartCluster({});
  for (int index = 0; index < 3 * kRate; ++index) {
    client_->Lookup("/missing", {}, [](const auto&) {});
    simulator_.RunFor(Duration(1s) / kRate);
  }
  pb::ControlRequest request;
  request.mutable_top();
  const pb::HotKey load = cluster_->Control(request)->top().shards(0).load();
  EXPECT_NEAR(load.reads_per_second(), kRate, 0.2 * kRate);
  EXPECT_NEAR(load.cpu() / load.reads_per_second(), 9.5e-6, 1e-7);
}

TEST_P(BalancerTest, SaturatedHostLosesItsLeadershipForFiveMinutesAcrossAFailover) {
  FillAllShards("/data");
  const ShardId shard = kFirstShard + kNodeCount - 1;
  const size_t saturated_index = GetLeaderIndex(shard);
  const size_t controller_index = GetLeaderIndex(kControllerGroup);
  saturated_index_ = saturated_index;
  simulator_.GetCpuCosts() = {.client_frame = 25us, .client_reply = 75us};
  LookUpFiles("/data", kFileCount, 120'000, 12'000);
  ASSERT_NE(GetLeaderIndex(shard), saturated_index);
  EXPECT_THAT(GetReasons("leader_move"), testing::HasSubstr("times the typical speed"));

  saturated_index_.reset();
  cluster_->StopNode(controller_index);
  simulator_.RunFor(3s);
  cluster_->StartNode(controller_index);
  simulator_.RunFor(270s);
  EXPECT_NE(GetLeaderIndex(shard), saturated_index);
  simulator_.RunFor(40s);
  EXPECT_EQ(GetLeaderIndex(shard), saturated_index);
}

TEST_P(BalancerTest, WriteHotDirectorySplitsWithinASecondAndMergesOnceEmpty) {
  MakeDirectory("/step-1");
  CreateFiles("/step-1", 2500, 2500);
  EXPECT_EQ(CountShardsOf("/step-1"), kNodeCount);
  LookUpFiles("/step-1", 2500, 2500, 10'000);
  EXPECT_THAT(GetReasons("split"), testing::HasSubstr("writes/s"));

  SendAtRate(2500, 2500, [&](int index, auto done) {
    client_->Delete(fmt::format("/step-1/{}", index), done);
  });
  simulator_.RunFor(65s);
  EXPECT_EQ(CountShardsOf("/step-1"), 1);
  EXPECT_THAT(GetReasons("merge"), testing::HasSubstr("0 entries in 4 partitions"));
}

TEST_P(BalancerTest, ConcurrentBurstsSplitAlthoughEachIsBelowTheHotRate) {
  const std::vector<std::string> paths = {"/alpha", "/beta", "/gamma", "/delta", "/epsilon"};
  for (const std::string& path : paths) MakeDirectory(path);
  simulator_.RunFor(1s);
  SendAtRate(4000, 3000, [&](int index, auto done) {
    client_->Create(fmt::format("{}/{}", paths[index % paths.size()], index), {}, done);
  });
  EXPECT_GE(std::ranges::count_if(paths, [&](const auto& path) { return CountShardsOf(path) > 1; }),
            3);
}

TEST_P(BalancerTest, ManuallyPlacedDirectorySplitsOnceItIsWriteHot) {
  MakeDirectory("/hot");
  ASSERT_TRUE(Split("/hot", 1).ok());
  simulator_.RunFor(1s);
  CreateFiles("/hot", 1000, 2500);
  ClusterMember& leader = *cluster_->FindMember(GetLeaderIndex(kFirstShard));
  EXPECT_EQ(leader.replicas().FindReplica(kFirstShard)->GetSummary().counters().migrations(),
            kNodeCount - 1);
}

TEST_P(BalancerTest, HotFragmentsSplitAgainOntoDifferentShards) {
  MakeDirectory("/hot");
  ASSERT_TRUE(Split("/hot", 2).ok());
  simulator_.RunFor(1s);
  CreateFiles("/hot", 5000, 5000);
  EXPECT_EQ(CountShardsOf("/hot"), kNodeCount);
  EXPECT_EQ(GetStatus().counters().migrations(), kNodeCount - 1);
}

TEST_P(BalancerTest, WritesToOneNameCauseAWarningAndNoSplit) {
  MakeDirectory("/hot");
  simulator_.RunFor(1s);
  for (int index = 0; index < 4000; ++index) {
    client_->Create("/hot/lock", {}, [](const auto&) {});
    simulator_.RunFor(250us);
  }
  const pb::StatusReply status = GetStatus();
  EXPECT_EQ(status.counters().splits(), 0);
  EXPECT_THAT(status.warnings(), testing::Contains(testing::HasSubstr("only a few names")));
  simulator_.RunFor(5s);
  EXPECT_THAT(GetStatus().warnings(), testing::IsEmpty());
}

TEST_P(BalancerTest, LargeDirectoryIsScatteredWhileItGrowsSlowly) {
  MakeDirectory("/large");
  CreateFiles("/large", 8000, 400);
  simulator_.RunFor(2s);
  EXPECT_GE(CountShardsOf("/large"), 3);
  EXPECT_THAT(GetReasons("migrate"), testing::HasSubstr("size cap"));
  LookUpFiles("/large", 8000, 8000, 20'000);
}

TEST_P(BalancerTest, ReadHotDirectoryIsSplitAndTopShowsIt) {
  MakeDirectory("/hot");
  CreateFiles("/hot", 200, 200);
  simulator_.GetCpuCosts() = {.client_frame = 50us, .client_reply = 150us};
  LookUpFiles("/hot", 200, 100'000, 5000);
  EXPECT_GE(CountShardsOf("/hot"), 3);
  EXPECT_THAT(GetReasons("split"), testing::HasSubstr("was offered"));

  pb::ControlRequest request;
  request.mutable_top();
  const pb::TopReply top = cluster_->Control(request)->top();
  ASSERT_EQ(top.directories_size(), 1);
  EXPECT_EQ(top.directories(0).key(), "/hot");
  EXPECT_NEAR(top.directories(0).reads_per_second(), 5000, 1500);
  EXPECT_EQ(top.shards_size(), kNodeCount);
  EXPECT_EQ(top.clients_size(), 1);
  ASSERT_GE(top.partitions_size(), 3);
  EXPECT_EQ(top.partitions(0).load().key(), "/hot");
  EXPECT_GT(top.partitions(0).entry_count(), 0);
}

TEST_P(BalancerTest, ShardReportsMigrationRecordsForFiveMinutesAcrossAFailover) {
  const auto count_migration_records = [this] {
    ClusterMember& leader = *cluster_->FindMember(GetLeaderIndex(kFirstShard));
    return leader.replicas().FindReplica(kFirstShard)->CreateLoadReport().departures_size();
  };
  MakeDirectory("/moved");
  ASSERT_TRUE(Split("/moved", kNodeCount).ok());
  cluster_->StopNode(GetLeaderIndex(kFirstShard));
  simulator_.RunFor(290s);
  EXPECT_EQ(count_migration_records(), kNodeCount - 1);
  // The replica that replaces the stopped one replays the log, so its period starts later.
  simulator_.RunFor(60s);
  EXPECT_EQ(count_migration_records(), 0);
}

TEST_P(BalancerTest, RenamesFromOtherShardsSplitTheirDestination) {
  MakeDirectory("/published");
  MakeDirectory("/staging");
  CreateFiles("/staging", 2500, 400);
  ASSERT_TRUE(Split("/staging", kNodeCount).ok());
  SendAtRate(2500, 2500, [&](int index, auto done) {
    client_->Rename(fmt::format("/staging/{}", index), fmt::format("/published/{}", index), {},
                    done);
  });
  pb::ControlRequest request;
  request.mutable_top();
  EXPECT_THAT(cluster_->Control(request)->top().directories(),
              testing::Contains(testing::Property(&pb::HotKey::key, "/published")));
  EXPECT_EQ(CountShardsOf("/published"), kNodeCount);
}

TEST_P(BalancerTest, EachItemOfASmallBatchCountsAsAWrite) {
  MakeDirectory("/hot");
  simulator_.RunFor(1s);
  for (int index = 0; index < 12'800; ++index) {
    client_->Create(fmt::format("/hot/{}", index % 2001), {}, [](const auto&) {});
    if (index % 16 == 15) simulator_.RunFor(5ms);
  }
  EXPECT_EQ(CountShardsOf("/hot"), kNodeCount);
}

// Eight directories of 1,000 files are on shard 2, which the balancer would relieve at once.
class CooldownTest : public BalancerTest {
 protected:
  void SetUp() override {
    has_frequent_snapshots_ = true;
    BalancerTest::SetUp();
    SetBalancer(false);
    MakeDirectory("/data");
    for (int index = 0; index < 8; ++index) {
      MakeDirectory(fmt::format("/data/{}", index));
      CreateFiles(fmt::format("/data/{}", index), 1000, 20'000);
    }
    pb::ControlRequest request;
    request.mutable_migrate()->set_path("/data");
    request.mutable_migrate()->set_destination(2);
    ASSERT_TRUE(cluster_->Control(request).ok());
  }

  void SetBalancer(bool is_enabled) {
    pb::ControlRequest request;
    request.mutable_set_balancer()->set_enabled(is_enabled);
    ASSERT_TRUE(cluster_->Control(request).ok());
  }

  uint64_t CountEntries(ShardId shard) {
    return GetStatus().shards(shard - kFirstShard).summary().entry_count();
  }

  // Each directory visits `shard`, returns, and is merged into /data.
  void MergeDirectoriesFromShard(ShardId shard) {
    for (int index = 0; index < 8; ++index) {
      const std::string path = fmt::format("/data/{}", index);
      pb::ControlRequest request;
      request.mutable_migrate()->set_path(path);
      for (const ShardId destination : {shard, ShardId{2}}) {
        request.mutable_migrate()->set_destination(destination);
        ASSERT_TRUE(SendCommand(request));
      }
      request.mutable_merge()->set_path(path);
      ASSERT_TRUE(SendCommand(request));
    }
  }

  void ExpectLayoutToStayForAMinute() {
    SetBalancer(true);
    simulator_.RunFor(45s);
    EXPECT_GT(CountEntries(2), 8000);
    simulator_.RunFor(45s);
    EXPECT_LT(CountEntries(2), 7000);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, CooldownTest, GetTestSeeds());

TEST_P(CooldownTest, ManualLayoutSurvivesARenameAndAFailover) {
  ASSERT_EQ(Await([&](auto done) { client_->Rename("/data", "/new", {}, done); }), ErrorCode::kOk);
  simulator_.RunFor(1s);
  const size_t controller_index = GetLeaderIndex(kControllerGroup);
  cluster_->StopNode(controller_index);
  simulator_.RunFor(3s);
  cluster_->StartNode(controller_index);
  ExpectLayoutToStayForAMinute();
}

TEST_P(CooldownTest, ManualMergeProtectsTheReceivingPartition) {
  ASSERT_TRUE(Split("/data/0", 1).ok());
  simulator_.RunFor(70s);
  pb::ControlRequest request;
  request.mutable_merge()->set_path("/data/0");
  ASSERT_TRUE(cluster_->Control(request).ok());
  ExpectLayoutToStayForAMinute();
}

TEST_P(CooldownTest, MergedDirectoriesDoNotReturnToTheShardThatTheyLeft) {
  MergeDirectoriesFromShard(3);
  ExpectLayoutToStayForAMinute();
  EXPECT_LT(CountEntries(3), 100);
}

TEST_P(CooldownTest, DeparturesOfMergedDirectoriesSurviveARestartOfAllNodes) {
  MergeDirectoriesFromShard(3);
  simulator_.RunFor(1s);
  for (size_t index = 0; index < kNodeCount; ++index) cluster_->GetMachine(index).LosePower();
  for (size_t index = 0; index < kNodeCount; ++index) cluster_->StartNode(index);
  ExpectLayoutToStayForAMinute();
  EXPECT_LT(CountEntries(3), 100);
}

// A known issue: the departures of a merged directory have the hash of its name at the merge.
TEST_P(CooldownTest, KnownIssueRenameEndsTheCooldownOfAMergedDirectory) {
  MergeDirectoriesFromShard(3);
  MakeDirectory("/data/renamed");
  for (int index = 0; index < 8; ++index) {
    ASSERT_EQ(Await([&](auto done) {
                client_->Rename(fmt::format("/data/{}", index),
                                fmt::format("/data/renamed/{}", index), {}, done);
              }),
              ErrorCode::kOk);
  }
  SetBalancer(true);
  simulator_.RunFor(90s);
  const uint64_t returned_count = CountEntries(3);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(returned_count, 100), "returned_count");
}

// A known issue: the merge of a directory from several shards records no departure in its parent.
TEST_P(CooldownTest, KnownIssueMergeOfSeveralFragmentsEndsTheirCooldown) {
  for (int index = 0; index < 8; ++index) {
    const std::string path = fmt::format("/data/{}", index);
    ASSERT_TRUE(Split(path, 3).ok());
    pb::ControlRequest request;
    request.mutable_merge()->set_path(path);
    ASSERT_TRUE(SendCommand(request));
  }
  SetBalancer(true);
  simulator_.RunFor(90s);
  const uint64_t returned_count = CountEntries(3) + CountEntries(4);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(returned_count, 100), "returned_count");
}

TEST_P(CooldownTest, PiecesOfAManualSplitDoNotReturnToTheShardThatTheirParentLeft) {
  for (int index = 0; index < 8; ++index) {
    ASSERT_TRUE(Split(fmt::format("/data/{}", index), 1).ok());
  }
  ExpectLayoutToStayForAMinute();
  EXPECT_LT(CountEntries(kFirstShard), 100);
}

TEST_P(CooldownTest, SubdirectoriesDoNotReturnToTheShardThatTheirParentLeft) {
  MakeDirectory("/data/large");
  CreateFiles("/data/large", 12'000, 20'000);
  SetBalancer(true);
  simulator_.RunFor(90s);
  ASSERT_GT(CountShardsOf("/data/large"), 1);
  EXPECT_LT(CountEntries(kFirstShard), 100);
}

TEST_P(CooldownTest, DeparturesSurviveSnapshotsAndARestartOfAllNodes) {
  ExpectLayoutToStayForAMinute();
  SetBalancer(false);
  simulator_.RunFor(2s);  // The nodes learn of that with their next report.
  // Fills the other shards, empties shard 2, and makes it drop the migrations from its logs.
  for (int index = 0; index < 8; ++index) {
    pb::ControlRequest request;
    request.mutable_locate()->set_path(fmt::format("/data/{}/0", index));
    if (cluster_->Control(request)->locate().owner().shard() != 2) {
      MakeDirectory(fmt::format("/data/{}/new", index));
      CreateFiles(fmt::format("/data/{}/new", index), 5000, 20'000);
      continue;
    }
    SendAtRate(3000, 2000, [&](int, auto done) {
      client_->Update(request.locate().path(), {.size = 1}, done);
    });
    ASSERT_EQ(Await([&](auto done) {
                client_->RemoveTree(fmt::format("/data/{}", index), {.permanent = true}, done);
              }),
              ErrorCode::kOk);
  }
  simulator_.RunFor(5s);
  for (size_t index = 0; index < kNodeCount; ++index) cluster_->GetMachine(index).LosePower();
  for (size_t index = 0; index < kNodeCount; ++index) cluster_->StartNode(index);
  SetBalancer(true);
  simulator_.RunFor(60s);
  EXPECT_LT(CountEntries(2), 100);
}

TEST_P(CooldownTest, ManualDepartureSurvivesSnapshotsAndARestartOfAllNodes) {
  ASSERT_EQ(Create("/file"), ErrorCode::kOk);
  SendAtRate(10'000, 2000, [&](int, auto done) { client_->Update("/file", {.size = 1}, done); });
  for (size_t index = 0; index < kNodeCount; ++index) cluster_->GetMachine(index).LosePower();
  for (size_t index = 0; index < kNodeCount; ++index) cluster_->StartNode(index);
  SetBalancer(true);
  simulator_.RunFor(90s);
  EXPECT_LT(CountEntries(kFirstShard), 100);
}

// The node that runs the command sends its event afterwards, and may fail before it has.
TEST_P(CooldownTest, PlannedMoveDoesNotUndoALaterCommandWhoseEventIsDelayed) {
  simulator_.RunFor(70s);
  simulator_.GetNetwork().SetFilter([](const Message& message) {
    return message.bytes.find("\" to shard 2") == std::string_view::npos;
  });
  simulator_.GetNetwork().GetConditions().bulk_byte_time = 10us;
  SetBalancer(true);
  ASSERT_TRUE(cluster_->WaitForStatus(
      [](const pb::StatusReply& status) { return status.counters().splits() > 1; }));
  pb::ControlRequest request;
  request.mutable_migrate()->set_destination(2);
  request.mutable_migrate()->set_path("/data");
  ASSERT_TRUE(SendCommand(request));
  simulator_.RunFor(20s);
  EXPECT_GT(CountEntries(2), 8000);
}

TEST_P(CooldownTest, MigrationThatTimesOutHasAnEvent) {
  pb::ControlRequest request;
  request.mutable_migrate()->set_path("/data");
  request.mutable_migrate()->set_destination(3);
  ASSERT_FALSE(cluster_->ControlAt(0, request, 2ms).ok());
  simulator_.RunFor(2s);
  EXPECT_THAT(GetReasons("migrate"), testing::HasSubstr("timed out"));
}

class ControllerlessSplitTest : public BalancerTest {
 protected:
  void SetUp() override {
    StartCluster({.node_count = 9, .configure_node = [](size_t, NodeOptions& options) {
                    options.balancer.hot_write_cpu = 0.025;
                  }});
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, ControllerlessSplitTest, GetTestSeeds());

TEST_P(ControllerlessSplitTest, RestartedNodesSplitAHotDirectory) {
  const pb::StatusReply status = GetStatus();
  const std::set<NodeId> stopped_nodes = {
      status.controller().replicas(0), status.controller().replicas(1),
      status.controller().replicas(status.controller().replicas_size() / 2)};
  const auto shard = std::ranges::find_if(status.shards(), [&](const pb::GroupStatus& group) {
    return std::ranges::find_first_of(group.replicas(), stopped_nodes) == group.replicas().end();
  });
  ASSERT_NE(shard, status.shards().end());
  MakeDirectory("/hot");
  pb::ControlRequest request;
  request.mutable_migrate()->set_path("/hot");
  request.mutable_migrate()->set_destination(shard->id());
  ASSERT_TRUE(cluster_->Control(request).ok());
  ASSERT_EQ(Create("/hot/first"), ErrorCode::kOk);
  simulator_.RunFor(5s);
  for (const NodeId node : stopped_nodes) cluster_->GetMachine(GetIndex(node)).LosePower();
  for (const NodeId node : shard->replicas()) {
    cluster_->StopNode(GetIndex(node));
    simulator_.RunFor(3s);
    cluster_->StartNode(GetIndex(node));
    simulator_.RunFor(5s);
  }
  CreateFiles("/hot", 5000, 2500);
  ClusterMember& leader = *cluster_->FindMember(GetLeaderIndex(shard->id()));
  EXPECT_GT(leader.replicas().FindReplica(shard->id())->GetSummary().counters().migrations(), 0);
}

TEST_P(BalancerTest, NothingHappensWhileItIsOff) {
  pb::ControlRequest request;
  request.mutable_set_balancer()->set_enabled(false);
  ASSERT_TRUE(cluster_->Control(request).ok());
  MakeDirectory("/hot");
  CreateFiles("/hot", 5000, 2500);
  simulator_.RunFor(5s);
  EXPECT_EQ(GetStatus().counters().splits(), 0);

  request.mutable_set_balancer()->set_enabled(true);
  ASSERT_TRUE(cluster_->Control(request).ok());
  simulator_.RunFor(3s);
  EXPECT_GE(CountShardsOf("/hot"), 2);
}

TEST_P(BalancerTest, NoHotSplitStartsDirectlyAfterItIsTurnedOff) {
  pb::ControlRequest request;
  for (int index = 0; index < 4; ++index) {
    request.mutable_set_balancer()->set_enabled(true);
    ASSERT_TRUE(SendCommand(request));
    MakeDirectory("/hot");
    simulator_.RunFor(2060ms);
    request.mutable_set_balancer()->set_enabled(false);
    ASSERT_TRUE(SendCommand(request));
    CreateFiles("/hot", 1500, 20'000);
    ASSERT_EQ(Await([&](auto done) { client_->RemoveTree("/hot", {.permanent = true}, done); }),
              ErrorCode::kOk);
    simulator_.RunFor(5s);
  }
  EXPECT_EQ(GetStatus().counters().splits(), 0);
}

using WideFileTest = ClusterFixture;

INSTANTIATE_TEST_SUITE_P(Seeds, WideFileTest, GetTestSeeds());

TEST_P(WideFileTest, FewFilesThatTakeMuchMemoryAreSpread) {
  StartCluster({.node_count = 6, .configure_node = [](size_t, NodeOptions& options) {
                  options.memory_limit_bytes = 128 << 20;
                }});
  std::vector<Location> locations(1024);
  for (Location& location : locations) {
    location = {1, simulator_.GetRandom().GenerateBelow(uint64_t{1} << 60)};
  }
  for (int index = 0; index < 1200; ++index) {
    const std::string path = fmt::format("/{}", index);
    ASSERT_EQ(Await([&](auto done) { client_->Create(path, {.locations = locations}, done); }),
              ErrorCode::kOk);
  }
  simulator_.RunFor(15s);
  const pb::StatusReply status = GetStatus();
  for (const pb::GroupStatus& shard : status.shards())
    EXPECT_LT(shard.summary().entry_count(), 600);
}

TEST_P(BalancerTest, ManualSplitOfAnEmptyDirectoryStays) {
  MakeDirectory("/manual");
  ASSERT_TRUE(Split("/manual", kNodeCount).ok());
  simulator_.RunFor(90s);
  EXPECT_EQ(CountShardsOf("/manual"), kNodeCount);
}

}  // namespace
}  // namespace ridgeway::simulation
