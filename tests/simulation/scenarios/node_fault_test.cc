#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/coverage.h"
#include "simulation/scenarios/scenario.h"

// The times are simulated, so they depend on the protocol's timeouts alone.
namespace ridgeway::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr ShardId kShard = 2;

enum class Fault : uint8_t {
  kKill,
  kPause,
  kCutAll,
  kCutPeers,
  kCutInbound,
  kCutOutbound,
  kCutUdp,
  kDiskStall
};
constexpr std::array kFaultNames = {"Kill",       "Pause",       "CutAll", "CutPeers",
                                    "CutInbound", "CutOutbound", "CutUdp", "DiskStall"};

// The step of a replica's move at which the fault begins.
enum class MembershipStep : uint8_t { kStable, kLearner, kExtraVoter };
constexpr std::array kStepNames = {"Stable", "Learner", "ExtraVoter"};

bool IsDropped(Fault fault, const Address& node, Duration fault_age, const Message& message) {
  if (message.source != node && message.destination != node) return false;
  const bool is_stream =
      message.kind == MessageKind::kUrgentPeer || message.kind == MessageKind::kBulkPeer;
  switch (fault) {
    case Fault::kCutPeers:
      return is_stream || message.kind == MessageKind::kPeerDatagram;
    case Fault::kCutInbound:
      // Without acknowledgements, TCP sends no new data after its retransmission timeout.
      return message.destination == node || (is_stream && fault_age >= 200ms);
    case Fault::kCutOutbound:
      return message.source == node;
    case Fault::kCutUdp:
      return !is_stream;
    default:
      return fault == Fault::kCutAll;
  }
}

// The fault lasts as long as this object.
class ScopedFault {
 public:
  ScopedFault(Scenario& test, Fault fault, size_t index)
      : test_(test), fault_(fault), index_(index) {
    Machine& machine = test.cluster().GetMachine(index);
    if (fault == Fault::kKill) machine.Kill();
    if (fault == Fault::kPause) machine.Pause();
    machine.GetDisk().GetConditions().is_stalled = fault == Fault::kDiskStall;
    test.simulator().GetNetwork().SetFilter(
        [&test, fault, node = machine.GetAddress(),
         start = test.simulator().Now()](const Message& message) {
          return !IsDropped(fault, node, test.simulator().Now() - start, message);
        });
  }

  ~ScopedFault() {
    Machine& machine = test_.cluster().GetMachine(index_);
    test_.simulator().GetNetwork().SetFilter(nullptr);
    machine.GetDisk().GetConditions().is_stalled = false;
    if (fault_ == Fault::kPause) machine.Resume();
    if (fault_ == Fault::kKill) test_.cluster().StartNode(index_);
  }

 private:
  Scenario& test_;
  const Fault fault_;
  const size_t index_;
};

// The parameters are a Fault, the number of replicas and a MembershipStep.
class NodeFaultTest : public testing::TestWithParam<std::tuple<size_t, uint32_t, size_t>> {
 protected:
  void SetUp() override {
    test_.MkdirOnShard("/a", kShard);
    for (int index = 0; index < 10; ++index) {
      test_.Create(fmt::format("/a/{}", index));
      ASSERT_EQ(test_.Lookup("/a/0"), ErrorCode::kOk);
    }
    test_.simulator().RunFor(1s);
    leader_index_ = test_.GetLeaderIndex(kShard);
    const auto step = static_cast<MembershipStep>(std::get<2>(GetParam()));
    if (step != MembershipStep::kStable) DrainFollowerUntil(step);
  }

  void DrainFollowerUntil(MembershipStep step) {
    ClusterMember& leader = *test_.cluster().FindMember(leader_index_);
    const raft::Group& group = *leader.replicas().host().FindGroup(kShard);
    const std::vector<NodeId> voters = group.GetMembership().voters;
    pb::ControlRequest request;
    request.mutable_drain_node()->set_node(voters[voters.front() == leader.id() ? 1 : 0]);
    test_.StartControl(request);
    const auto has_reached_step = [&] {
      return step == MembershipStep::kLearner ? !group.GetMembership().learners.empty()
                                              : group.GetMembership().voters.size() > voters.size();
    };
    ASSERT_TRUE(test_.simulator().RunUntil(has_reached_step, 60s));
    ASSERT_EQ(test_.GetLeaderIndex(kShard), leader_index_);
  }

  // Sends one request at a time, during and after a fault of the leader.
  Duration MeasureMaxLatency(absl::FunctionRef<Future()> start_request) {
    Duration max_latency{};
    const auto run_requests = [&](Duration duration) {
      for (const TimePoint end = test_.simulator().Now() + duration;
           test_.simulator().Now() < end;) {
        const TimePoint start = test_.simulator().Now();
        EXPECT_EQ(test_.Wait(start_request()), ErrorCode::kOk);
        max_latency = std::max(max_latency, test_.simulator().Now() - start);
        test_.simulator().RunFor(25ms);
      }
    };
    {
      const ScopedFault fault(test_, static_cast<Fault>(std::get<0>(GetParam())), leader_index_);
      run_requests(5s);
    }
    run_requests(3s);
    return max_latency;
  }

  Scenario test_{/*seed=*/1, nullptr, std::get<1>(GetParam())};
  size_t leader_index_ = 0;
};

TEST_P(NodeFaultTest, LookupDoesNotWaitForAnElection) {
  EXPECT_LE(ToMilliseconds(MeasureMaxLatency([&] { return test_.StartLookup("/a/0"); })), 30);
}

TEST_P(NodeFaultTest, WriteWaitsForOneFailoverAtMost) {
  int file_count = 0;
  const auto create = [&] { return test_.StartCreate(fmt::format("/a/new-{}", file_count++)); };
  EXPECT_LE(ToMilliseconds(MeasureMaxLatency(create)), 400);
}

INSTANTIATE_TEST_SUITE_P(, NodeFaultTest,
                         testing::Combine(testing::Range(size_t{0}, kFaultNames.size()),
                                          testing::Values(3, 5),
                                          testing::Range(size_t{0}, kStepNames.size())),
                         [](const auto& test) {
                           return fmt::format(
                               "{}With{}Replicas{}", kFaultNames[std::get<0>(test.param)],
                               std::get<1>(test.param), kStepNames[std::get<2>(test.param)]);
                         });

uint64_t SumTerms(Scenario& test) {
  uint64_t sum = 0;
  for (size_t index = 0; index < test.cluster().GetNodeCount(); ++index) {
    for (const auto& group :
         test.cluster().FindMember(index)->replicas().host().GetGroupStatuses()) {
      sum += group.term;
    }
  }
  return sum;
}

TEST(LeaderTimeoutTest, WriteWaits200MillisecondsAtMostOnASteadyNetwork) {
  for (const Fault fault : {Fault::kPause, Fault::kCutAll, Fault::kCutPeers, Fault::kCutOutbound}) {
    Scenario test;
    test.MkdirOnShard("/a", kShard);
    for (int index = 0; index < 10; ++index) test.Create(fmt::format("/a/{}", index));
    test.simulator().RunFor(31s);
    const ScopedFault scoped_fault(test, fault, test.GetLeaderIndex(kShard));
    const TimePoint start = test.simulator().Now();
    test.Create("/a/new");
    EXPECT_LE((test.simulator().Now() - start) / 1ms, 200)
        << kFaultNames[static_cast<size_t>(fault)];
  }
}

TEST(LeaderNotificationTest, WriteEndsDirectlyAfterTheElection) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Scenario test(seed);
    test.MkdirOnShard("/a", kShard);
    test.Create("/a/first");
    const size_t leader_index = test.GetLeaderIndex(kShard);
    const ScopedFault fault(test, Fault::kCutInbound, leader_index);
    const Future create = test.StartCreate("/a/second");
    const auto has_new_leader = [&] {
      return test.cluster().FindLeaderIndex(kShard).value_or(leader_index) != leader_index;
    };
    ASSERT_TRUE(test.simulator().RunUntil(has_new_leader, 5s));
    const TimePoint election_time = test.simulator().Now();
    EXPECT_EQ(test.Wait(create), ErrorCode::kOk);
    EXPECT_LE((test.simulator().Now() - election_time) / 1ms, 20) << "seed " << seed;
  }
}

TEST(LeaderTimeoutTest, FirstStallOnASlowNetworkCausesNoElection) {
  Scenario test;
  for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
    test.MkdirOnShard(fmt::format("/{}", shard), shard);
  }
  test.simulator().GetNetwork().GetConditions() = {.min_latency = 10ms, .max_latency = 10ms};
  for (int index = 0; index < 300; ++index) {
    const std::string path = fmt::format("/{}/missing", 1 + index % Scenario::kShardCount);
    ASSERT_EQ(test.Lookup(path), ErrorCode::kNotFound);
  }
  test.simulator().RunFor(31s);
  const uint64_t term_sum = SumTerms(test);
  {
    const ScopedFault fault(test, Fault::kPause, test.GetLeaderIndex(kShard));
    test.simulator().RunFor(190ms);
  }
  test.simulator().RunFor(1s);
  EXPECT_EQ(SumTerms(test), term_sum);
}

TEST(LeaderTimeoutTest, LeadershipReturnsLaterAfterASecondStall) {
  Scenario test;
  const size_t index = test.GetLeaderIndex(kShard);
  for (int stall_count = 0; stall_count < 2; ++stall_count) {
    test.simulator().RunFor(20s);
    ASSERT_EQ(test.GetLeaderIndex(kShard), index);
    const ScopedFault fault(test, Fault::kPause, index);
    test.simulator().RunFor(400ms);
  }
  test.simulator().RunFor(20s);
  EXPECT_NE(test.GetLeaderIndex(kShard), index);
  test.simulator().RunFor(10s);
  EXPECT_EQ(test.GetLeaderIndex(kShard), index);
}

TEST(LeaderTimeoutTest, LeadershipReturnsToAStalledNodeAfterThreeSeconds) {
  Scenario test;
  test.simulator().RunFor(20s);
  const size_t index = test.GetLeaderIndex(kShard);
  {
    const ScopedFault fault(test, Fault::kPause, index);
    test.simulator().RunFor(400ms);
  }
  test.simulator().RunFor(2s);
  EXPECT_NE(test.GetLeaderIndex(kShard), index);
  test.simulator().RunFor(2s);
  EXPECT_EQ(test.GetLeaderIndex(kShard), index);
}

TEST(LeaderTimeoutTest, LongStallAfterShortOnesCausesNoElection) {
  Scenario test;
  Machine& leader = test.GetLeaderMachine(kShard);
  const uint64_t term_sum = SumTerms(test);
  for (int index = 0; index < 20; ++index) {
    leader.Pause();
    test.simulator().RunFor(index % 10 == 9 ? 180ms : 65ms);
    leader.Resume();
    test.simulator().RunFor(5s);
  }
  EXPECT_EQ(SumTerms(test), term_sum);
}

TEST(BlockedDatagramsTest, NodeIsReportedAndLeadsNothingUntilTheyPass) {
  Scenario test;
  const size_t index = test.GetLeaderIndex(kShard);
  const NodeId node = test.cluster().FindMember(index)->id();
  const auto leads = [&](const pb::StatusReply& status) {
    return std::ranges::find(status.nodes(), node, &pb::NodeStatus::id)->leader_count() > 0;
  };
  {
    const ScopedFault fault(test, Fault::kCutUdp, index);
    test.simulator().RunFor(250ms);
    EXPECT_NE(test.GetLeaderIndex(kShard), index);
    for (int step = 0; step < 1000; ++step) {
      test.simulator().RunFor(10ms);
      ASSERT_NE(test.cluster().FindLeaderIndex(kShard), index);
    }
    const pb::StatusReply status = *test.cluster().GetStatus();
    EXPECT_FALSE(leads(status));
    EXPECT_THAT(status.warnings(),
                Contains(fmt::format("nodes whose UDP port is blocked: {}", node)));
  }
  EXPECT_TRUE(test.cluster().WaitForStatus(
      [&](const pb::StatusReply& status) { return leads(status) && status.warnings().empty(); }));
}

TEST(BlockedDatagramsTest, LeadersStayIfAllNodesAreBlocked) {
  Scenario test;
  const uint64_t term_sum = SumTerms(test);
  test.simulator().GetNetwork().GetConditions().peer_datagram_loss_probability = 1;
  test.simulator().RunFor(5s);
  EXPECT_EQ(SumTerms(test), term_sum);
  EXPECT_THAT(test.cluster().GetStatus()->warnings(), Contains(HasSubstr("UDP port is blocked")));
}

TEST(BlockedDatagramsTest, SlowAndLossyNetworkIsNotReported) {
  Scenario test;
  const uint64_t blocked_count = GetCoverageCounts()["node.datagrams_blocked"];
  NetworkConditions& network = test.simulator().GetNetwork().GetConditions();
  network = {.min_latency = 10ms, .max_latency = 90ms, .peer_datagram_loss_probability = 0.05};
  test.simulator().RunFor(60s);
  network = {};
  EXPECT_EQ(GetCoverageCounts()["node.datagrams_blocked"], blocked_count);
}

}  // namespace
}  // namespace ridgeway::simulation
