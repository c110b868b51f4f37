#include <fmt/format.h>

#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

using enum ErrorCode;

Duration MeasureCreate(Scenario& test, const std::string& path) {
  const TimePoint start = test.simulator().Now();
  test.Create(path);
  return test.simulator().Now() - start;
}

// The times are simulated, so they depend on the protocol's timeouts alone.
class FailoverScenarioTest : public testing::Test {
 protected:
  FailoverScenarioTest() {
    test_.MkdirOnShard("/a", 2);
    for (int index = 0; index < 10; ++index) test_.Create(fmt::format("/a/warm-{}", index));
  }

  Scenario test_;
};

TEST_F(FailoverScenarioTest, KilledLeaderIsReplacedAtOnce) {
  test_.GetLeaderMachine(2).Kill();
  EXPECT_LT(MeasureCreate(test_, "/a/file"), 100ms);
}

// A client that keeps waiting for a stalled leader would stay down with it.
TEST_F(FailoverScenarioTest, WarmClientLeavesPausedLeader) {
  Machine& leader = test_.GetLeaderMachine(2);
  leader.Pause();
  EXPECT_LT(MeasureCreate(test_, "/a/file"), 400ms);
  leader.Resume();
}

// The node still sends heartbeats, so only the leader itself can notice.
TEST_F(FailoverScenarioTest, LeaderWithStalledDiskHandsOver) {
  const size_t stalled_index = test_.GetLeaderIndex(2);
  DiskConditions& disk = test_.GetLeaderMachine(2).GetDisk().GetConditions();
  disk.is_stalled = true;
  EXPECT_LT(MeasureCreate(test_, "/a/file"), 400ms);
  test_.simulator().RunFor(400ms);
  EXPECT_NE(test_.GetLeaderIndex(2), stalled_index);
  disk.is_stalled = false;
}

TEST_F(FailoverScenarioTest, NoWriteIsAcknowledgedWithoutAMajorityOfDisks) {
  test_.ReplaceClient(2s);
  const size_t leader_index = test_.GetLeaderIndex(2);
  const auto set_stalled = [&](bool is_stalled) {
    for (size_t index = 0; index < test_.cluster().GetNodeCount(); ++index) {
      if (index == leader_index) continue;
      test_.cluster().GetMachine(index).GetDisk().GetConditions().is_stalled = is_stalled;
    }
  };
  set_stalled(true);
  EXPECT_EQ(test_.Wait(test_.StartCreate("/a/file")), kOutcomeUnknown);
  set_stalled(false);
}

TEST_F(FailoverScenarioTest, FullDisksRefuseCreatesAndKeepEntries) {
  const auto set_free_bytes = [&](uint64_t free_bytes) {
    for (size_t index = 0; index < test_.cluster().GetNodeCount(); ++index) {
      Disk& disk = test_.cluster().GetMachine(index).GetDisk();
      disk.GetConditions().capacity_bytes = disk.GetUsedBytes() + free_bytes;
    }
    test_.simulator().RunFor(5s);
  };
  set_free_bytes(256 << 10);
  EXPECT_EQ(test_.Wait(test_.StartCreate("/a/file")), kNoSpace);
  EXPECT_EQ(test_.Lookup("/a/warm-0"), kOk);
  EXPECT_EQ(test_.Wait(test_.StartDelete("/a/warm-1")), kOk);
  set_free_bytes(1 << 30);
  test_.Create("/a/file");
}

TEST_F(FailoverScenarioTest, PowerLossOfAllNodesKeepsEveryAcknowledgedWrite) {
  test_.Split("/a", 3);
  test_.CreateFiles("/a", 500);
  const std::multiset<std::string> paths = test_.Walk("/");
  for (size_t index = 0; index < test_.cluster().GetNodeCount(); ++index) {
    test_.cluster().GetMachine(index).LosePower();
  }
  for (size_t index = 0; index < test_.cluster().GetNodeCount(); ++index) {
    test_.cluster().StartNode(index);
  }
  EXPECT_EQ(test_.Walk("/"), paths);
}

// A lookup touches one shard, never an ancestor's.
TEST_F(FailoverScenarioTest, NewClientDoesNotNeedTheRootShard) {
  test_.simulator().RunFor(1s);
  test_.simulator().GetNetwork().SetFilter([](const Message& message) {
    return message.kind != MessageKind::kClientRequest || message.group != kFirstShard;
  });
  test_.ReplaceClient();
  EXPECT_EQ(test_.Lookup("/a/warm-0"), kOk);
  test_.UnblockCalls();
}

}  // namespace
}  // namespace ridgeway::simulation
