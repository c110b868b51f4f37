// The logs of several shards each hold a large tree and its removal, and are replayed together.

#include <gmock/gmock.h>

#include "raft/snapshot/snapshot_header.h"
#include "simulation/scenarios/trash_fixture.h"

namespace ridgeway::simulation {
namespace {

constexpr uint64_t kLimitBytes = 1'000'000;

struct ReplaySettings {
  uint64_t limit_bytes = 100 * kLimitBytes;
  uint64_t max_state_bytes = UINT64_MAX;
  uint64_t min_snapshot_log_bytes = raft::Options().min_snapshot_log_bytes;
};

class ReplayMemoryTest : protected ReplaySettings, public TrashTest {
 protected:
  explicit ReplayMemoryTest(uint32_t replica_count = 3)
      : TrashTest(
            [this](size_t, NodeOptions& options) {
              options.replacement_delay = 1h;
              options.memory_limit_bytes = limit_bytes;
              options.raft.max_state_bytes = max_state_bytes;
              options.raft.min_snapshot_log_bytes = min_snapshot_log_bytes;
            },
            replica_count) {}

  void WriteAndRemoveTree(const std::string& path) {
    ASSERT_EQ(CreateLargeFiles(path, 1200), 0);
    removed_bytes_ = test_.FindLeaderState(kFirstShard)->GetBytes();
    ASSERT_EQ(test_.Wait(test_.StartRemoveTree(path)), kOk);
    test_.simulator().RunFor(5s);
  }

  std::vector<size_t> ListNodesOfFirstShard() {
    std::vector<size_t> indexes;
    VisitReplicas(test_.cluster(), [&](size_t index, raft::Group&, const Replica& replica) {
      if (replica.state().shard() == kFirstShard) indexes.push_back(index);
    });
    return indexes;
  }

  // Returns the largest sum of the states of one node.
  uint64_t MeasurePeakBytes(Duration duration) {
    uint64_t peak_bytes = 0;
    test_.simulator().RunUntil(
        [&] {
          std::array<uint64_t, Scenario::kShardCount> sums{};
          VisitReplicas(test_.cluster(), [&](size_t index, raft::Group&, const Replica& replica) {
            peak_bytes = std::max(peak_bytes, sums.at(index) += replica.state().GetBytes());
          });
          return false;
        },
        duration);
    return peak_bytes;
  }

  void RestartNodes(const std::vector<size_t>& indexes = {0, 1, 2, 3, 4, 5}) {
    for (const size_t index : indexes) test_.cluster().GetMachine(index).Kill();
    for (const size_t index : indexes) test_.cluster().StartNode(index);
  }

  uint64_t removed_bytes_ = 0;  // By the last call of WriteAndRemoveTree.
};

TEST_F(ReplayMemoryTest, SuspendedReplaysPurgeNothing) {
  for (ShardId shard = 2; shard <= Scenario::kShardCount; ++shard) {
    test_.MkdirOnShard(fmt::format("/{}", shard), shard);
    ASSERT_EQ(CreateLargeFiles(fmt::format("/{}/trashed", shard), 20), 0);
    TrashTree(fmt::format("/{}/trashed", shard));
  }
  WriteAndRemoveTree("/tree");
  limit_bytes = kLimitBytes;
  const std::vector<size_t> indexes = ListNodesOfFirstShard();
  for (const size_t index : indexes) test_.cluster().GetMachine(index).Kill();
  test_.cluster().StartNode(indexes[2]);
  test_.simulator().RunFor(20s);
  limit_bytes = 100 * kLimitBytes;
  for (const size_t index : {indexes[0], indexes[1]}) test_.cluster().StartNode(index);
  test_.simulator().RunFor(10s);
  EXPECT_EQ(test_.ListTrash().size(), Scenario::kShardCount - 1);
}

TEST_F(ReplayMemoryTest, SuspendedAndLaggingReplicasElectALeader) {
  min_snapshot_log_bytes = 4 << 10;
  RestartNodes();
  test_.Create("/file");
  const std::vector<size_t> indexes = ListNodesOfFirstShard();
  test_.cluster().GetMachine(indexes[2]).Kill();
  ASSERT_EQ(CreateLargeFiles("/compacted", 50), 0);
  test_.simulator().RunFor(5s);
  min_snapshot_log_bytes = raft::Options().min_snapshot_log_bytes;
  RestartNodes({indexes[0], indexes[1]});
  WriteAndRemoveTree("/tree");

  test_.cluster().GetMachine(indexes[0]).Kill();
  limit_bytes = kLimitBytes;
  RestartNodes({indexes[1]});
  test_.simulator().RunFor(3s);
  limit_bytes = 100 * kLimitBytes;
  test_.cluster().StartNode(indexes[2]);
  test_.simulator().RunFor(10s);
  EXPECT_EQ(test_.Lookup("/compacted/0"), kOk);
  test_.cluster().StartNode(indexes[0]);
}

TEST_F(ReplayMemoryTest, RestartDoesNotReplayARemovedTree) {
  max_state_bytes = 10 * kLimitBytes;
  RestartNodes();
  WriteAndRemoveTree("/tree");
  RestartNodes();
  const auto has_large_state = [&] {
    bool is_large = false;
    VisitReplicas(test_.cluster(), [&](size_t, raft::Group&, const Replica& replica) {
      is_large |= replica.state().GetBytes() > kLimitBytes / 2 ||
                  replica.metrics().applied_write_count > 500;
    });
    return is_large;
  };
  EXPECT_FALSE(test_.simulator().RunUntil(has_large_state, 5s));
}

TEST_F(ReplayMemoryTest, RemovedTreeKeepsItsMemoryUntilTheSnapshot) {
  limit_bytes = 2 * kLimitBytes;
  max_state_bytes = limit_bytes / 10 * 9;
  RestartNodes();
  const auto lock_devices = [&](bool is_locked) {
    for (size_t index = 0; index < Scenario::kShardCount; ++index) {
      test_.cluster().GetMachine(index).GetDisk().GetConditions().is_device_locked = is_locked;
    }
  };
  ASSERT_TRUE(test_.cluster().WaitUntilSettled());
  ClusterMember& node = *test_.cluster().FindMember(ListNodesOfFirstShard()[0]);
  test_.MkdirOnShard("/other", node.replicas().members().rbegin()->first);
  lock_devices(true);
  WriteAndRemoveTree("/tree");
  const auto create_file = [&](int index) {
    CreateOptions options;
    while (options.locations.size() < 1000) {
      options.locations.push_back({1, test_.simulator().GetRandom().Generate()});
    }
    test_.simulator().RunFor(50ms);
    return test_.Wait(test_.StartOnLoop([&](AsyncClient& client, const auto& done) {
      client.Create(fmt::format("/other/{}", index), options,
                    [done](const Result<Entry>& entry) { done(entry.code()); });
    }));
  };
  constexpr int kFileCount = 180;
  int index = 0;
  while (index < kFileCount && create_file(index) == kOk) ++index;

  // A restart may replay the other shard's log first.
  EXPECT_LE(MeasurePeakBytes(1s) + removed_bytes_, limit_bytes);
  lock_devices(false);
  while (++index < kFileCount) ASSERT_EQ(create_file(index), kOk);
}

// A crash after the reception would leave two snapshot files that do not fit together.
TEST_F(ReplayMemoryTest, ReceptionWaitsForTheSnapshotAfterARemoval) {
  min_snapshot_log_bytes = 4 << 10;
  RestartNodes();
  ASSERT_TRUE(test_.cluster().WaitUntilSettled());
  const size_t node_index = ListNodesOfFirstShard()[0];
  const auto get_members = [&]() -> const auto& {
    return test_.cluster().FindMember(node_index)->replicas().members();
  };
  const ShardId other_shard = get_members().rbegin()->first;
  test_.MkdirOnShard("/other", other_shard);
  ASSERT_EQ(CreateLargeFiles("/tree", 1200), 0);
  const uint64_t tree_bytes = test_.FindLeaderState(kFirstShard)->GetBytes();
  test_.cluster().GetMachine(node_index).Kill();
  ASSERT_EQ(CreateLargeFiles("/other/tree", 1200), 0);
  test_.simulator().RunFor(30s);
  max_state_bytes = tree_bytes * 3 / 2;
  test_.cluster().StartNode(node_index);
  test_.simulator().RunFor(5s);
  const auto get_refused_bytes = [&] {
    const auto groups =
        test_.cluster().FindMember(node_index)->replicas().host().GetGroupStatuses();
    return std::ranges::find(groups, other_shard, &raft::GroupStatus::group)->refused_state_bytes;
  };
  ASSERT_GT(get_refused_bytes(), 0);

  auto& conditions = test_.cluster().GetMachine(node_index).GetDisk().GetConditions();
  conditions.is_device_locked = true;
  ASSERT_EQ(test_.Wait(test_.StartRemoveTree("/tree")), kOk);
  test_.simulator().RunFor(20s);
  ASSERT_LT(get_members().at(kFirstShard)->replica->state().GetBytes(), tree_bytes / 4);
  EXPECT_GT(get_refused_bytes(), 0);

  conditions.is_device_locked = false;
  test_.simulator().RunFor(20s);
  EXPECT_GT(get_members().at(other_shard)->replica->state().GetBytes(), tree_bytes / 2);
}

class FiveReplicaReplayTest : public ReplayMemoryTest {
 protected:
  FiveReplicaReplayTest() : ReplayMemoryTest(/*replica_count=*/5) {}
};

// Writes may take a node to 91%, so its snapshots may hold at most 9% more than its states.
TEST_F(FiveReplicaReplayTest, SmallRemovalsOnAllShardsLeaveLittleInTheSnapshots) {
  max_state_bytes = kLimitBytes / 10 * 9;
  RestartNodes();
  ASSERT_TRUE(test_.cluster().WaitUntilSettled());
  for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
    const std::string path = fmt::format("/{}", shard);
    test_.MkdirOnShard(path, shard);
    ASSERT_EQ(CreateLargeFiles(path + "/small", 23), 0);
    ASSERT_EQ(CreateLargeFiles(path + "/large", 100), 0);
    // The first removal causes a snapshot that has the small tree.
    for (const char* name : {"/large", "/small"}) {
      test_.simulator().RunFor(1s);
      ASSERT_EQ(test_.Wait(test_.StartRemoveTree(path + name)), kOk);
      test_.simulator().RunFor(5s);
    }
  }
  for (size_t index = 0; index < Scenario::kShardCount; ++index) {
    FileSystem& file_system = test_.cluster().GetMachine(index).GetProcess()->GetFileSystem();
    uint64_t snapshot_bytes = 0;
    for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
      const auto file =
          file_system.Open(raft::GetSnapshotFileName(shard), FileSystem::OpenMode::kExisting);
      if (file.ok()) snapshot_bytes += *(*file)->GetSize();
    }
    EXPECT_GT(snapshot_bytes, 0);
    EXPECT_LT(snapshot_bytes, kLimitBytes * 9 / 100);
  }
}

TEST_F(ReplayMemoryTest, RestartRefusesSnapshotsAboveALoweredLimit) {
  min_snapshot_log_bytes = 4 << 10;
  RestartNodes();
  ASSERT_EQ(CreateLargeFiles("/tree", 2400), 0);
  test_.simulator().RunFor(5s);
  const std::vector<size_t> indexes = ListNodesOfFirstShard();
  limit_bytes = kLimitBytes;
  max_state_bytes = kLimitBytes / 10 * 9;
  RestartNodes(indexes);
  const std::vector<Status> errors = test_.cluster().TakeFatalErrors();
  ASSERT_EQ(errors.size(), indexes.size());
  EXPECT_EQ(errors[0].code(), kInvalidArgument);
  EXPECT_THAT(errors[0].message(), testing::HasSubstr("memory_limit_mib"));

  limit_bytes = 100 * kLimitBytes;
  max_state_bytes = UINT64_MAX;
  for (const size_t index : indexes) test_.cluster().StartNode(index);
  EXPECT_EQ(test_.Lookup("/tree/2399"), kOk);
  EXPECT_EQ(test_.Wait(test_.StartRemoveTree("/tree")), kOk);
}

// Nothing reserved the memory for this replay, as with a log of an earlier release.
TEST_F(ReplayMemoryTest, ReplayThatFitsNoReplicaStaysWithinTheLimit) {
  test_.Create("/file");
  WriteAndRemoveTree("/tree");
  const std::vector<size_t> indexes = ListNodesOfFirstShard();
  limit_bytes = kLimitBytes;
  RestartNodes();
  EXPECT_LE(MeasurePeakBytes(40s), kLimitBytes);
  EXPECT_TRUE(test_.cluster().WaitForStatus(
      [](const pb::StatusReply& status) {
        return testing::Value(status.warnings(),
                              testing::Contains(testing::HasSubstr("for lack of memory")));
      },
      5s));

  // One replica with enough memory serves the shard, and sends its smaller state to the others.
  limit_bytes = 100 * kLimitBytes;
  RestartNodes({indexes[0]});
  test_.simulator().RunFor(10s);
  EXPECT_EQ(test_.Lookup("/file"), kOk);
  EXPECT_EQ(test_.Lookup("/tree"), kNotFound);
}

// Followers are suspended at 92% of the limit.
TEST_F(ReplayMemoryTest, ReplayThatOnlyFitsTheLimitItselfEnds) {
  test_.Create("/file");
  WriteAndRemoveTree("/tree");
  limit_bytes = removed_bytes_ * 100 / 96;
  RestartNodes();
  EXPECT_LE(MeasurePeakBytes(15s), limit_bytes);
  EXPECT_EQ(test_.Lookup("/file"), kOk);
}

}  // namespace
}  // namespace ridgeway::simulation
