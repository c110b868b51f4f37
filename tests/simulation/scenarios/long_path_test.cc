#include <fmt/format.h>
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

using enum ErrorCode;

// The parameter is the simulator's seed.
class LongPathTest : public testing::TestWithParam<uint64_t> {
 protected:
  void RepartitionAtRandom(const std::string& path) {
    Random& random = test_.simulator().GetRandom();
    const bool migrates = random.GenerateBool(0.4);
    const bool splits = random.GenerateBool(0.3);
    if (migrates) test_.MkdirOnShard(path, random.GenerateBetween(1, Scenario::kShardCount));
    if (splits) test_.Split(path, 3);
    if ((migrates || splits) && random.GenerateBool(0.5)) test_.Merge(path);
  }

  size_t MeasureLongestPath() {
    test_.ReplaceClient();
    return std::ranges::max(test_.Walk("/"), {}, &std::string::size).size();
  }

  Scenario test_{GetParam()};
};

// The limit must hold however the nested directories are divided among partitions and shards.
TEST_P(LongPathTest, NestingStopsAtTheLimitAndStaysReachable) {
  std::string chain;
  while (chain.size() < 3000) chain += "/" + std::string(kMaxNameBytes, 'c');
  std::string source = "/root-0";
  test_.Mkdir(source + chain);
  for (int index = 1;; ++index) {
    ASSERT_LT(index, 20);
    const std::string root = fmt::format("/root-{}", index);
    test_.Mkdir(root + chain);
    RepartitionAtRandom(root);
    RepartitionAtRandom(source);
    const ErrorCode result = test_.Wait(test_.StartRename(source, root + chain + "/next"));
    if (result == kNameTooLong) break;
    ASSERT_EQ(result, kOk);
    source = root;
  }
  EXPECT_THAT(MeasureLongestPath(),
              testing::AllOf(testing::Gt(kMaxRenamedPathBytes - 2 * kMaxPathBytes),
                             testing::Le(kMaxRenamedPathBytes)));
  EXPECT_EQ(test_.Wait(test_.StartRename(source, "/short")), kOk);
  EXPECT_EQ(test_.Wait(test_.StartRemoveTree("/short")), kOk);
  EXPECT_LT(MeasureLongestPath(), kMaxPathBytes);
}

TEST(LongPathFrameTest, OnlyAnAdministratorScansAPathThatExceedsAFrame) {
  Scenario test;
  std::string path;
  while (path.size() <= kMaxRequestFrameBytes) path += "/name";
  const auto walk = [&](const Principal& principal) {
    const Request request{.operation = Operation::kWalk, .path = path};
    return test.cluster().Send(test.GetLeaderIndex(1), 1, request, 10s, principal)->error;
  };
  EXPECT_EQ(walk({.role = Role::kAdmin}), kNotFound);
  EXPECT_EQ(walk({.grants = {{"/"}}}), kNameTooLong);
  while (path.size() <= kMaxScanPathBytes) path += path;
  EXPECT_EQ(walk({.role = Role::kAdmin}), kNameTooLong);
}

INSTANTIATE_TEST_SUITE_P(FixedSeeds, LongPathTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace ridgeway::simulation
