#include <absl/algorithm/container.h>
#include <gtest/gtest-spi.h>

#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

class FullDiskTest : public ClusterFixture {
 protected:
  DiskConditions& GetDiskConditions(size_t index) {
    return cluster_->GetMachine(index).GetDisk().GetConditions();
  }

  void SetFreeBytes(size_t index, uint64_t free_bytes) {
    GetDiskConditions(index).capacity_bytes =
        cluster_->GetMachine(index).GetDisk().GetUsedBytes() + free_bytes;
  }

  static size_t CountVoterRoles(const pb::StatusReply& status, NodeId node) {
    size_t count = absl::c_count(status.controller().replicas(), node);
    for (const pb::GroupStatus& shard : status.shards())
      count += absl::c_count(shard.replicas(), node);
    return count;
  }

  void ExpectRebuildAfterLossOf(NodeId node, Duration timeout) {
    cluster_->GetMachine(GetIndex(node)).Kill();
    EXPECT_TRUE(cluster_->WaitForStatus(
        [node](const auto& status) { return CountVoterRoles(status, node) == 0; }, timeout))
        << GetStatus().DebugString();
  }

  uint64_t GetReserveBytes(size_t index) {
    Disk& disk = cluster_->GetMachine(index).GetDisk();
    return *(*disk.Open("reserve", FileSystem::OpenMode::kExisting))->GetSize();
  }

  void StartSingleNode() { StartWithLargeBlocks(1); }

  void StartWithLargeBlocks(size_t node_count) {
    StartCluster({.node_count = node_count, .configure_node = [](size_t, NodeOptions& options) {
                    options.log.block_bytes = 4096;
                  }});
    ASSERT_EQ(Create("/file"), ErrorCode::kOk);
  }

  // Writes until the node has no space to log a create.
  void FillLog() {
    const auto update_file = [&](auto done) { client_->Update("/file", {.size = 1}, done); };
    for (int count = 0; count < 10'000; ++count) {
      SetFreeBytes(0, 0);
      if (Await(update_file) != ErrorCode::kOk) return;
    }
    FAIL() << "the log did not fill up";
  }

  void ReachLastSpaceLevel() {
    const auto delete_file = [&](auto done) { client_->Delete("/missing", {}, done); };
    for (int count = 0; count < 10'000; ++count) {
      SetFreeBytes(0, 0);
      if (Await(delete_file) != ErrorCode::kNotFound) break;
      simulator_.RunFor(200ms);
    }
    ASSERT_EQ(cluster_->FindMember(0)->replicas().host().GetLog().GetSpaceLevel(),
              SpaceLevel::kNoWrites);
    ASSERT_GT(GetReserveBytes(0), 16 << 10);  // The size at which commits stop.
  }
};

TEST_P(FullDiskTest, RebuildAvoidsANodeWithAFullDisk) {
  StartCluster({.node_count = 5});
  SetFreeBytes(GetIndex(4), 512 << 10);
  const size_t role_count = CountVoterRoles(GetStatus(), 4);
  ExpectRebuildAfterLossOf(3, 30s);
  EXPECT_LE(CountVoterRoles(GetStatus(), 4), role_count);
}

TEST_P(FullDiskTest, RebuildLeavesADestinationThatDoesNotCatchUp) {
  StartCluster({.node_count = 5});
  GetDiskConditions(GetIndex(4)).is_stalled = true;
  pb::ControlRequest request;
  request.mutable_drain_node()->set_node(3);
  ASSERT_TRUE(cluster_->Control(request).ok());
  EXPECT_TRUE(cluster_->WaitForStatus(
      [](const auto& status) { return CountVoterRoles(status, 3) == 0; }, 30s))
      << GetStatus().DebugString();
}

TEST_P(FullDiskTest, WritesResumeAfterATimeWithoutInodes) {
  StartSingleNode();
  GetDiskConditions(0).has_free_inodes = false;
  SetFreeBytes(0, 4 << 20);
  simulator_.RunFor(2s);
  EXPECT_EQ(Create("/new"), ErrorCode::kNoSpace);
  EXPECT_THAT(GetStatus().warnings(), testing::Contains(testing::HasSubstr("disk")));
  const auto delete_file = [&](auto done) { client_->Delete("/missing", {}, done); };
  int delete_count = 0;
  for (; Await(delete_file) == ErrorCode::kNotFound; simulator_.RunFor(20ms)) {
    ASSERT_LT(++delete_count, 10'000);
  }
  EXPECT_GT(delete_count, 100);
  GetDiskConditions(0).has_free_inodes = true;
  simulator_.RunFor(10s);
  EXPECT_EQ(Create("/new"), ErrorCode::kOk);
}

TEST_P(FullDiskTest, AdministrativeRequestsLeaveTheReserveForElections) {
  StartSingleNode();
  ASSERT_NO_FATAL_FAILURE(ReachLastSpaceLevel());
  const uint64_t reserve_bytes = GetReserveBytes(0);
  pb::ControlRequest request;
  request.mutable_relay()->set_shard(kFirstShard);
  request.mutable_relay()->mutable_request()->mutable_begin_cut()->set_shard_count(1);
  for (int count = 0; count < 20; ++count) {
    const Result<pb::ControlReply> reply = cluster_->Control(request);
    ASSERT_TRUE(reply.ok()) << reply.status().ToString();
    ASSERT_EQ(static_cast<ErrorCode>(reply->relay().error()), ErrorCode::kNoSpace);
  }
  EXPECT_EQ(GetReserveBytes(0), reserve_bytes);
}

TEST_P(FullDiskTest, PeriodicEntriesLeaveTheReserveForElections) {
  StartSingleNode();
  FillDirectory("/tree");
  ASSERT_EQ(Await([&](auto done) { client_->RemoveTree("/tree", {}, done); }), ErrorCode::kOk);
  simulator_.RunFor(10min);
  ASSERT_NO_FATAL_FAILURE(ReachLastSpaceLevel());
  const uint64_t reserve_bytes = GetReserveBytes(0);
  simulator_.RunFor(30min);
  EXPECT_EQ(GetReserveBytes(0), reserve_bytes);
}

TEST_P(FullDiskTest, WritesThatTheOtherReplicasCommitLeaveTheReserveForElections) {
  StartWithLargeBlocks(3);
  const size_t full_index = GetLeaderIndex(kFirstShard);
  const uint64_t full_reserve_bytes = GetReserveBytes(full_index);
  for (int count = 0; count < 100; ++count) {
    SetFreeBytes(full_index, 0);
    ASSERT_EQ(Await([&](auto done) { client_->Update("/file", {.size = 1}, done); }),
              ErrorCode::kOk);
    simulator_.RunFor(200ms);
  }
  EXPECT_GT(GetReserveBytes(full_index), full_reserve_bytes / 16);
}

TEST_P(FullDiskTest, FirstCreateOfANewClientIsRefused) {
  StartSingleNode();
  ASSERT_NO_FATAL_FAILURE(FillLog());
  ReplaceClient();
  EXPECT_EQ(Create("/new"), ErrorCode::kNoSpace);
}

// A known issue: the client learns of the full log only from the refusal, which cannot be final.
TEST_P(FullDiskTest, KnownIssueFirstCreateOfAClientWithRoutesTimesOut) {
  StartSingleNode();
  AsyncClient* const earlier_client = client_;
  ReplaceClient();
  ASSERT_NO_FATAL_FAILURE(FillLog());
  client_ = earlier_client;
  const ErrorCode code = Create("/new");
  ASSERT_THAT(code, testing::AnyOf(ErrorCode::kOutcomeUnknown, ErrorCode::kNoSpace));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, ErrorCode::kNoSpace), "code");
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullDiskTest, GetTestSeeds());

// A known issue: restarts consume the reserve for elections.
class KnownReserveIssueTest : public FullDiskTest {
 protected:
  static constexpr int kMaxStepCount = 600;

  void SetUp() override {
    StartCluster({.node_count = 1, .configure_node = [](size_t, NodeOptions& options) {
                    options.log.block_bytes = 4096;
                    options.log.reserve_bytes = 64 << 20;  // The production value.
                  }});
    ASSERT_EQ(Create("/file"), ErrorCode::kOk);
    ASSERT_NO_FATAL_FAILURE(ReachLastSpaceLevel());
    ASSERT_EQ(RestartAndLookUp(), ErrorCode::kOk);
  }

  // Verifies that only the lack of space stopped the node.
  void TearDown() override {
    for (const Status& error : cluster_->GetFatalErrors()) {
      EXPECT_EQ(error.code(), ErrorCode::kNoSpace) << error.ToString();
    }
    EXPECT_EQ(RestartAndLookUp(/*free_bytes=*/1 << 30), ErrorCode::kOk);
  }

  ErrorCode RestartAndLookUp(uint64_t free_bytes = 0) {
    if (cluster_->GetMachine(0).IsRunning()) cluster_->GetMachine(0).Kill();
    SetFreeBytes(0, free_bytes);
    cluster_->StartNode(0);
    const ErrorCode code = Lookup("/file");
    EXPECT_THAT(code, testing::AnyOf(ErrorCode::kOk, ErrorCode::kUnavailable));
    return code;
  }
};

TEST_P(KnownReserveIssueTest, RestartsExhaustTheReserve) {
  ErrorCode code = ErrorCode::kOk;
  for (int count = 0; count < kMaxStepCount && code == ErrorCode::kOk; ++count) {
    code = RestartAndLookUp();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, ErrorCode::kOk), "code");
}

TEST_P(KnownReserveIssueTest, KeyRotationsLeaveTheReserve) {
  for (int count = 0; count < kMaxStepCount; ++count) {
    SetFreeBytes(0, 0);
    cluster_->GetMachine(0).JumpWallClock(25h);  // Exceeds the rotation interval.
    simulator_.RunFor(2s);
  }
  const ErrorCode code = RestartAndLookUp();
  EXPECT_EQ(code, ErrorCode::kOk);
}

INSTANTIATE_TEST_SUITE_P(Seeds, KnownReserveIssueTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
