#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/open_loop_load.h"

namespace ridgeway::simulation {
namespace {

// The limit gives the client kMinRetryQuotaBytes, as any retry table that is half full does.
class MinRetryQuotaTest : public testing::Test {
 protected:
  // Returns true if one of `count` successive writes takes over 200 ms.
  bool HasDelayedWrite(int count, absl::FunctionRef<Future(int)> start_write) {
    for (int index = 0; index < count; ++index) {
      const Future write = start_write(index);
      const bool is_delayed =
          !test_.simulator().RunUntil([&] { return write->has_value(); }, 200ms);
      if (is_delayed) test_.UnblockCalls();
      EXPECT_EQ(test_.Wait(write), ErrorCode::kOk);
      if (is_delayed) return true;
    }
    return false;
  }

  bool HasDelayedCreate(std::string_view prefix) {
    return HasDelayedWrite(
        500, [&](int index) { return test_.StartCreate(fmt::format("/{}-{}", prefix, index)); });
  }

  Future StartHealthyRename(int index) {
    return test_.StartRename(fmt::format("/before-{}", index + 1),
                             fmt::format("/healthy/{}", index));
  }

  // Returns true if 100 concurrent renames take over 200 ms.
  bool HasDelayedConcurrentRename() {
    std::vector<Future> renames(100);
    for (int index = 0; index < std::ssize(renames); ++index)
      renames[index] = StartHealthyRename(index);
    test_.simulator().RunFor(200ms);
    const bool is_delayed =
        std::ranges::any_of(renames, [](const Future& rename) { return !rename->has_value(); });
    test_.UnblockCalls();
    for (const Future& rename : renames) EXPECT_EQ(test_.Wait(rename), ErrorCode::kOk);
    return is_delayed;
  }

  void SetUp() override {
    test_.MkdirOnShard("/paused", 2);
    test_.MkdirOnShard("/healthy", 3);
    ASSERT_FALSE(HasDelayedCreate("before"));
    test_.BlockCallsTo(2);
    rename_ = test_.StartRename("/before-0", "/paused/file");
    test_.simulator().RunFor(10ms);
  }

  void TearDown() override {
    test_.UnblockCalls();
    ASSERT_NE(rename_, nullptr);
    EXPECT_EQ(test_.Wait(rename_), ErrorCode::kOk);
  }

  Scenario test_{1, [](size_t, NodeOptions& options) { options.max_retry_bytes = 16 << 10; }};
  Future rename_;
};

TEST_F(MinRetryQuotaTest, BlockedRenameDelaysNoCreate) { EXPECT_FALSE(HasDelayedCreate("during")); }

TEST_F(MinRetryQuotaTest, BlockedRenameDelaysNoConcurrentCreates) {
  std::vector<Future> creates(100);
  for (size_t index = 0; index < creates.size(); ++index) {
    creates[index] = test_.StartCreate(fmt::format("/during-{}", index));
  }
  test_.simulator().RunFor(200ms);
  EXPECT_THAT(creates, testing::Each(testing::Pointee(ErrorCode::kOk)));
}

TEST_F(MinRetryQuotaTest, BlockedRenameDelaysNoSuccessiveRenamesIntoAnotherShard) {
  EXPECT_FALSE(HasDelayedWrite(100, [&](int index) { return StartHealthyRename(index); }));
}

TEST_F(MinRetryQuotaTest, LateRenameDelaysNoConcurrentRenamesIntoAnotherShard) {
  test_.simulator().RunFor(30ms);
  EXPECT_FALSE(HasDelayedConcurrentRename());
}

// A known issue: these renames join the session before any sign that its oldest write is blocked.
TEST_F(MinRetryQuotaTest, KnownIssueBlockedRenameDelaysABurstThatDirectlyFollowsIt) {
  const bool is_delayed = HasDelayedConcurrentRename();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_delayed), "is_delayed");
}

TEST(BlockedClientTest, ClientThatIsCutOffFromAnOverloadedLeaderWritesThroughAFollower) {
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
  // The client tests the leader again after 5 s of forwarding.
  for (const TimePoint end = test.simulator().Now() + 10s; test.simulator().Now() < end;) {
    ASSERT_EQ(create_during_overload(fmt::format("/a/cut-off-{}", ++file_count)), ErrorCode::kOk);
  }
  test.simulator().GetCpuCosts() = {};
  test.simulator().RunFor(10s);
  test.Create("/a/after-overload");
}

}  // namespace
}  // namespace ridgeway::simulation
