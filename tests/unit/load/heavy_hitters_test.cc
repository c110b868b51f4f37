#include "shard/load/heavy_hitters.h"

#include <gmock/gmock.h>

namespace ridgeway {
namespace {

pb::ShardLoad GetTop(const HeavyHitters& sketch, size_t max_count) {
  pb::ShardLoad load;
  sketch.AppendTop(max_count, 0, *load.mutable_directories());
  return load;
}

TEST(HeavyHittersTest, FindsHeavyKeysAmongManyLightOnesAndNeverOverestimates) {
  HeavyHitters sketch;
  for (int index = 0; index < 10'000; ++index) {
    sketch.Add(std::to_string(index), {.cpu = 1});
    if (index % 5 == 0) sketch.Add("first", {.cpu = 1});
    if (index % 10 == 0 && index >= 5000) sketch.Add("late", {.cpu = 1});
  }
  const pb::ShardLoad top = GetTop(sketch, 3);
  EXPECT_EQ(top.directories(0).key(), "first");
  EXPECT_EQ(top.directories(0).cpu(), 2000);
  EXPECT_EQ(top.directories(1).key(), "late");
  EXPECT_THAT(top.directories(1).cpu(), testing::AllOf(testing::Gt(450), testing::Le(500)));
  EXPECT_EQ(top.directories(2).cpu(), 1);
}

TEST(HeavyHittersTest, ForgetsKeysThatHaveDecayed) {
  HeavyHitters sketch;
  sketch.Add("key", {.cpu = 1, .writes_per_second = 8});
  sketch.Scale(0.5);
  EXPECT_EQ(GetTop(sketch, 1).directories(0).writes_per_second(), 4);
  sketch.Scale(1e-12);
  EXPECT_TRUE(GetTop(sketch, 1).directories().empty());
}

}  // namespace
}  // namespace ridgeway
