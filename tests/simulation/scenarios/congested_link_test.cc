#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/open_loop_load.h"

// The nodes' links are the bottleneck, so the queue of an overload stands in the network.
namespace ridgeway::simulation {
namespace {

constexpr double kRate = 17'000;
constexpr double kLinkBytesPerSecond = 1e6;

class CongestedLinkTest : public testing::Test {
 protected:
  CongestedLinkTest() {
    for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
      test_.MkdirOnShard(fmt::format("/{}", shard), shard);
    }
    test_.simulator().RunFor(2s);
  }

  Scenario test_;
  Network& network_ = test_.simulator().GetNetwork();
  size_t request_count_ = 0;
  const OpenLoopLoad::RequestStarter start_request_ = [this](AsyncClient& client,
                                                             const auto& done) {
    const uint64_t index = test_.simulator().GetRandom().GenerateBelow(Scenario::kShardCount);
    const std::string path = fmt::format("/{}/file-{}", kFirstShard + index, ++request_count_);
    if (request_count_ % 16 == 0) {
      return client.Create(path, {}, [done](const auto& entry) { done(entry.ok()); });
    }
    client.Lookup(path, {},
                  [done](const auto& entry) { done(entry.code() == ErrorCode::kNotFound); });
  };
};

// Heartbeats and read rounds share the queues, and their timeouts do not follow the delay.
TEST_F(CongestedLinkTest, KnownIssueClusterStaysCollapsedAfterABurst) {
  OpenLoopLoad load(test_, 1000);
  for (const Address& address : test_.cluster().GetAddresses()) {
    network_.LimitLink(address, {kLinkBytesPerSecond, 500ms});
  }
  const TimePoint begin = load.OfferRequests(start_request_, kRate, 2s);
  EXPECT_GT(load.GetGoodput(begin, begin + 2s), 0.9 * kRate);
  load.OfferRequests(start_request_, 3 * kRate, 5s);
  load.OfferRequests(start_request_, kRate, 10s);
  const TimePoint recovered_at = load.OfferRequests(start_request_, kRate, 1s);
  const double goodput = load.GetGoodput(recovered_at, recovered_at + 1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(goodput, 0.9 * kRate), "goodput");
  load.Summarize(begin);
  EXPECT_TRUE(test_.cluster().WaitUntilSettled(10min));
}

}  // namespace
}  // namespace ridgeway::simulation
