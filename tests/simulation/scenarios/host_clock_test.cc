// The nodes of a host share its clock, so they must not outvote or confirm each other.

#include "simulation/scenarios/simulated_recovery.h"
#include "simulation/scenarios/trash_fixture.h"

namespace ridgeway::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kGarbageDelay = 1h;

// The names that the nodes report at their next start, with one character for each node.
struct NodeLabels {
  std::string domains;
  std::string host_names;
  std::string boot_ids;  // If it is empty, the nodes report none.
};

class HostClockTest : public TrashTest {
 protected:
  // `hosts` has the host of each node. If `labels` is null, each host is a failure domain, and the
  // nodes report no host name.
  explicit HostClockTest(const std::string& hosts = "aabbcc",
                         const std::shared_ptr<NodeLabels>& labels = nullptr)
      : TrashTest([hosts, labels](size_t index, NodeOptions& options) {
          options.failure_domain = (labels ? labels->domains : hosts).substr(index, 1);
          if (labels) options.process.set_host_name(labels->host_names.substr(index, 1));
          if (labels && !labels->boot_ids.empty()) {
            options.process.set_boot_id(labels->boot_ids.substr(index, 1));
          }
        }),
        hosts_(hosts),
        labels_(labels) {
    for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
      test_.MkdirOnShard(fmt::format("/{}", shard), shard);
    }
    SetGarbageDelay(/*version=*/1, kGarbageDelay);
  }

  void SetGarbageDelay(uint64_t version, Duration delay) {
    pb::ControlRequest request;
    pb::GarbageSettings& settings =
        *request.mutable_garbage()->mutable_command()->mutable_configure();
    settings.set_version(version);
    settings.set_enabled(true);
    settings.set_delay_s(delay / 1s);
    EXPECT_EQ(test_.Wait(test_.StartControl(request)), kOk);
  }

  std::vector<size_t> ListNodes(std::string_view hosts) const {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < hosts_.size(); ++index) {
      if (hosts.find(hosts_[index]) != std::string_view::npos) indexes.push_back(index);
    }
    return indexes;
  }

  std::vector<Address> ListAddresses(std::string_view hosts) {
    std::vector<Address> addresses;
    for (const size_t index : ListNodes(hosts)) addresses.push_back(GetMachine(index).GetAddress());
    return addresses;
  }

  Machine& GetMachine(size_t index) { return test_.cluster().GetMachine(index); }

  void KillHosts(std::string_view hosts) {
    for (const size_t index : ListNodes(hosts)) GetMachine(index).Kill();
  }

  void StartHosts(std::string_view hosts) {
    for (const size_t index : ListNodes(hosts)) test_.cluster().StartNode(index);
  }

  void JumpHostClocks(std::string_view hosts, Duration offset) {
    for (const size_t index : ListNodes(hosts)) GetMachine(index).JumpWallClock(offset);
  }

  void PartitionHosts(std::string_view hosts, std::string_view other_hosts) {
    test_.simulator().GetNetwork().Partition(ListAddresses(hosts), ListAddresses(other_hosts));
  }

  void HealAndSettle() {
    test_.simulator().GetNetwork().Heal();
    ASSERT_TRUE(test_.cluster().WaitUntilSettled());
  }

  void RemoveTreeAndFile(const std::string& directory) {
    test_.Mkdir(directory + "/tree");
    TrashTree(directory + "/tree");
    ASSERT_EQ(test_.Wait(test_.StartCreate(directory + "/file", /*location_count=*/1)), kOk);
    ASSERT_EQ(test_.Wait(test_.StartDelete(directory + "/file")), kOk);
  }

  int CountDeliverableLocations() {
    pb::ControlRequest request;
    request.set_read_garbage(100);
    return test_.cluster().Control(request)->garbage_batch().locations().objects_size();
  }

  void ExpectExpiryOnlyAfterADay() {
    test_.simulator().RunFor(7min);
    EXPECT_EQ(CountDeliverableLocations(), 0);
    EXPECT_EQ(ListTrashedPaths().size(), 1);
    JumpClocks(0, hosts_.size(), 100h);
    EXPECT_EQ(CountDeliverableLocations(), 1);
    EXPECT_THAT(ListTrashedPaths(), IsEmpty());
  }

  int64_t QueryIssueTimeUs(size_t index) {
    pb::ControlRequest request;
    request.mutable_route_query();
    return test_.cluster().ControlAt(index, request)->routes().issue_time_us();
  }

  const ClusterTime& GetClusterTime(size_t index) {
    return test_.cluster().FindMember(index)->replicas().members().rbegin()->second->context->time;
  }

  // Requires that the clock of machine 0 is correct.
  void ExpectCorrectClusterTimeFor(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      test_.simulator().RunFor(100ms);
      const Duration expected(GetMachine(0).GetProcess()->GetLoop().GetWallTimeNs());
      for (size_t index = 0; index < test_.cluster().GetNodeCount(); ++index) {
        ClusterMember* member = test_.cluster().FindMember(index);
        if (member == nullptr || member->replicas().members().empty()) continue;
        const TimePoint now = GetMachine(index).GetProcess()->GetLoop().Now();
        const ClusterTime& time = GetClusterTime(index);
        ASSERT_NEAR(ToSeconds(time.GetWallTime(now)), ToSeconds(expected), 60) << index;
        ASSERT_NEAR(ToSeconds(time.GetIssueTimeUs(now) * 1us), ToSeconds(expected), 60) << index;
      }
    }
  }

  const std::string hosts_;
  const std::shared_ptr<NodeLabels> labels_;
};

TEST_F(HostClockTest, IsolatedHostKeepsTheConfirmedTime) {
  JumpHostClocks("a", 48h);
  PartitionHosts("a", "bc");
  test_.simulator().RunFor(40s);
  EventLoop& loop = GetMachine(0).GetProcess()->GetLoop();
  EXPECT_NEAR(ToSeconds(Duration(loop.GetWallTimeNs()) - GetClusterTime(0).GetWallTime(loop.Now())),
              ToSeconds(48h), 1);
  HealAndSettle();
}

// The nodes of a host read each other's clocks only if their ids are adjacent.
TEST_F(HostClockTest, HostThatRestartsInIsolationReportsNoIssueTime) {
  for (const auto& [host, other_hosts] : {std::pair("a", "bc"), {"b", "ac"}, {"c", "ab"}}) {
    test_.simulator().RunFor(5s);
    KillHosts(host);
    PartitionHosts(host, other_hosts);
    StartHosts(host);
    test_.simulator().RunFor(3s);
    for (const size_t index : ListNodes(host)) EXPECT_EQ(QueryIssueTimeUs(index), 0);
    HealAndSettle();
  }
}

TEST_F(HostClockTest, IssueTimeIsAheadOfTheWatermarksThroughoutAFullRestart) {
  JumpHostClocks("abc", 30min);
  test_.simulator().RunFor(3s);
  test_.ReplaceClient();
  test_.Create("/file");
  test_.simulator().RunFor(6min);
  const int64_t watermark_us = test_.FindLeaderState(kFirstShard)->retries.watermark_us();
  const pb::ClusterSettings& settings = test_.cluster().FindMember(0)->map_copy().map().settings();
  EXPECT_GT(settings.min_issue_time_us(), watermark_us);
  KillHosts("abc");
  JumpHostClocks("abc", -30min);
  StartHosts("abc");
  int64_t issue_time_us = 0;
  while (issue_time_us == 0) issue_time_us = QueryIssueTimeUs(0);
  EXPECT_GT(issue_time_us, watermark_us);
  HealAndSettle();
}

// A monotonic clock that runs fast has this effect, because all nodes adopt the highest issue time.
TEST_F(HostClockTest, IssueTimeOfOneNodeExpiresNothing) {
  RemoveTreeAndFile("/1");
  test_.simulator().RunFor(1s);
  const ReplicaContext& node =
      *test_.cluster().FindMember(0)->replicas().members().rbegin()->second->context;
  node.loop.StartTimer(
      {}, [&] { node.time.AdvanceIssueTime(node.time.GetIssueTimeUs(node.loop.Now() + 48h)); });
  ExpectExpiryOnlyAfterADay();
}

TEST_F(HostClockTest, RemovalsFromTheFutureExpireAfterTheClocksAreCorrected) {
  JumpHostClocks("abc", 100h);
  test_.simulator().RunFor(3s);
  test_.ReplaceClient();
  RemoveTreeAndFile("/1");
  test_.simulator().RunFor(1s);
  JumpHostClocks("abc", -100h);
  test_.simulator().RunFor(kGarbageDelay - 5s);
  EXPECT_EQ(CountDeliverableLocations(), 0);
  test_.simulator().RunFor(90s);
  EXPECT_EQ(CountDeliverableLocations(), 1);
}

TEST_F(HostClockTest, StatusNamesBothSidesOfATie) {
  KillHosts("abc");
  test_.simulator().RunFor(20s);
  JumpHostClocks("b", -15s);
  StartHosts("ab");
  test_.simulator().RunFor(5s);
  std::vector<NodeId> running_nodes;
  const Result<pb::StatusReply> status = test_.cluster().GetStatus();
  for (const pb::NodeStatus& node : status->nodes()) {
    if (node.state() == pb::NODE_STATE_UP) running_nodes.push_back(node.id());
  }
  std::vector<std::string> warnings;
  std::ranges::copy_if(status->warnings(), std::back_inserter(warnings),
                       testing::Matches(testing::HasSubstr("clock")));
  EXPECT_THAT(
      warnings,
      ElementsAre(testing::EndsWith(fmt::format("tie: {}", fmt::join(running_nodes, ", ")))));
  StartHosts("c");
  HealAndSettle();
}

class TwoHostClockTest : public HostClockTest {
 protected:
  TwoHostClockTest() : HostClockTest("aaabbb") {}

  ShardId FindShardWithMajorityOnFirstHost() {
    std::map<ShardId, int> replica_counts;
    VisitReplicas(test_.cluster(), [&](size_t index, raft::Group&, const Replica& replica) {
      if (hosts_[index] == 'a') ++replica_counts[replica.state().shard()];
    });
    return std::ranges::max_element(replica_counts, {},
                                    [](const auto& item) { return item.second; })
        ->first;
  }
};

// The clock of the first host has stood still during an outage of 25 hours.
TEST_F(TwoHostClockTest, RemovalsOfAHostThatRunsAloneAreDatedWhenTheOtherReturns) {
  const std::string directory = fmt::format("/{}", FindShardWithMajorityOnFirstHost());
  test_.simulator().RunFor(5s);
  KillHosts("ab");
  JumpHostClocks("b", 25h);
  StartHosts("a");
  test_.simulator().RunFor(3s);
  RemoveTreeAndFile(directory);
  test_.simulator().RunFor(20s);
  StartHosts("b");
  HealAndSettle();
  test_.simulator().RunFor(20s);
  JumpHostClocks("a", 25h);
  ExpectExpiryOnlyAfterADay();
}

TEST_F(TwoHostClockTest, LeaderWithoutTimeBoundsDoesNotReportAnEmptyQueue) {
  const ShardId shard = FindShardWithMajorityOnFirstHost();
  RemoveTreeAndFile(fmt::format("/{}", shard));
  test_.simulator().RunFor(5s);
  JumpHostClocks("ab", 2 * kGarbageDelay);
  test_.simulator().RunFor(5s);
  ASSERT_EQ(CountDeliverableLocations(), 1);
  KillHosts("b");
  test_.simulator().RunFor(5s);
  pb::ControlRequest probe;
  probe.mutable_garbage()->set_shard(shard);
  probe.mutable_garbage()->set_read_limit(0);
  const pb::GarbageReply reply = test_.cluster().Control(probe)->garbage().replies(0);
  EXPECT_EQ(static_cast<ErrorCode>(reply.error()), kUnavailable);
  EXPECT_THAT(reply.message(), testing::HasSubstr("clock"));
  StartHosts("b");
  HealAndSettle();
  EXPECT_EQ(CountDeliverableLocations(), 1);
}

class WrongHostClockTest : public HostClockTest {
 protected:
  explicit WrongHostClockTest(const NodeLabels& labels = {"rrrrrr", "aaabbb"})
      : HostClockTest("aaabbb", std::make_shared<NodeLabels>(labels)) {
    RemoveTreeAndFile("/1");
    test_.simulator().RunFor(5s);
    JumpHostClocks("b", 48h);
    ExpectCorrectClusterTimeFor(35s);
  }

  void ChangeDomainOfLastNode() {
    GetMachine(5).Kill();
    labels_->domains.back() = 'x';
    test_.cluster().StartNode(5);
  }
};

TEST_F(WrongHostClockTest, RemovedNodeIsNotASecondClockOfItsHost) {
  for (const size_t index : {4, 5}) {
    NodeId node = 1;
    while (test_.cluster().FindIndex(node) != index) ++node;
    pb::ControlRequest request;
    request.mutable_drain_node()->set_node(node);
    ASSERT_TRUE(test_.cluster().Control(request).ok());
    ExpectCorrectClusterTimeFor(10s);
    request.mutable_remove_node()->set_node(node);
    ASSERT_TRUE(test_.cluster().Control(request).ok());
    ExpectCorrectClusterTimeFor(5s);
  }
  EXPECT_EQ(CountDeliverableLocations(), 0);
}

class DomainPerHostClockTest : public WrongHostClockTest {
 protected:
  DomainPerHostClockTest() : WrongHostClockTest({"aaabbb", "aaabbb"}) {}
};

TEST_F(DomainPerHostClockTest, HostInTwoDomainsIsOneClock) {
  ChangeDomainOfLastNode();
  ExpectCorrectClusterTimeFor(10s);
  EXPECT_EQ(CountDeliverableLocations(), 0);
  ExpectExpiryOnlyAfterADay();
}

TEST_F(DomainPerHostClockTest, JoiningNodeIsNotASecondClockOfItsHost) {
  JumpHostClocks("b", -48h);
  test_.simulator().RunFor(5s);
  for (int count = 0; count < 16; ++count) {
    labels_->domains += 'c';
    labels_->host_names += 'c';
    GetMachine(test_.cluster().AddNode()).JumpWallClock(48h);
  }
  ExpectCorrectClusterTimeFor(10s);
  EXPECT_EQ(CountDeliverableLocations(), 0);
}

class BootIdClockTest : public WrongHostClockTest {
 protected:
  explicit BootIdClockTest(const std::string& names = "aaabbb")
      : WrongHostClockTest({names, names, "aaabbb"}) {}
};

TEST_F(BootIdClockTest, HostWithANewNameAndDomainIsOneClock) {
  labels_->host_names.back() = 'x';
  ChangeDomainOfLastNode();
  ExpectCorrectClusterTimeFor(10s);
  ExpectExpiryOnlyAfterADay();
}

// The parameter has the host name of each node, which is also its failure domain.
class MisleadingHostNameTest : public BootIdClockTest,
                               public testing::WithParamInterface<std::string> {
 protected:
  MisleadingHostNameTest() : BootIdClockTest(GetParam()) {}
};

TEST_P(MisleadingHostNameTest, MachineIsOneClock) {
  GetMachine(1).Kill();  // Most of the other nodes have the wrong clock.
  ExpectCorrectClusterTimeFor(35s);
  test_.cluster().StartNode(1);
  ExpectExpiryOnlyAfterADay();
}

INSTANTIATE_TEST_SUITE_P(Containers, MisleadingHostNameTest, testing::Values("uvwxyz"));
INSTANTIATE_TEST_SUITE_P(ClonedImages, MisleadingHostNameTest, testing::Values("hhhhhh"));

// The parameter is as above.
class LastHostTest : public HostClockTest, public testing::WithParamInterface<std::string> {
 protected:
  LastHostTest()
      : HostClockTest("aaabbb",
                      std::make_shared<NodeLabels>(NodeLabels{GetParam(), GetParam(), "aaabbb"})) {}

  void RemoveSecondHost() {
    for (const bool drains : {true, false}) {
      for (const size_t index : ListNodes("b")) {
        const NodeId node = test_.cluster().FindMember(index)->id();
        pb::ControlRequest request;
        drains ? request.mutable_drain_node()->set_node(node)
               : request.mutable_remove_node()->set_node(node);
        if (!drains) GetMachine(index).Kill();
        test_.simulator().RunFor(10s);
        ASSERT_EQ(test_.cluster().Control(request).status().message(), "");
        test_.simulator().RunFor(10s);
      }
    }
    HealAndSettle();
  }

  void RestartFirstHost() {
    KillHosts("a");
    StartHosts("a");
    HealAndSettle();
    test_.ReplaceClient();
  }
};

TEST_P(LastHostTest, ClockThatIsAheadExpiresNothingEarly) {
  RemoveTreeAndFile("/1");
  test_.simulator().RunFor(5s);
  JumpHostClocks("a", 48h);
  RemoveSecondHost();
  EXPECT_EQ(CountDeliverableLocations(), 0);
  RestartFirstHost();
  test_.simulator().RunFor(7min);
  EXPECT_EQ(CountDeliverableLocations(), 0);
  test_.simulator().RunFor(kGarbageDelay - 6min);
  EXPECT_EQ(CountDeliverableLocations(), 1);
  EXPECT_EQ(ListTrashedPaths().size(), 1);
}

TEST_P(LastHostTest, ClockThatGoesBackStopsNoDelivery) {
  SetGarbageDelay(/*version=*/2, 1min);
  RemoveSecondHost();
  RemoveTreeAndFile("/1");
  test_.simulator().RunFor(5s);
  JumpHostClocks("a", -48h);
  RemoveTreeAndFile("/2");
  test_.simulator().RunFor(5s);
  RestartFirstHost();
  RemoveTreeAndFile("/3");
  test_.simulator().RunFor(20s);
  EXPECT_EQ(CountDeliverableLocations(), 0);
  test_.simulator().RunFor(7min);
  EXPECT_EQ(CountDeliverableLocations(), 3);
}

// The host's clock stands still during an outage of two days.
TEST_P(LastHostTest, RemovalsAreDatedWhenOtherHostsJoin) {
  RemoveSecondHost();
  RestartFirstHost();
  RemoveTreeAndFile("/1");
  test_.simulator().RunFor(5s);
  for (const char host : {'c', 'd'}) {
    for (std::string* names : {&labels_->domains, &labels_->host_names, &labels_->boot_ids})
      *names += host;
    GetMachine(test_.cluster().AddNode()).JumpWallClock(48h);
  }
  test_.simulator().RunFor(7min);
  EXPECT_EQ(CountDeliverableLocations(), 0);
  EXPECT_EQ(ListTrashedPaths().size(), 1);
  JumpClocks(0, test_.cluster().GetNodeCount(), 25h);
  EXPECT_EQ(CountDeliverableLocations(), 1);
  EXPECT_THAT(ListTrashedPaths(), IsEmpty());
}

// The lost log may have restored the trees, although the monotonic clock has run for a day.
TEST_P(LastHostTest, RecoveryRestartsTheRetentionOfTheTrash) {
  for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
    RemoveTreeAndFile(fmt::format("/{}", shard));
  }
  test_.simulator().RunFor(5s);
  KillHosts("b");
  test_.simulator().RunFor(1s);
  test_.simulator().SkipTime(25h);
  ASSERT_EQ(SimulatedRecovery(test_.simulator(), test_.cluster()).RecoverAll().message(), "");
  test_.simulator().RunFor(7min);
  size_t recovered_count = 0;
  for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
    recovered_count += test_.FindLeaderState(shard)->recovery.incarnation();
  }
  ASSERT_GT(recovered_count, 0);
  EXPECT_EQ(ListTrashedPaths().size(), recovered_count);
  test_.simulator().SkipTime(24h);
  test_.simulator().RunFor(7min);
  EXPECT_THAT(ListTrashedPaths(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Hosts, LastHostTest, testing::Values("aaabbb"));
INSTANTIATE_TEST_SUITE_P(Containers, LastHostTest, testing::Values("uvwxyz"));

class OneMachineClockTest : public HostClockTest {
 protected:
  OneMachineClockTest()
      : HostClockTest("aaaaaa",
                      std::make_shared<NodeLabels>(NodeLabels{"uvwxyz", "uvwxyz", "aaaaaa"})) {}
};

TEST_F(OneMachineClockTest, ContainerThatStaysDownAfterARebootStopsNoDelivery) {
  KillHosts("a");
  labels_->boot_ids = "bbbbbb";
  for (size_t index = 0; index + 1 < hosts_.size(); ++index) test_.cluster().StartNode(index);
  test_.simulator().RunFor(1min);
  RemoveTreeAndFile("/1");
  test_.simulator().RunFor(kGarbageDelay - 5s);
  EXPECT_EQ(CountDeliverableLocations(), 0);
  test_.simulator().RunFor(90s);
  EXPECT_EQ(CountDeliverableLocations(), 1);
}

TEST_F(OneMachineClockTest, RemovedContainerIsNoLostHostAfterARebootOfItsMachine) {
  const size_t removed_index = hosts_.size() - 1;
  const NodeId node = test_.cluster().FindMember(removed_index)->id();
  pb::ControlRequest request;
  request.mutable_drain_node()->set_node(node);
  ASSERT_EQ(test_.cluster().Control(request).status().message(), "");
  test_.simulator().RunFor(20s);
  GetMachine(removed_index).Kill();
  test_.simulator().RunFor(10s);
  request.mutable_remove_node()->set_node(node);
  ASSERT_EQ(test_.cluster().Control(request).status().message(), "");
  RemoveTreeAndFile("/1");
  test_.simulator().RunFor(10s);
  labels_->boot_ids = "bbbbbb";
  for (size_t index = 0; index < removed_index; ++index) GetMachine(index).Kill();
  JumpHostClocks("a", 2 * kGarbageDelay);
  for (size_t index = 0; index < removed_index; ++index) test_.cluster().StartNode(index);
  test_.simulator().RunFor(1min);
  EXPECT_EQ(CountDeliverableLocations(), 1);
}

}  // namespace
}  // namespace ridgeway::simulation
