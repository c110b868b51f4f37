// The nodes of a host share its clock, so they must not outvote or confirm each other.

#include "simulation/scenarios/trash_fixture.h"

namespace ridgeway::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kGarbageDelay = 1h;

class HostClockTest : public TrashTest {
 protected:
  // `hosts` has the host of each node.
  explicit HostClockTest(const std::string& hosts = "aabbcc")
      : TrashTest([hosts](size_t index, NodeOptions& options) {
          options.failure_domain = hosts.substr(index, 1);
        }),
        hosts_(hosts) {
    for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
      test_.MkdirOnShard(fmt::format("/{}", shard), shard);
    }
    pb::ControlRequest request;
    pb::GarbageSettings& settings =
        *request.mutable_garbage()->mutable_command()->mutable_configure();
    settings.set_version(1);
    settings.set_enabled(true);
    settings.set_delay_s(kGarbageDelay / 1s);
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

  const std::string hosts_;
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

}  // namespace
}  // namespace ridgeway::simulation
