#include "node/daemon/handshake_sleep_policy.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

TEST(HandshakeSleepPolicyTest, LoopSleepsLongOnlyWhileHandshakesArePending) {
  constexpr Duration kWork = 20ms;
  HandshakeSleepPolicy policy;
  Duration cpu_time{};
  int sleep_count = 0;
  for (; cpu_time < kWork; ++sleep_count) {
    const Duration sleep_time = std::max<Duration>(policy.TakeSleepTime(cpu_time), 50us);
    EXPECT_LE(sleep_time, 1ms);
    cpu_time += sleep_time;
  }
  EXPECT_LE(sleep_count, 22);
  policy.TakeSleepTime(cpu_time);
  EXPECT_EQ(policy.TakeSleepTime(cpu_time), 0s);
}

}  // namespace
}  // namespace ridgeway
