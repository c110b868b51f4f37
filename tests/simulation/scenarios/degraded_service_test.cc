// The known issues of timeouts and latencies on bad links and beside failed nodes.

#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/open_loop_load.h"

namespace ridgeway::simulation {
namespace {

constexpr size_t kNodeCount = Scenario::kShardCount;

// Has the directory /N on each shard N.
class DegradedServiceTest : public testing::Test {
 protected:
  explicit DegradedServiceTest(uint32_t replica_count = 3) : test_(1, nullptr, replica_count) {
    for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
      test_.MkdirOnShard(fmt::format("/{}", shard), shard);
    }
    test_.simulator().RunFor(2s);
  }

  std::string GeneratePath() {
    const uint64_t index = test_.simulator().GetRandom().GenerateBelow(Scenario::kShardCount);
    return fmt::format("/{}/file-{}", kFirstShard + index, ++path_count_);
  }

  void LimitNodeLinks(LinkLimits limits) {
    for (const Address& node : test_.cluster().GetAddresses()) network_.LimitLink(node, limits);
  }

  Scenario test_;
  Network& network_ = test_.simulator().GetNetwork();
  size_t path_count_ = 0;
  const OpenLoopLoad::RequestStarter start_lookup_ = [this](AsyncClient& client, const auto& done) {
    client.Lookup(GeneratePath(), {},
                  [done](const auto& entry) { done(entry.code() == ErrorCode::kNotFound); });
  };
};

// Thousands of clients, and queues too short to absorb their attempts.
TEST_F(DegradedServiceTest, KnownIssueBurstOnFullLinksTimesOutNoCall) {
  constexpr double kRate = 1000;
  OpenLoopLoad load(test_, 2000);
  load.OfferRequests(start_lookup_, kRate, 1500ms);
  LimitNodeLinks({.bytes_per_second = 3e5, .max_queue_delay = 10ms});
  ASSERT_EQ(load.Summarize(load.OfferRequests(start_lookup_, kRate, 1s)).failed_count, 0U);
  const TimePoint begin = load.OfferRequests(start_lookup_, 24 * kRate, 2s);
  const size_t failed_count = load.Summarize(begin).failed_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failed_count, 0U), "failed_count");
  EXPECT_TRUE(test_.cluster().WaitUntilSettled(10min));
}

// One such client alone has no failure.
TEST_F(DegradedServiceTest, KnownIssueBulkWritersOnAFullLinkLoseNoItem) {
  constexpr size_t kItemCount = 3000;
  LimitNodeLinks({.bytes_per_second = 6e5, .max_queue_delay = 200ms});
  size_t failed_count = 0;
  std::vector<Future> batches(10);
  for (Future& batch : batches) {
    test_.ReplaceClient();
    batch = test_.StartOnLoop([&](AsyncClient& client, const auto& done) {
      std::vector<NewFile> files(kItemCount);
      for (NewFile& file : files) file.path = fmt::format("/2/{:x>200}", ++path_count_);
      client.CreateMany(std::move(files), [&, done](const auto& results) {
        failed_count += kItemCount - std::ranges::count_if(results, &Result<Entry>::ok);
        done(ErrorCode::kOk);
      });
    });
  }
  for (const Future& batch : batches) test_.Wait(batch);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failed_count, 0U), "failed_count");
  EXPECT_TRUE(test_.cluster().WaitUntilSettled(10min));
}

// The nodes take lost probes beside a varying delay for a full queue, and state a send interval.
TEST_F(DegradedServiceTest, KnownIssueLossAndJitterOnFreeLinksDelayNoTypicalLookup) {
  constexpr double kRate = 3000;
  OpenLoopLoad load(test_, 100);
  load.OfferRequests(start_lookup_, kRate, 1500ms);
  network_.GetConditions() = {.min_latency = 1ms, .max_latency = 40ms};
  const double jittered_p50_ms =
      load.Summarize(load.OfferRequests(start_lookup_, kRate, 2s)).p50_ms;
  network_.SetFilter([this](const Message& message) {
    return message.kind == MessageKind::kUrgentPeer || message.kind == MessageKind::kBulkPeer ||
           !test_.simulator().GetRandom().GenerateBool(0.15);
  });
  const double lossy_p50_ms =
      load.Summarize(load.OfferRequests(start_lookup_, kRate, 8s) + 2s).p50_ms;
  // Most lookups lose no datagram.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(lossy_p50_ms, 2 * jittered_p50_ms), "lossy_p50_ms");
  network_.SetFilter(nullptr);
  network_.GetConditions() = {};
  EXPECT_TRUE(test_.cluster().WaitUntilSettled(10min));
}

// Each busy client has more lookups at the failed node than its hedge budget covers.
TEST_F(DegradedServiceTest, KnownIssueNoLookupWaitsForAFailedHost) {
  constexpr double kRate = 20'000;
  OpenLoopLoad load(test_, 4);
  load.OfferRequests(start_lookup_, kRate, 500ms);
  Machine& leader = test_.GetLeaderMachine(2);
  leader.Pause();
  const TimePoint begin = load.OfferRequests(start_lookup_, kRate, 500ms);
  const OpenLoopLoad::Summary lookups = load.Summarize(begin);
  leader.Resume();
  EXPECT_EQ(lookups.failed_count, 0U);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(lookups.max_ms, 30), "max_ms");
  EXPECT_TRUE(test_.cluster().WaitUntilSettled(10min));
}

class FiveReplicaServiceTest : public DegradedServiceTest {
 protected:
  FiveReplicaServiceTest() : DegradedServiceTest(/*replica_count=*/5) {}

  // The first is the leader's.
  std::vector<Machine*> ListReplicaMachines(ShardId shard) {
    std::vector<Machine*> machines = {&test_.GetLeaderMachine(shard)};
    VisitReplicas(test_.cluster(), [&](size_t index, raft::Group& group, const Replica& replica) {
      if (replica.state().shard() == shard && !group.IsLeader())
        machines.push_back(&test_.cluster().GetMachine(index));
    });
    return machines;
  }
};

// A client gets no report of the new leader while its probe times out at the dead replicas.
// Without dead replicas, the last write ends up to 0.8 s after the election.
TEST_F(FiveReplicaServiceTest, KnownIssueWritesEndSoonAfterAnElectionBesideTwoDeadReplicas) {
  const OpenLoopLoad::RequestStarter start_create = [this](AsyncClient& client, const auto& done) {
    client.Create(fmt::format("/2/{}", ++path_count_), {},
                  [done](const auto& entry) { done(entry.ok()); });
  };
  OpenLoopLoad load(test_, 100);
  load.OfferRequests(start_create, 500, 1s);
  const std::vector<Machine*> machines = ListReplicaMachines(2);
  for (Machine* source : machines) {
    for (Machine* destination : machines)
      network_.BlockOneWay(source->GetAddress(), destination->GetAddress());
  }
  const std::span dead_machines = std::span(machines).last(2);
  for (Machine* machine : dead_machines) machine->Pause();
  test_.simulator().RunFor(1s);
  ASSERT_FALSE(test_.cluster().FindLeaderIndex(2));
  const TimePoint begin = load.OfferRequests(start_create, 100, 1s);
  test_.simulator().RunFor(3s);
  network_.Heal();
  ASSERT_TRUE(test_.simulator().RunUntil(
      [&] { return test_.cluster().FindLeaderIndex(2).has_value(); }, 5s));
  const TimePoint election_time = test_.simulator().Now();
  EXPECT_EQ(load.Summarize(begin).failed_count, 0U);
  const int64_t delay_ms = (test_.simulator().Now() - election_time) / 1ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay_ms, 100), "delay_ms");
  for (Machine* machine : dead_machines) machine->Resume();
  EXPECT_TRUE(test_.cluster().WaitUntilSettled(10min));
}

}  // namespace
}  // namespace ridgeway::simulation
