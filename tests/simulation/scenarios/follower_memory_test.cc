// A follower stays within its memory limit, whatever its leader accepts.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/large_files.h"

namespace ridgeway::simulation {
namespace {

// One follower of the first shard has little memory, and starts at about 75% of it.
class FollowerMemoryTest : public testing::Test {
 protected:
  static constexpr uint64_t kLimitBytes = 1'000'000;
  static constexpr size_t kFileCount = 100;

  void SetUp() override {
    test_.Mkdir("/a");
    CreateLargeFiles(test_, "/a", kFileCount);
    test_.simulator().RunFor(1s);
    VisitReplicas(test_.cluster(), [&](size_t index, raft::Group& group, const Replica& replica) {
      if (replica.state().shard() == kFirstShard && !group.IsLeader()) follower_index_ = index;
    });
    GetFollowerMachine().Kill();
    test_.cluster().StartNode(follower_index_);
    test_.simulator().RunFor(1s);
    ASSERT_LT(MeasureFollower(), kLimitBytes * 85 / 100);
  }

  Machine& GetFollowerMachine() { return test_.cluster().GetMachine(follower_index_); }

  // Its trees, including pinned pages, and one copy of the cluster map.
  uint64_t MeasureFollower() {
    const ClusterMap& map = test_.cluster().FindMember(follower_index_)->map_copy().map();
    uint64_t byte_count = map.CreateSnapshot().ByteSizeLong();
    VisitReplicas(test_.cluster(), [&](size_t index, raft::Group&, const Replica& replica) {
      if (index == follower_index_) byte_count += replica.state().name_space.tree().GetHeapBytes();
    });
    return byte_count;
  }

  // Writes 800 KB to /b while the follower is paused.
  void OutgrowFollower() {
    test_.Mkdir("/b");
    GetFollowerMachine().Pause();
    test_.simulator().RunFor(2s);
    CreateLargeFiles(test_, "/b", kFileCount);
    GetFollowerMachine().Resume();
    ExpectLimitHoldsFor(3s);
  }

  void ExpectLimitHoldsFor(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 5ms) {
      test_.simulator().RunFor(5ms);
      ASSERT_LE(MeasureFollower(), kLimitBytes);
    }
  }

  // The scenario's destructor expects that the follower then catches up.
  void RemoveGrowth() {
    ASSERT_EQ(test_.Wait(test_.StartRemoveTree("/b")), ErrorCode::kOk);
    ExpectLimitHoldsFor(5s);
  }

  size_t follower_index_ = SIZE_MAX;
  Scenario test_{1, [this](size_t index, NodeOptions& options) {
                   options.memory_limit_bytes = kLimitBytes;
                   if (index == follower_index_) {
                     options.raft.min_snapshot_log_bytes = 4 << 10;
                     return;
                   }
                   // The other nodes accept all writes, and are too full to receive the follower's
                   // replicas.
                   options.memory_limit_bytes = uint64_t{100} << 30;
                   options.measure_usage = [] { return ProcessUsage{uint64_t{70} << 30}; };
                 }};
};

TEST_F(FollowerMemoryTest, NearlyFullFollowerCatchesUpWithinItsLimit) {
  OutgrowFollower();
  EXPECT_EQ(test_.Wait(test_.StartCreate("/file")), ErrorCode::kNoSpace);
  for (size_t index = 0; index < kFileCount; ++index) {
    EXPECT_EQ(test_.Lookup(fmt::format("/b/{}", index)), ErrorCode::kOk);
  }
  RemoveGrowth();
}

TEST_F(FollowerMemoryTest, OutgrownFollowerReplaysItsLogWithinItsLimit) {
  OutgrowFollower();
  GetFollowerMachine().Kill();
  test_.simulator().GetNetwork().Isolate(GetFollowerMachine().GetAddress());
  test_.cluster().StartNode(follower_index_);
  ExpectLimitHoldsFor(8s);
  test_.simulator().GetNetwork().Heal();
  ExpectLimitHoldsFor(3s);
  RemoveGrowth();
}

TEST_F(FollowerMemoryTest, ReplayLeavesMemoryForASnapshotThatIsStillLoading) {
  const ShardId shard =
      test_.cluster().FindMember(follower_index_)->replicas().members().rbegin()->first;
  test_.MkdirOnShard("/b", shard);
  OutgrowFollower();
  GetFollowerMachine().Kill();
  DiskConditions& disk = GetFollowerMachine().GetDisk().GetConditions();
  disk.min_latency = disk.max_latency = 200ms;
  test_.cluster().StartNode(follower_index_);
  ASSERT_TRUE(test_.simulator().RunUntil(
      [&] { return test_.cluster().FindMember(follower_index_) != nullptr; }, 60s));
  ExpectLimitHoldsFor(15s);
  disk = {};
  RemoveGrowth();
}

TEST_F(FollowerMemoryTest, OutgrownFollowerCountsTowardTheMajority) {
  OutgrowFollower();
  const size_t leader_index = test_.GetLeaderIndex(kFirstShard);
  test_.cluster().GetMachine(leader_index).Kill();
  RemoveGrowth();
  test_.cluster().StartNode(leader_index);
}

TEST_F(FollowerMemoryTest, OutgrownFollowerWithTheLongestLogLeads) {
  OutgrowFollower();
  const size_t leader_index = test_.GetLeaderIndex(kFirstShard);
  size_t other_index = 0;
  VisitReplicas(test_.cluster(), [&](size_t index, raft::Group&, const Replica& replica) {
    if (replica.state().shard() == kFirstShard && index != leader_index &&
        index != follower_index_) {
      other_index = index;
    }
  });
  test_.cluster().GetMachine(other_index).Kill();
  ASSERT_EQ(test_.Wait(test_.StartDelete("/b/0")), ErrorCode::kOk);
  test_.cluster().GetMachine(leader_index).Kill();
  test_.cluster().StartNode(other_index);
  EXPECT_EQ(test_.Lookup("/b/0"), ErrorCode::kNotFound);
  EXPECT_EQ(test_.Wait(test_.StartRemoveTree("/b")), ErrorCode::kOk);
  test_.cluster().StartNode(leader_index);
}

TEST_F(FollowerMemoryTest, OutgrownFollowerReplicatesTheLongestLogWithinItsLimit) {
  OutgrowFollower();
  const size_t leader_index = test_.GetLeaderIndex(kFirstShard);
  size_t other_index = 0;
  VisitReplicas(test_.cluster(), [&](size_t index, raft::Group& group, const Replica& replica) {
    if (replica.state().shard() == kFirstShard && !group.IsLeader() && index != follower_index_) {
      other_index = index;
    }
  });
  test_.cluster().GetMachine(other_index).Kill();
  ASSERT_EQ(test_.Wait(test_.StartDelete("/b/0")), ErrorCode::kOk);
  test_.cluster().GetMachine(leader_index).Kill();
  test_.cluster().StartNode(other_index);
  ExpectLimitHoldsFor(8s);
  EXPECT_EQ(test_.GetLeaderIndex(kFirstShard), other_index);
  EXPECT_EQ(test_.Lookup("/b/0"), ErrorCode::kNotFound);
  RemoveGrowth();
  test_.cluster().StartNode(leader_index);
}

TEST_F(FollowerMemoryTest, StatusWarnsOfAnOutgrownFollower) {
  const auto has_warning = [](const pb::StatusReply& status) {
    return testing::Value(status.warnings(),
                          testing::Contains(testing::HasSubstr("for lack of memory")));
  };
  OutgrowFollower();
  EXPECT_TRUE(test_.cluster().WaitForStatus(has_warning, 5s));
  RemoveGrowth();
  EXPECT_TRUE(test_.cluster().WaitForStatus(std::not_fn(has_warning), 5s));
}

// A known issue: only a snapshot that the follower can load replaces its log.
TEST_F(FollowerMemoryTest, OutgrownFollowerCompactsItsLog) {
  OutgrowFollower();
  const auto get_status = [&] {
    const auto groups =
        test_.cluster().FindMember(follower_index_)->replicas().host().GetGroupStatuses();
    return *std::ranges::find(groups, kFirstShard, &raft::GroupStatus::group);
  };
  const LogIndex previous_commit_index = get_status().commit_index;
  for (int count = 0; count < 1000; ++count) {
    ASSERT_EQ(test_.Wait(test_.StartDelete("/missing")), ErrorCode::kNotFound);
  }
  test_.simulator().RunFor(5s);
  ASSERT_TRUE(get_status().is_suspended);
  ASSERT_GE(get_status().commit_index, previous_commit_index + 1000);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(get_status().snapshot_index, previous_commit_index),
                          "snapshot_index");
  RemoveGrowth();
}

TEST_F(FollowerMemoryTest, UpdatesDuringASnapshotStayWithinTheLimit) {
  DiskConditions& disk = GetFollowerMachine().GetDisk().GetConditions();
  disk.min_latency = disk.max_latency = 30ms;
  uint64_t peak_bytes = 0;
  for (uint64_t size = 1; size <= 20'000 && peak_bytes <= kLimitBytes; ++size) {
    const Future update = test_.StartOnLoop([size](AsyncClient& client, const auto& done) {
      client.Update(fmt::format("/a/{}", size % kFileCount), {.size = size},
                    [done](const auto& result) { done(result.code()); });
    });
    ASSERT_EQ(test_.Wait(update), ErrorCode::kOk);
    peak_bytes = std::max(peak_bytes, MeasureFollower());
  }
  disk = {};
  EXPECT_LE(peak_bytes, kLimitBytes);
}

// The follower has no replica of the shard that coordinates the rename, but it stores all routes.
TEST_F(FollowerMemoryTest, LongRoutePrefixesStayWithinTheLimit) {
  ShardId shard = kFirstShard;
  while (test_.cluster().FindMember(follower_index_)->replicas().FindReplica(shard) != nullptr)
    ++shard;
  test_.MkdirOnShard("/remote", shard);
  test_.Mkdir("/remote/b");
  test_.Split("/remote/b", 128);
  std::string parent = "/remote";
  for (int depth = 0; depth < 15; ++depth) parent += "/" + std::string(250, 'x');
  test_.Mkdir(parent);
  EXPECT_EQ(test_.Wait(test_.StartRename("/remote/b", parent + "/b")), ErrorCode::kNoSpace);
  pb::ControlRequest request;
  request.mutable_split()->set_path(parent);
  request.mutable_split()->set_fragment_count(128);
  EXPECT_EQ(test_.Wait(test_.StartControl(request)), ErrorCode::kNoSpace);
  EXPECT_EQ(test_.Wait(test_.StartRename("/remote/b", "/remote/b2")), ErrorCode::kOk);
  ExpectLimitHoldsFor(5s);
}

}  // namespace
}  // namespace ridgeway::simulation
