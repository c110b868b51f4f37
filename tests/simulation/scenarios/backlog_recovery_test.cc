#include <fmt/format.h>

#include "simulation/scenarios/open_loop_load.h"

// F3: when an outage or an overload ends, its effects end.
namespace ridgeway::simulation {
namespace {

class BacklogRecoveryTest : public testing::Test {
 protected:
  static constexpr size_t kClientCount = 300;

  BacklogRecoveryTest() {
    for (ShardId shard = 2; shard <= Scenario::kShardCount; ++shard) {
      test_.MkdirOnShard(fmt::format("/{}", shard), shard);
    }
    test_.simulator().RunFor(1s);
  }

  // The requests go to the directories of `shard_count` shards.
  OpenLoopLoad::RequestStarter MakeStarter(ShardId shard_count, double write_fraction) {
    return [=, this](AsyncClient& client, const OpenLoopLoad::Completion& done) {
      const auto report_result = [done](const auto& result) { done(result.ok()); };
      Random& random = test_.simulator().GetRandom();
      const std::string directory = fmt::format("/{}", 2 + random.GenerateBelow(shard_count));
      if (!random.GenerateBool(write_fraction)) return client.Lookup(directory, {}, report_result);
      client.Create(fmt::format("{}/{}", directory, ++file_count_), {}, report_result);
    };
  }

  // Each client starts one lookup and one create a second. Returns the end of the outage.
  TimePoint OfferRequestsWithOutage(OpenLoopLoad& load, Duration outage_duration) {
    const OpenLoopLoad::RequestStarter start_request = MakeStarter(Scenario::kShardCount - 1, 0.5);
    load.OfferRequests(start_request, 2 * kClientCount, 3s);
    test_.simulator().GetNetwork().Isolate(load.address());
    load.OfferRequests(start_request, 2 * kClientCount, outage_duration);
    test_.simulator().GetNetwork().Heal();
    return load.OfferRequests(start_request, 2 * kClientCount, 6s);
  }

  Scenario test_;
  size_t file_count_ = 0;
};

TEST_F(BacklogRecoveryTest, OutageOf8SecondsFailsNoRequestOnAnIdleCluster) {
  OpenLoopLoad load(test_, kClientCount);
  OfferRequestsWithOutage(load, 8s);
  EXPECT_EQ(load.Summarize({}).failed_count, 0);
}

TEST_F(BacklogRecoveryTest, NewWritesDoNotWaitForTheBacklogOfAnOutage) {
  OpenLoopLoad load(test_, kClientCount);
  const TimePoint healed_at = OfferRequestsWithOutage(load, 5s);
  EXPECT_LT(load.Summarize(healed_at + 1s).max_ms, 50);
  EXPECT_LT(load.Summarize(healed_at).max_ms, 1000);
}

// If the clients' last send intervals end together, they build a second queue.
TEST_F(BacklogRecoveryTest, MostLookupsHaveNoSendIntervalSoonAfterAnOverload) {
  constexpr double kLookupCapacity = 25'000;  // In single lookups a second.
  OpenLoopLoad load(test_, 3000);
  test_.simulator().GetCpuCosts() = {.client_frame = 45us, .client_reply = 145us, .byte = 50ns};
  const OpenLoopLoad::RequestStarter look_up = MakeStarter(Scenario::kShardCount - 1, 0);
  load.OfferRequests(look_up, 3 * kLookupCapacity, 2s);
  const TimePoint relieved_at = load.OfferRequests(look_up, 0.5 * kLookupCapacity, 2s);
  EXPECT_LT(load.Summarize(relieved_at + 1250ms, relieved_at + 1400ms).p50_ms, 10);
}

TEST_F(BacklogRecoveryTest, NewWritesDoNotWaitForTheBacklogOfAnOverload) {
  constexpr double kWriteCapacity = 15'000;  // In creates a second, if they share frames.
  OpenLoopLoad load(test_, 3000);
  OpenLoopLoad probes(test_, 20);
  test_.simulator().GetCpuCosts() = {.client_frame = 45us, .client_reply = 145us, .byte = 200ns};
  const OpenLoopLoad::RequestStarter create = MakeStarter(/*shard_count=*/1, /*write_fraction=*/1);
  for (const TimePoint end = test_.simulator().Now() + 5s; test_.simulator().Now() < end;) {
    load.OfferRequests(create, 2.5 * kWriteCapacity, 2500us);
    probes.OfferRequests(create, 1e6, 1ns);
  }
  const TimePoint relieved_at = probes.OfferRequests(create, 400, 6s);
  EXPECT_LT(probes.Summarize(relieved_at + 2s).p99_ms, 100);
}

}  // namespace
}  // namespace ridgeway::simulation
