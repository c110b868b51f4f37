#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/open_loop_load.h"

namespace ridgeway::simulation {
namespace {

// The limit gives the client kMinRetryQuotaBytes, as any retry table that is half full does.
TEST(KnownBlockedClientIssueTest, BlockedRenameDelaysCreatesWithTheMinimumRetryQuota) {
  Scenario test(1, [](size_t, NodeOptions& options) { options.max_retry_bytes = 16 << 10; });
  const auto has_delayed_create = [&](std::string_view prefix) {
    for (int index = 0; index < 500; ++index) {
      const Future create = test.StartCreate(fmt::format("/{}-{}", prefix, index));
      const bool is_delayed =
          !test.simulator().RunUntil([&] { return create->has_value(); }, 200ms);
      if (is_delayed) test.UnblockCalls();
      EXPECT_EQ(test.Wait(create), ErrorCode::kOk);
      if (is_delayed) return true;
    }
    return false;
  };
  test.MkdirOnShard("/paused", 2);
  ASSERT_FALSE(has_delayed_create("before"));
  test.BlockCallsTo(2);
  const Future rename = test.StartRename("/before-0", "/paused/file");
  test.simulator().RunFor(10ms);
  const bool is_delayed = has_delayed_create("during");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_delayed), "is_delayed");
  test.UnblockCalls();
  EXPECT_EQ(test.Wait(rename), ErrorCode::kOk);
}

// A client forwards no write through a follower while nodes report an overload.
TEST(KnownBlockedClientIssueTest, ClientThatIsCutOffFromAnOverloadedLeaderCannotWrite) {
  constexpr ShardId kShard = 2;
  constexpr double kOverloadRate = 6000;  // Over twice the capacity at the CPU costs below.
  Scenario test;
  test.MkdirOnShard("/a", kShard);
  OpenLoopLoad load(test, 1000);
  size_t file_count = 0;
  const OpenLoopLoad::RequestStarter create = [&](AsyncClient& client, const auto& done) {
    client.Create(fmt::format("/a/{}", ++file_count), {},
                  [done](const auto& result) { done(result.ok()); });
  };
  const auto create_during_overload = [&](const std::string& path) {
    const Future write = test.StartCreate(path);
    while (!write->has_value()) load.OfferRequests(create, kOverloadRate, 5ms);
    return test.Wait(write);
  };
  test.simulator().GetCpuCosts() = {.client_frame = 90us, .client_reply = 290us};
  load.OfferRequests(create, kOverloadRate, 2s);
  ASSERT_EQ(create_during_overload("/a/connected"), ErrorCode::kOk);
  Network& network = test.simulator().GetNetwork();
  network.BlockOneWay(test.client_address(), test.GetLeaderMachine(kShard).GetAddress());
  const ErrorCode code = create_during_overload("/a/cut-off");
  EXPECT_THAT(code, testing::AnyOf(ErrorCode::kOk, ErrorCode::kOutcomeUnknown));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, ErrorCode::kOk), "code");
  test.simulator().GetCpuCosts() = {};
  test.simulator().RunFor(10s);
  test.Create("/a/after-overload");
}

}  // namespace
}  // namespace ridgeway::simulation
