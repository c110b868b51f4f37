#include <fmt/format.h>

#include <deque>

#include "base/coverage.h"
#include "client/client_factory.h"
#include "simulation/scenarios/open_loop_load.h"

// A shard with a live, reachable majority takes writes.
namespace ridgeway::simulation {
namespace {

constexpr ShardId kShard = 2;

class LeaderHandoverTest : public testing::Test {
 protected:
  LeaderHandoverTest() {
    test_.MkdirOnShard("/a", kShard);
    test_.simulator().RunFor(1s);
    for (size_t index = 0; index < test_.cluster().GetNodeCount(); ++index) {
      if (index != leader_index_ &&
          test_.cluster().FindMember(index)->replicas().FindReplica(kShard)) {
        follower_indexes_.push_back(index);
      }
    }
  }

  OpenLoopLoad::Summary OfferCreates(OpenLoopLoad& load, double rate, Duration duration) {
    return load.Summarize(load.OfferRequests(create_, rate, duration));
  }

  uint64_t GetTerm() {
    return test_.cluster()
        .FindMember(leader_index_)
        ->replicas()
        .host()
        .FindGroup(kShard)
        ->GetTerm();
  }

  // The node runs for 2 ms after each pause.
  void OfferCreatesDuringPauses(OpenLoopLoad& load, double rate, size_t node_index,
                                Duration pause_duration, int pause_count) {
    for (int index = 0; index < pause_count; ++index) {
      test_.cluster().GetMachine(node_index).Pause();
      load.OfferRequests(create_, rate, pause_duration);
      core_wait_times_[node_index] += pause_duration;
      test_.cluster().GetMachine(node_index).Resume();
      test_.simulator().RunFor(2ms);
    }
  }

  std::array<Duration, Scenario::kShardCount> core_wait_times_{};
  Scenario test_{1, [this](size_t index, NodeOptions& options) {
                   options.measure_usage = [this, index] {
                     return ProcessUsage{.loop_cpu_time = core_wait_times_[index] / 30,
                                         .loop_core_wait_time = core_wait_times_[index]};
                   };
                 }};
  Network& network_ = test_.simulator().GetNetwork();
  const size_t leader_index_ = test_.GetLeaderIndex(kShard);
  const Address leader_address_ = test_.GetLeaderMachine(kShard).GetAddress();
  std::vector<size_t> follower_indexes_;
  size_t file_count_ = 0;
  const OpenLoopLoad::RequestStarter create_ = [this](AsyncClient& client, const auto& done) {
    client.Create(fmt::format("/a/{}", ++file_count_), {},
                  [done](const auto& result) { done(result.ok()); });
  };
};

TEST_F(LeaderHandoverTest, LeaderWithADeadAndAStarvedFollowerKeepsCommitting) {
  OpenLoopLoad load(test_, 10);
  OfferCreates(load, 100, 1s);
  test_.cluster().GetMachine(follower_indexes_[0]).Kill();
  OfferCreates(load, 100, 1s);
  const uint64_t term = GetTerm();
  const TimePoint start = test_.simulator().Now();
  OfferCreatesDuringPauses(load, 100, follower_indexes_[1], 400ms, 25);
  EXPECT_EQ(GetTerm(), term);
  EXPECT_GT(load.GetGoodput(start, start + 10s), 50);
  test_.cluster().StartNode(follower_indexes_[0]);
}

TEST_F(LeaderHandoverTest, StarvedLeaderHandsOver) {
  OpenLoopLoad load(test_, 100);
  const TimePoint start = test_.simulator().Now();
  OfferCreatesDuringPauses(load, 1000, leader_index_, 70ms, 60);
  EXPECT_LT(load.Summarize(start + 2s).p99_ms, 100);
}

TEST_F(LeaderHandoverTest, SlowCommitsCauseNoHandover) {
  OpenLoopLoad load(test_, 10);
  OfferCreates(load, 100, 1s);
  const uint64_t term = GetTerm();
  for (const size_t index : follower_indexes_) {
    DiskConditions& conditions = test_.cluster().GetMachine(index).GetDisk().GetConditions();
    conditions.min_latency = conditions.max_latency = 200ms;
  }
  EXPECT_EQ(OfferCreates(load, 10, 3s).failed_count, 0);
  EXPECT_EQ(GetTerm(), term);
}

// The parameter is the number of clients.
class UnreachableLeaderTest : public LeaderHandoverTest,
                              public testing::WithParamInterface<size_t> {
 protected:
  UnreachableLeaderTest() { OfferCreates(load_, rate_, 1s); }

  void ExpectPromptWrites() {
    const OpenLoopLoad::Summary summary = OfferCreates(load_, rate_, 15s);
    EXPECT_EQ(summary.failed_count, 0);
    EXPECT_LT(summary.max_ms, 500);
  }

  OpenLoopLoad load_{test_, GetParam()};
  const double rate_ = 10.0 * static_cast<double>(GetParam());
};

TEST_P(UnreachableLeaderTest, WritesSucceedIfRequestsAreLost) {
  network_.BlockOneWay(load_.address(), leader_address_);
  ExpectPromptWrites();
}

TEST_P(UnreachableLeaderTest, WritesSucceedIfRepliesAreLost) {
  network_.BlockOneWay(leader_address_, load_.address());
  ExpectPromptWrites();
}

INSTANTIATE_TEST_SUITE_P(, UnreachableLeaderTest, testing::Values(1, 200));

// Like a client host that is short of CPU time, or behind a congested link.
class DelayingTransport final : public ClientTransport {
 public:
  DelayingTransport(Process& process, const Duration& delay)
      : loop_(process.GetLoop()), transport_(process.CreateClientTransport()), delay_(delay) {}

  void SetHandler(Handler* handler) override { transport_->SetHandler(handler); }

  void Send(const Address& node, GroupId destination, std::string_view frame,
            Delivery delivery) override {
    loop_.StartTimer(delay_, [=, this, frame = std::string(frame)] {
      transport_->Send(node, destination, frame, delivery);
    });
  }

 private:
  EventLoop& loop_;
  const std::unique_ptr<ClientTransport> transport_;
  const Duration& delay_;
};

TEST_F(LeaderHandoverTest, SlowClientMovesNoLeader) {
  Duration delay = 0ms;
  Machine& machine = test_.simulator().AddMachine();
  Process& process = machine.Start();
  test_.UseClient(&process.Adopt(
      CreateAsyncClient(process.GetLoop(), std::make_unique<DelayingTransport>(process, delay),
                        {test_.cluster().GetAddresses()}, {})));
  const uint64_t term = GetTerm();
  for (int index = 0; index < 100; ++index) {
    delay = index % 20 == 19 ? 500ms : 0ms;
    test_.Create(fmt::format("/a/{}", index));
  }
  test_.simulator().RunFor(5s);
  EXPECT_EQ(GetTerm(), term);
  machine.Kill();
}

// The parameter is the number of client hosts, all of which lose their requests to the leader.
class UnreachableHostsTest : public LeaderHandoverTest,
                             public testing::WithParamInterface<size_t> {};

TEST_P(UnreachableHostsTest, OnlyManyHostsMoveTheLeader) {
  std::deque<OpenLoopLoad> loads;
  while (loads.size() < GetParam()) OfferCreates(loads.emplace_back(test_, 1), 100, 100ms);
  const uint64_t term = GetTerm();
  for (const OpenLoopLoad& load : loads) network_.BlockOneWay(load.address(), leader_address_);
  const TimePoint start = test_.simulator().Now();
  while (test_.simulator().Now() < start + 5s) {
    for (OpenLoopLoad& load : loads) load.OfferRequests(create_, 500, 2ms);
  }
  for (OpenLoopLoad& load : loads) {
    const OpenLoopLoad::Summary summary = load.Summarize(start);
    EXPECT_EQ(summary.failed_count, 0);
    EXPECT_LT(summary.max_ms, 1000);
  }
  EXPECT_EQ(GetTerm() > term, GetParam() >= 16);
}

INSTANTIATE_TEST_SUITE_P(, UnreachableHostsTest, testing::Values(1, 8, 64));

TEST_F(LeaderHandoverTest, OverloadCausesNoForwarding) {
  for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
    test_.MkdirOnShard(fmt::format("/{}", shard), shard);
  }
  const auto create_on_any_shard = [this](AsyncClient& client, const auto& done) {
    const uint64_t shard = test_.simulator().GetRandom().GenerateBetween(1, Scenario::kShardCount);
    client.Create(fmt::format("/{}/{}", shard, ++file_count_), {},
                  [done](const auto& result) { done(result.ok()); });
  };
  OpenLoopLoad load(test_, 3000);
  test_.simulator().GetCpuCosts() = {.client_frame = 45us, .client_reply = 145us, .byte = 50ns};
  const uint64_t initial_count = GetCoverageCounts().at("node.forwards_writes");
  EXPECT_GT(load.Summarize(load.OfferRequests(create_on_any_shard, 50'000, 2s)).max_ms, 1000);
  EXPECT_EQ(GetCoverageCounts().at("node.forwards_writes"), initial_count);
}

// With the parameter, the client's requests reach the leader, and only the replies are lost.
class WriteForwardingTest : public LeaderHandoverTest, public testing::WithParamInterface<bool> {
 protected:
  void CutOff(const Address& client, const Address& node) {
    GetParam() ? network_.BlockOneWay(node, client) : network_.BlockOneWay(client, node);
  }

  // Keeps the leader busy until `write` ends.
  ErrorCode WaitUnderLoad(const Future& write) {
    while (!write->has_value()) load_.OfferRequests(create_, 2000, 5ms);
    return test_.Wait(write);
  }

  OpenLoopLoad load_{test_, 10};
};

TEST_P(WriteForwardingTest, ClientWritesIfOnlyItIsCutOffFromABusyLeader) {
  test_.Create("/a/first");
  const uint64_t term = GetTerm();
  CutOff(test_.client_address(), leader_address_);
  const TimePoint start = test_.simulator().Now();
  ASSERT_EQ(WaitUnderLoad(test_.StartCreate("/a/second")), ErrorCode::kOk);
  EXPECT_LT((test_.simulator().Now() - start) / 1ms, 2000);
  int write_count = 0;
  for (; test_.simulator().Now() < start + 12s; ++write_count) {
    ASSERT_EQ(WaitUnderLoad(test_.StartCreate(fmt::format("/a/next-{}", write_count))),
              ErrorCode::kOk);
  }
  EXPECT_GT(write_count, 1000);
  EXPECT_EQ(WaitUnderLoad(test_.StartCreate("/a/second")), ErrorCode::kExists);
  EXPECT_EQ(GetTerm(), term);
}

TEST_P(WriteForwardingTest, OneReachableFollowerIsEnough) {
  test_.Create("/a/first");
  CutOff(test_.client_address(), leader_address_);
  CutOff(test_.client_address(), test_.cluster().GetMachine(follower_indexes_[0]).GetAddress());
  std::vector<Future> writes(2000);
  for (size_t index = 0; index < writes.size(); ++index) {
    writes[index] = test_.StartCreate(fmt::format("/a/batch-{}", index));
  }
  for (const Future& write : writes) ASSERT_EQ(WaitUnderLoad(write), ErrorCode::kOk);
}

TEST_P(WriteForwardingTest, LeaderChecksTheGrantsOfTheClient) {
  Process& process = test_.simulator().AddMachine().Start();
  const Principal principal{"job", Role::kClient, {{"/"}, {"/a/own", Access::kWrite}}};
  test_.Mkdir("/a/own");
  test_.UseClient(
      &process.Adopt(CreateAsyncClient(process.GetLoop(), process.CreateClientTransport(principal),
                                       {test_.cluster().GetAddresses()}, {})));
  test_.Create("/a/own/first");
  CutOff(process.GetAddress(), leader_address_);
  EXPECT_EQ(WaitUnderLoad(test_.StartCreate("/a/own/second")), ErrorCode::kOk);
  EXPECT_EQ(WaitUnderLoad(test_.StartCreate("/a/other")), ErrorCode::kPermissionDenied);
}

// Like a firewall that rejects the packets for one node.
class RejectingTransport final : public ClientTransport {
 public:
  RejectingTransport(Process& process, const Address& rejected_node)
      : loop_(process.GetLoop()),
        transport_(process.CreateClientTransport()),
        rejected_node_(rejected_node) {}

  void SetHandler(Handler* handler) override { transport_->SetHandler(handler_ = handler); }

  void Send(const Address& node, GroupId destination, std::string_view frame,
            Delivery delivery) override {
    if (node != rejected_node_) return transport_->Send(node, destination, frame, delivery);
    loop_.StartTimer(100us, [this] { handler_->OnUnreachable(rejected_node_); });
  }

 private:
  EventLoop& loop_;
  const std::unique_ptr<ClientTransport> transport_;
  const Address rejected_node_;
  Handler* handler_ = nullptr;
};

using RejectedWriteTest = WriteForwardingTest;

TEST_F(RejectedWriteTest, ClientWritesIfItsPacketsToTheLeaderAreRejected) {
  Process& process = test_.simulator().AddMachine().Start();
  test_.UseClient(&process.Adopt(CreateAsyncClient(
      process.GetLoop(), std::make_unique<RejectingTransport>(process, leader_address_),
      {test_.cluster().GetAddresses()}, {})));
  const uint64_t term = GetTerm();
  const Future write = test_.StartCreate("/a/file");
  while (!write->has_value()) load_.OfferRequests(create_, 20'000, 5ms);
  EXPECT_EQ(test_.Wait(write), ErrorCode::kOk);
  EXPECT_EQ(GetTerm(), term);
}

INSTANTIATE_TEST_SUITE_P(, WriteForwardingTest, testing::Bool());

}  // namespace
}  // namespace ridgeway::simulation
