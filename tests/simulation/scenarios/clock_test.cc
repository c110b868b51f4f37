#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

constexpr Duration kYear = 365 * 24h;
constexpr size_t kNodeCount = Scenario::kShardCount;

// Has the directory /N on each shard N. The parameter is the offset of the wrong clocks.
class ClockScenarioTest : public testing::TestWithParam<Duration> {
 protected:
  ClockScenarioTest() {
    test_.Mkdir("/1");
    for (ShardId shard = 2; shard <= Scenario::kShardCount; ++shard) {
      test_.MkdirOnShard(fmt::format("/{}", shard), shard);
    }
  }

  void UseEveryShard() {
    for (ShardId shard = 1; shard <= Scenario::kShardCount; ++shard) {
      const std::string path = fmt::format("/{}/file-{}", shard, ++file_count_);
      test_.Create(path);
      EXPECT_EQ(test_.Lookup(path), ErrorCode::kOk);
    }
  }

  // Each new client takes its time from a random node.
  void UseNewClients() {
    AsyncClient* const running_client = test_.ReplaceClient();
    for (size_t count = 0; count < 4 * kNodeCount; ++count) {
      UseEveryShard();
      test_.ReplaceClient();
    }
    test_.UseClient(running_client);
  }

  // Lasts long enough for the watermarks to follow the clocks.
  void RunWorkload() {
    for (int minute = 0; minute < 7; ++minute) {
      UseEveryShard();
      test_.simulator().RunFor(1min);
    }
    UseNewClients();
  }

  void JumpClocks(size_t node_count, Duration offset) {
    for (size_t index = 0; index < node_count; ++index) {
      test_.cluster().GetMachine(index).JumpWallClock(offset);
    }
  }

  void SetDisksStalled(bool is_stalled) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      test_.cluster().GetMachine(index).GetDisk().GetConditions().is_stalled = is_stalled;
    }
  }

  // Starts a client `client_delay` after a clock step that reaches no disk, and undoes the step.
  void EraseClockStep(Duration client_delay) {
    SetDisksStalled(true);
    JumpClocks(kNodeCount, GetParam());
    test_.simulator().RunFor(client_delay);
    test_.ReplaceClient();
    ASSERT_EQ(test_.Lookup("/1"), ErrorCode::kOk);
    JumpClocks(kNodeCount, -GetParam());
    for (size_t index = 0; index < kNodeCount; ++index) {
      test_.cluster().GetMachine(index).LosePower();
    }
    SetDisksStalled(false);
    RestartCluster();
  }

  void RestartCluster() {
    for (size_t index = 0; index < kNodeCount; ++index) test_.cluster().GetMachine(index).Kill();
    for (size_t index = 0; index < kNodeCount; ++index) test_.cluster().StartNode(index);
    ASSERT_TRUE(test_.cluster().WaitUntilSettled());
  }

  Duration ReadLeaderClock() {
    return Duration(test_.GetLeaderMachine(1).GetProcess()->GetLoop().GetWallTimeNs());
  }

  ReceivedReply SendWrite(Operation operation, Duration issue_time) {
    return *test_.cluster().Send(
        test_.GetLeaderIndex(1), 1,
        {.operation = operation, .path = "/file", .write_id = {{7, 7}, 1, 1, issue_time / 1us}});
  }

  Duration ReadClock(size_t index) {
    return Duration(test_.cluster().GetMachine(index).GetProcess()->GetLoop().GetWallTimeNs());
  }

  // Restarts the first `node_count` nodes, node 0 with a wrong clock, while node 2 is down. Expects
  // that both running nodes follow the clock of node 1.
  void ExpectWrongClockToLoseTheTie(size_t node_count) {
    UseEveryShard();
    test_.cluster().GetMachine(2).Kill();
    test_.simulator().RunFor(40s);  // Its readings expire.
    for (size_t index = 0; index < node_count; ++index) test_.cluster().GetMachine(index).Kill();
    JumpClocks(1, GetParam());
    for (size_t index = 0; index < node_count; ++index) test_.cluster().StartNode(index);
    test_.simulator().RunFor(10s);
    EXPECT_THAT(test_.cluster().GetStatus()->warnings(),
                testing::Contains("nodes whose clocks are wrong by more than 2 s: 1"));
    EXPECT_NEAR(ToSeconds(CreateFileAndGetMtime(ReadClock(1)) - ReadClock(1)), 0, 1);
    test_.cluster().StartNode(2);
    ASSERT_TRUE(test_.cluster().WaitUntilSettled());
  }

  Duration CreateFileAndGetMtime(Duration issue_time) {
    const ReceivedReply reply = SendWrite(Operation::kCreate, issue_time);
    ByteReader reader(reply.entry);
    Entry entry;
    EXPECT_TRUE(DecodeEntry(reader, entry));
    return Duration(entry.mtime_ns);
  }

  Scenario test_;
  size_t file_count_ = 0;
};

TEST_P(ClockScenarioTest, OneWrongClockFailsNoOperation) {
  test_.GetLeaderMachine(1).JumpWallClock(GetParam());
  UseNewClients();
  RunWorkload();
  RestartCluster();
  UseNewClients();
  UseEveryShard();
}

// The node answers route queries from its stored map, and no other node can correct its clock.
TEST_P(ClockScenarioTest, IsolatedSeedWithAWrongClockFailsNoOperation) {
  std::vector<Address> others = test_.cluster().GetAddresses();
  const Address isolated[] = {others.front()};
  others.erase(others.begin());
  test_.cluster().GetMachine(0).Kill();
  test_.simulator().GetNetwork().Partition(isolated, others);
  JumpClocks(1, GetParam());
  test_.cluster().StartNode(0);
  RunWorkload();
  test_.simulator().GetNetwork().Heal();
  ASSERT_TRUE(test_.cluster().WaitUntilSettled());
}

TEST_P(ClockScenarioTest, CorrectedMajorityAcceptsNewWritesAndRepeatsNone) {
  test_.Create("/file");
  const Duration issue_time = ReadLeaderClock();
  ASSERT_EQ(SendWrite(Operation::kDelete, issue_time).error, ErrorCode::kOk);
  test_.Create("/file");
  AsyncClient* const idle_client = test_.ReplaceClient();

  JumpClocks(kNodeCount - 1, GetParam());
  RunWorkload();
  JumpClocks(kNodeCount - 1, -GetParam());
  UseNewClients();
  test_.UseClient(idle_client);
  UseEveryShard();

  // Now only the watermarks in the logs show that the clocks were wrong.
  RestartCluster();
  UseNewClients();
  EXPECT_EQ(SendWrite(Operation::kDelete, issue_time).disposition, Disposition::kExpired);
  EXPECT_EQ(test_.Lookup("/file"), ErrorCode::kOk);
  test_.simulator().RunFor(7min);
  EXPECT_EQ(test_.FindLeaderState(1)->retries.GetClientCount(), 0);
}

// No watermark has recorded the wrong time yet, and the client's copy of it is still valid.
TEST_P(ClockScenarioTest, ClientWritesAfterARestartThatCorrectsAllClocks) {
  JumpClocks(kNodeCount, GetParam());
  test_.simulator().RunFor(5s);
  test_.ReplaceClient();
  UseEveryShard();
  JumpClocks(kNodeCount, -GetParam());
  RestartCluster();
  UseEveryShard();
}

TEST_P(ClockScenarioTest, WrongClockOfTheLeaderDoesNotReachTheMtime) {
  const Duration start_time = ReadLeaderClock();
  test_.GetLeaderMachine(1).JumpWallClock(GetParam());
  test_.simulator().RunFor(5s);
  EXPECT_NEAR(ToSeconds(CreateFileAndGetMtime(start_time) - start_time), 5, 1);
}

TEST_P(ClockScenarioTest, RestartedNodeAdoptsTheConfirmedTimeOfItsOnlyPeer) {
  ExpectWrongClockToLoseTheTie(1);
}

TEST_P(ClockScenarioTest, TwoRestartedNodesChooseTheClockThatAgreesWithTheLogs) {
  ExpectWrongClockToLoseTheTie(2);
}

// No log entry has the wrong time.
TEST_P(ClockScenarioTest, ClientWritesAfterAClockStepThatWasCorrectedBeforeARestart) {
  JumpClocks(kNodeCount, GetParam());
  test_.simulator().RunFor(5s);
  JumpClocks(kNodeCount, -GetParam());
  test_.simulator().RunFor(5s);
  test_.ReplaceClient();
  UseEveryShard();
  RestartCluster();
  UseEveryShard();
}

TEST_P(ClockScenarioTest, ClientWritesAfterAPowerLossErasesAClockStep) {
  EraseClockStep(2s);
  UseEveryShard();
  test_.simulator().RunFor(3min);
  UseEveryShard();
}

TEST_P(ClockScenarioTest, ClientWritesAfterAPowerLossErasesALongUnstoredClockStep) {
  EraseClockStep(8s);
  EXPECT_EQ(test_.Wait(test_.StartCreate("/1/first")), ErrorCode::kOk);
  test_.simulator().RunFor(3min);
  UseEveryShard();
}

// Only the files of the nodes without a replica of the controller have the step.
TEST_P(ClockScenarioTest, ReportedClockStepOutlastsAPowerLossWithoutTheController) {
  size_t healthy_index = kNodeCount;
  for (size_t index = 0; index < kNodeCount; ++index) {
    if (test_.cluster().FindMember(index)->replicas().members().contains(kControllerGroup)) {
      test_.cluster().GetMachine(index).GetDisk().GetConditions().is_stalled = true;
    } else {
      healthy_index = index;
    }
  }
  ASSERT_LT(healthy_index, kNodeCount);
  const auto query_issue_time = [&] {
    pb::ControlRequest request;
    request.mutable_route_query();
    return test_.cluster().ControlAt(healthy_index, request)->routes().issue_time_us() * 1us;
  };
  JumpClocks(kNodeCount, GetParam());
  test_.simulator().RunFor(8s);
  const Duration reported_time = query_issue_time();
  ASSERT_GT(reported_time, 0s);
  JumpClocks(kNodeCount, -GetParam());
  for (size_t index = 0; index < kNodeCount; ++index) {
    test_.cluster().GetMachine(index).LosePower();
  }
  SetDisksStalled(false);
  RestartCluster();
  EXPECT_GT(query_issue_time(), reported_time - 12h);
  UseEveryShard();
}

INSTANTIATE_TEST_SUITE_P(Offsets, ClockScenarioTest,
                         testing::Values(-10 * kYear, -3h, 3h, 10 * kYear));

using ForwardClockStepTest = ClockScenarioTest;

// A known issue: a node that cannot store a step reports it regardless.
TEST_P(ForwardClockStepTest, KnownIssueClientWritesAfterARestartErasesAStepOnFullDisks) {
  const auto set_disks_full = [this](bool is_full) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      Disk& disk = test_.cluster().GetMachine(index).GetDisk();
      disk.GetConditions() = {};
      if (is_full) disk.GetConditions().capacity_bytes = 0;
    }
  };
  set_disks_full(true);
  test_.simulator().RunFor(5s);
  JumpClocks(kNodeCount, GetParam());
  test_.simulator().RunFor(8s);
  AsyncClient* const first_client = test_.ReplaceClient();
  ASSERT_EQ(test_.Lookup("/1"), ErrorCode::kOk);
  JumpClocks(kNodeCount, -GetParam());
  for (size_t index = 0; index < kNodeCount; ++index) test_.cluster().GetMachine(index).Kill();
  set_disks_full(false);
  RestartCluster();
  const ErrorCode code = test_.Wait(test_.StartCreate("/1/first"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, ErrorCode::kOk), "code");
  test_.UseClient(first_client);
  UseEveryShard();
}

INSTANTIATE_TEST_SUITE_P(Offsets, ForwardClockStepTest, testing::Values(kYear));

// A failure domain may be a rack, whose machines each have their own clock.
TEST(SharedDomainClockTest, OtherNodesOfTheDomainOutvoteAWrongClock) {
  Scenario test(1, [](size_t /*index*/, NodeOptions& options) { options.failure_domain = "rack"; });
  test.cluster().GetMachine(0).JumpWallClock(kYear);
  test.simulator().RunFor(5s);
  const Result<pb::StatusReply> status = test.cluster().GetStatus();
  EXPECT_THAT(status->warnings(),
              testing::Contains("nodes whose clocks are wrong by more than 2 s: 1"));
}

}  // namespace
}  // namespace ridgeway::simulation
