// Work other than a create on a running node must not exceed the memory limit either.

#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/check.h"
#include "shard/load/fragment_planner.h"
#include "simulation/scenarios/large_files.h"

namespace ridgeway::simulation {
namespace {

using enum ErrorCode;

uint64_t MeasureStates(Scenario& test, size_t node_index) {
  uint64_t byte_count = 0;
  VisitReplicas(test.cluster(), [&](size_t index, raft::Group&, const Replica& replica) {
    if (index == node_index) byte_count += replica.state().GetBytes();
  });
  return byte_count;
}

TEST(MemoryLimitTest, RenamesToLongerNamesEndWithTheReserve) {
  constexpr uint64_t kLimitBytes = 300'000;
  constexpr int kFileCount = 3000;
  Scenario test(1, [](size_t, NodeOptions& options) { options.memory_limit_bytes = kLimitBytes; });
  for (int index = 0; index < kFileCount; ++index) test.Create(fmt::format("/{}", index));
  ErrorCode code = kOk;
  for (int index = 0; index < kFileCount - 1 && code == kOk; ++index) {
    std::string path = "/";
    while (path.size() < 200) path += fmt::format("{:x}", test.simulator().GetRandom().Generate());
    code = test.Wait(test.StartRename(fmt::format("/{}", index), path));
    test.simulator().RunFor(5ms);
  }
  EXPECT_EQ(code, kNoSpace);
  EXPECT_LT(MeasureStates(test, test.GetLeaderIndex(kFirstShard)), kLimitBytes);
  EXPECT_EQ(test.Wait(test.StartRename(fmt::format("/{}", kFileCount - 1), "/same")), kOk);
}

TEST(MemoryLimitTest, HotSplitReservesTheMemoryOfItsRoutes) {
  Scenario test(1, [](size_t, NodeOptions& options) { options.memory_limit_bytes = 1 << 20; });
  FragmentPlan plan;
  constexpr NameHash kFragmentHashCount = kMaxNameHash / kMaxFragmentsPerSplit + 1;
  for (NameHash index = 0; index < kMaxFragmentsPerSplit; ++index) {
    const NameHash first_hash = index * kFragmentHashCount;
    plan.fragments.push_back({{first_hash, first_hash + (kFragmentHashCount - 1)}, /*shard=*/2});
  }
  // Returns the number of moved fragments.
  const auto split_directory = [&](const std::string& path) {
    test.Mkdir(path);
    ClusterMember& node = *test.cluster().FindMember(test.GetLeaderIndex(kFirstShard));
    test.GetLeaderMachine(kFirstShard).GetProcess()->GetLoop().StartTimer({}, [&] {
      node.replicas().FindReplica(kFirstShard)->SplitHotDirectory(path, plan);
    });
    test.simulator().RunFor(2s);
    test.Create(path + "/file");
    return test.FindLeaderState(2)->name_space.partitions().FindBelow(path).size();
  };
  std::string long_path;
  while (long_path.size() < 3700) long_path += "/" + std::string(250, 'x');
  EXPECT_EQ(split_directory(long_path), 0) << "these routes take 2 MiB on each node";
  EXPECT_EQ(split_directory("/short"), kMaxFragmentsPerSplit);
}

// Removes a tree that takes 60% of `limit_bytes`. Returns the size of the leader's states after it.
// Each location in a record of the garbage queue is as wide as the widest one.
uint64_t QueueLocationsOfMixedWidths(Scenario& test, uint64_t limit_bytes) {
  pb::ControlRequest request;
  pb::GarbageSettings& settings =
      *request.mutable_garbage()->mutable_command()->mutable_configure();
  settings.set_version(1);
  settings.set_enabled(true);
  EXPECT_EQ(test.Wait(test.StartControl(request)), kOk);
  test.Mkdir("/tree");
  const size_t leader_index = test.GetLeaderIndex(kFirstShard);
  for (uint64_t index = 1; MeasureStates(test, leader_index) < limit_bytes * 6 / 10; ++index) {
    const bool is_wide = index % 2 == 0;
    CreateOptions options;
    for (uint32_t server = 0; server < (is_wide ? 1 : 250); ++server) {
      options.locations.push_back({server, is_wide ? UINT64_MAX - index : index});
    }
    const Future create = test.StartOnLoop([&](AsyncClient& client, const auto& done) {
      client.Create(fmt::format("/tree/{}", index), options,
                    [done](const auto& result) { done(result.code()); });
    });
    RIDGEWAY_CHECK(test.Wait(create) == kOk);
  }
  EXPECT_EQ(test.Wait(test.StartRemoveTree("/tree")), kOk);
  test.simulator().RunFor(10s);
  return MeasureStates(test, leader_index);
}

// A known issue: the division of records by width needs feature version 7.
TEST(MemoryLimitTest, KnownIssueQueuedLocationsOfMixedWidthsStayWithinTheLimitAtVersion6) {
  constexpr uint64_t kLimitBytes = 1 << 20;
  Scenario test(1, [](size_t, NodeOptions& options) {
    options.memory_limit_bytes = kLimitBytes;
    options.feature_versions.newest = 6;
  });
  const uint64_t state_bytes = QueueLocationsOfMixedWidths(test, kLimitBytes);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(state_bytes, kLimitBytes), "state_bytes");
}

TEST(MemoryLimitTest, QueuedLocationsOfMixedWidthsStayWithinTheLimit) {
  constexpr uint64_t kLimitBytes = 1 << 20;
  Scenario test(1, [](size_t, NodeOptions& options) { options.memory_limit_bytes = kLimitBytes; });
  EXPECT_LE(QueueLocationsOfMixedWidths(test, kLimitBytes), kLimitBytes * 7 / 10);

  pb::ControlRequest request;
  for (int count = 0; count < 50; ++count) {
    request.set_read_garbage(100'000);
    const auto reply = test.cluster().Control(request);
    ASSERT_TRUE(reply.ok());
    *request.mutable_acknowledge_garbage() = reply->garbage_batch().receipt();
    ASSERT_TRUE(test.cluster().Control(request).ok());
    test.simulator().RunFor(200ms);
  }
  test.Create("/file");
}

// The parameter selects renames to names of the same length, or updates of the size and the time.
class RewriteMemoryTest : public testing::TestWithParam<bool> {};

TEST_P(RewriteMemoryTest, EntriesThatCompressWorseStayWithinTheLimit) {
  constexpr uint64_t kLimitBytes = 300'000;
  Scenario test(1, [](size_t, NodeOptions& options) { options.memory_limit_bytes = kLimitBytes; });
  int file_count = 0;
  while (MeasureStates(test, test.GetLeaderIndex(kFirstShard)) < kLimitBytes * 8 / 10) {
    test.Create(fmt::format("/part-{:032}", file_count++));
  }
  ErrorCode code = kOk;
  for (int index = 1; index < file_count && code == kOk; ++index) {
    const std::string path = fmt::format("/part-{:032}", index);
    const uint64_t number = test.simulator().GetRandom().Generate() / 2;
    const auto update = [&](AsyncClient& client, const auto& done) {
      client.Update(path, {.size = number >> 16, .mtime_ns = static_cast<int64_t>(number)},
                    [done](const auto& result) { done(result.code()); });
    };
    code =
        test.Wait(GetParam() ? test.StartRename(path, fmt::format("/{0:016x}-new-{0:016x}", number))
                             : test.StartOnLoop(update));
  }
  EXPECT_EQ(code, kNoSpace);
  EXPECT_LT(MeasureStates(test, test.GetLeaderIndex(kFirstShard)), kLimitBytes);
  EXPECT_EQ(test.Wait(test.StartDelete(fmt::format("/part-{:032}", 0))), kOk);
}

INSTANTIATE_TEST_SUITE_P(IsRename, RewriteMemoryTest, testing::Bool());

TEST(MemoryLimitTest, FewSmallUpdatesOfWideFilesAreLoggedAtOnce) {
  constexpr int kClientCount = 20;
  constexpr int kFileCount = 40;
  Scenario test(1, [](size_t, NodeOptions& options) { options.memory_limit_bytes = 128 << 20; });
  test.Mkdir("/a");
  CreateLargeFiles(test, "/a", kFileCount);
  std::vector<Future> updates;
  const auto start_update = [&](int index) {
    updates.push_back(test.StartOnLoop([index](AsyncClient& client, const auto& done) {
      client.Update(fmt::format("/a/{}", index), {.size = 1},
                    [done](const auto& result) { done(result.code()); });
    }));
  };
  std::vector<AsyncClient*> clients;
  while (clients.size() < kClientCount) {
    start_update(0);
    test.Wait(updates.back());
    clients.push_back(test.ReplaceClient());
  }
  for (size_t index = 0; index < test.cluster().GetNodeCount(); ++index) {
    DiskConditions& disk = test.cluster().GetMachine(index).GetDisk().GetConditions();
    disk.min_latency = disk.max_latency = 20ms;
  }
  for (AsyncClient* client : clients) {
    test.UseClient(client);
    for (int index = 0; index < kFileCount; ++index) start_update(index);
    test.simulator().RunFor(100us);
  }
  const ReplicaMetrics& metrics = test.cluster()
                                      .FindMember(test.GetLeaderIndex(kFirstShard))
                                      ->replicas()
                                      .FindReplica(kFirstShard)
                                      ->metrics();
  uint64_t max_commit_size = 0;
  while (!std::ranges::all_of(updates, [](const Future& update) { return update->has_value(); })) {
    const uint64_t applied_count = metrics.applied_write_count;
    test.simulator().RunFor(10ms);
    max_commit_size = std::max(max_commit_size, metrics.applied_write_count - applied_count);
  }
  for (const Future& update : updates) EXPECT_EQ(*update, kOk);
  EXPECT_LT(max_commit_size, 200) << "each of these updates copies 8 KiB";
}

TEST(MemoryLimitTest, OtherRetryTablesDoNotStopAKnownClient) {
  Scenario test(1, [](size_t, NodeOptions& options) { options.max_retry_bytes = 16'000; });
  for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
    test.MkdirOnShard(fmt::format("/{}", shard), shard);
  }
  AsyncClient* const known_client = test.ReplaceClient();
  for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
    const uint64_t table_bytes = shard == kFirstShard ? 13'500 : 1500;
    for (int index = 0; test.FindLeaderState(shard)->retries.GetBytes() < table_bytes; ++index) {
      ASSERT_EQ(test.Wait(test.StartCreate(fmt::format("/{}/{}", shard, index))), kOk);
      test.ReplaceClient();
    }
  }
  test.simulator().RunFor(1s);
  test.UseClient(known_client);
  EXPECT_EQ(test.Wait(test.StartDelete("/1/0")), kOk);
}

TEST(MemoryLimitTest, RestartDoesNotLoadARemovedTree) {
  Scenario test(
      1, [](size_t, NodeOptions& options) { options.raft.min_snapshot_log_bytes = 256 << 10; });
  test.Mkdir("/tree");
  CreateLargeFiles(test, "/tree", 200);
  // Ends just after a snapshot, so that the size of the log causes no further one.
  const size_t index = test.GetLeaderIndex(kFirstShard);
  const auto count_snapshots = [&] {
    const auto groups = test.cluster().FindMember(index)->replicas().host().GetGroupStatuses();
    return std::ranges::find(groups, kFirstShard, &raft::GroupStatus::group)->snapshot_count;
  };
  const uint64_t snapshot_count = count_snapshots();
  for (int number = 0; count_snapshots() == snapshot_count; ++number) {
    CreateLargeFile(test, fmt::format("/tree/last-{}", number));
  }
  ASSERT_EQ(test.Wait(test.StartRemoveTree("/tree")), kOk);
  test.simulator().RunFor(10s);
  test.cluster().GetMachine(index).Kill();
  test.cluster().StartNode(index);
  EXPECT_FALSE(
      test.simulator().RunUntil([&] { return MeasureStates(test, index) > 256 << 10; }, 5s));
}

TEST(MemoryLimitTest, FullFollowerStopsCreatesWhileItIsPaused) {
  size_t full_index = SIZE_MAX;
  Scenario test(1, [&full_index](size_t index, NodeOptions& options) {
    // The other nodes are too full for the controller to move a replica there.
    options.memory_limit_bytes = 100 << 20;
    options.measure_usage = [&full_index, index] {
      return ProcessUsage{uint64_t{index == full_index ? 86U : 70U} << 20};
    };
  });
  VisitReplicas(test.cluster(), [&](size_t index, raft::Group& group, const Replica& replica) {
    if (replica.state().shard() == kFirstShard && !group.IsLeader()) full_index = index;
  });
  test.simulator().RunFor(1s);
  test.cluster().GetMachine(full_index).Pause();
  test.simulator().RunFor(8s);
  EXPECT_EQ(test.Wait(test.StartCreate("/file")), kNoSpace);
  test.cluster().GetMachine(std::exchange(full_index, SIZE_MAX)).Resume();
  test.simulator().RunFor(2s);
  EXPECT_EQ(test.Wait(test.StartCreate("/other")), kOk);
}

}  // namespace
}  // namespace ridgeway::simulation
