#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/open_loop_load.h"

// One team's flood of a shard at most doubles the latency of another team on that shard.
namespace ridgeway::simulation {
namespace {

class CredentialFairnessTest : public testing::Test {
 protected:
  static constexpr Duration kStep = 100us;
  static constexpr double kVictimRate = 4000;

  // By default the shard does not count as hot, so the flood stays with its replicas.
  explicit CredentialFairnessTest(double hot_read_rate = 1e9)
      : test_(1, [=](size_t, NodeOptions& options) { options.hot_read_rate = hot_read_rate; }) {
    for (const std::string team : {"/flood", "/victim"}) {
      test_.MkdirOnShard(team, kFirstShard);
      test_.Create(team + "/file");
    }
    test_.simulator().GetNetwork().GetConditions() = {100us, 300us};
  }

  static OpenLoopLoad::RequestStarter CreateLookupStarter(const std::string& path) {
    return [path](AsyncClient& client, const auto& done) {
      client.Lookup(path, {}, [done](const auto& entry) { done(entry.ok()); });
    };
  }

  // Returns the summary of the last 300 of 500 ms, in which `run_step` is called every kStep.
  OpenLoopLoad::Summary MeasureVictim(
      absl::FunctionRef<void()> run_step,
      const OpenLoopLoad::RequestStarter& start_request = CreateLookupStarter("/victim/file")) {
    OpenLoopLoad victim(test_, 20, /*uses_tcp=*/false, "victim");
    const TimePoint start_time = test_.simulator().Now();
    while (test_.simulator().Now() < start_time + 500ms) {
      run_step();
      victim.OfferRequests(start_request, kVictimRate, kStep);
    }
    return victim.Summarize(start_time + 200ms);
  }

  Scenario test_;
};

TEST_F(CredentialFairnessTest, FloodOfLookupsAtMostDoublesTheP99OfAnotherCredential) {
  const OpenLoopLoad::Summary quiet = MeasureVictim([] {});
  OpenLoopLoad flood(test_, 2000, /*uses_tcp=*/false, "flood");
  const OpenLoopLoad::RequestStarter look_up = CreateLookupStarter("/flood/file");
  const TimePoint start_time = test_.simulator().Now();
  const OpenLoopLoad::Summary busy =
      MeasureVictim([&] { flood.OfferRequests(look_up, 1'500'000, kStep); });
  const OpenLoopLoad::Summary flooding = flood.Summarize(start_time + 200ms);
  fmt::print("p99 in ms: {} quiet, {} beside the flood, {} in it\n", quiet.p99_ms, busy.p99_ms,
             flooding.p99_ms);
  ASSERT_GT(flooding.p99_ms, 10 * quiet.p99_ms);
  EXPECT_EQ(busy.failed_count + flooding.failed_count, 0U);
  EXPECT_LT(busy.p99_ms, 2 * quiet.p99_ms);
}

// The flood fills both the socket and the log, and has a queue for each of its directories.
TEST_F(CredentialFairnessTest, WritesOfAnotherCredentialOvertakeAFloodAtTheLog) {
  constexpr size_t kDirectoryCount = 200;
  for (size_t index = 0; index < kDirectoryCount; ++index)
    test_.Mkdir(fmt::format("/flood/{}", index));
  for (size_t index = 0; index < test_.cluster().GetNodeCount(); ++index) {
    test_.cluster().GetMachine(index).GetDisk().GetConditions() = {.min_latency = 1ms,
                                                                   .max_latency = 1ms};
  }
  size_t file_count = 0;
  const auto create_in = [&](const std::string& directory, AsyncClient& client, const auto& done) {
    client.Create(fmt::format("{}/{}", directory, ++file_count), {},
                  [done](const auto& entry) { done(entry.ok()); });
  };
  const OpenLoopLoad::RequestStarter create_victim_file = std::bind_front(create_in, "/victim");
  const OpenLoopLoad::RequestStarter create_flood_file = [&](auto& client, const auto& done) {
    create_in(fmt::format("/flood/{}", file_count % kDirectoryCount), client, done);
  };
  const OpenLoopLoad::Summary quiet = MeasureVictim([] {}, create_victim_file);
  OpenLoopLoad flood(test_, 2000, /*uses_tcp=*/false, "flood");
  const OpenLoopLoad::Summary busy = MeasureVictim(
      [&] { flood.OfferRequests(create_flood_file, 800'000, kStep); }, create_victim_file);
  fmt::print("p99 in ms: {} quiet, {} beside the flood\n", quiet.p99_ms, busy.p99_ms);
  EXPECT_EQ(busy.failed_count, 0U);
  EXPECT_LT(busy.p99_ms, 10 * quiet.p99_ms);
  // A known issue: they still wait for the flood's writes that are in the log.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(busy.p99_ms, 2 * quiet.p99_ms), "p99_ms");
}

class RelayFairnessTest : public CredentialFairnessTest {
 protected:
  RelayFairnessTest() : CredentialFairnessTest(/*hot_read_rate=*/0) {}
};

// A known issue: a relay does not separate credentials.
TEST_F(RelayFairnessTest, KnownIssueFloodOfLookupsAtMostDoublesTheP99OfAnotherCredential) {
  test_.simulator().GetCpuCosts() = {
      .client_frame = 12us, .client_reply = 16500ns, .peer_message = 3600ns};
  const OpenLoopLoad::Summary quiet = MeasureVictim([] {});
  OpenLoopLoad flood(test_, 100, /*uses_tcp=*/false, "flood");
  const OpenLoopLoad::RequestStarter look_up = CreateLookupStarter("/flood/file");
  const TimePoint start_time = test_.simulator().Now();
  const OpenLoopLoad::Summary busy =
      MeasureVictim([&] { flood.OfferRequests(look_up, 1'200'000, kStep); });
  EXPECT_EQ(flood.Summarize(start_time).failed_count, 0U);
  EXPECT_EQ(busy.failed_count, 0U);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(busy.p99_ms, 2 * quiet.p99_ms), "p99_ms");
}

}  // namespace
}  // namespace ridgeway::simulation
