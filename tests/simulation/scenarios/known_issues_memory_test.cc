// Known ways to exceed the memory limit. Each test fails once its issue is fixed.

#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/large_files.h"

namespace ridgeway::simulation {
namespace {

// One follower of the first shard has little memory, and starts at about 75% of it.
class KnownMemoryIssueTest : public testing::Test {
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

TEST_F(KnownMemoryIssueTest, NearlyFullFollowerCatchesUpWithinItsLimit) {
  test_.Mkdir("/b");
  GetFollowerMachine().Pause();
  test_.simulator().RunFor(2s);
  CreateLargeFiles(test_, "/b", kFileCount);
  GetFollowerMachine().Resume();
  test_.simulator().RunFor(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(MeasureFollower(), kLimitBytes), "kLimitBytes");
}

TEST_F(KnownMemoryIssueTest, UpdatesDuringASnapshotStayWithinTheLimit) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(peak_bytes, kLimitBytes), "kLimitBytes");
}

TEST_F(KnownMemoryIssueTest, LongRoutePrefixesStayWithinTheLimit) {
  test_.Mkdir("/b");
  test_.Split("/b", 128);
  std::string parent;
  for (int depth = 0; depth < 15; ++depth) parent += "/" + std::string(250, 'x');
  test_.Mkdir(parent);
  test_.Wait(test_.StartRename("/b", parent + "/b"));
  test_.simulator().RunFor(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(MeasureFollower(), kLimitBytes), "kLimitBytes");
}

}  // namespace
}  // namespace ridgeway::simulation
