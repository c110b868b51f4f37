// All disks stall together, as during the snapshot of a shared volume. No election can end then.

#include <fmt/format.h>

#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

// The parameter is the simulator's seed, and the number of 20 ms steps by which one leader's disk
// stalls before the others.
class DiskStallTest : public testing::TestWithParam<uint64_t> {};

// That leader may hand over to a follower that has not noticed its own stall yet.
TEST_P(DiskStallTest, LookupsContinue) {
  Scenario test(GetParam());
  for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
    test.MkdirOnShard(fmt::format("/{}", shard), shard);
    test.Create(fmt::format("/{}/file", shard));
  }
  test.simulator().RunFor(2s + test.simulator().GetRandom().GenerateDuration(0s, 1s));
  const auto set_stalled = [&](bool is_stalled) {
    for (size_t index = 0; index < test.cluster().GetNodeCount(); ++index) {
      test.cluster().GetMachine(index).GetDisk().GetConditions().is_stalled = is_stalled;
    }
  };
  test.GetLeaderMachine(1).GetDisk().GetConditions().is_stalled = true;
  const Future write = test.StartCreate("/1/new");
  test.simulator().RunFor(20ms * static_cast<int64_t>(GetParam()));
  set_stalled(true);
  Duration max_latency{};
  const TimePoint end_time = test.simulator().Now() + 3s;
  for (ShardId index = 0; test.simulator().Now() < end_time; ++index) {
    const TimePoint start_time = test.simulator().Now();
    const Future lookup =
        test.StartLookup(fmt::format("/{}/file", 1 + index % Scenario::kShardCount));
    test.simulator().RunUntil([&] { return *lookup == ErrorCode::kOk; }, 3s);
    max_latency = std::max(max_latency, test.simulator().Now() - start_time);
    test.simulator().RunFor(1ms);
  }
  EXPECT_LT(max_latency / 1ms, 100);
  set_stalled(false);
  EXPECT_EQ(test.Wait(write), ErrorCode::kOk);
}

INSTANTIATE_TEST_SUITE_P(FixedSeeds, DiskStallTest, testing::Range<uint64_t>(0, 18));

}  // namespace
}  // namespace ridgeway::simulation
