#include "transfer/batch_limiter.h"

#include <gtest/gtest.h>

#include <future>

namespace ridgeway {
namespace {

constexpr size_t kThreadCount = 8;
constexpr Duration kTimeout = 10s;

// Runs rounds of as many batches as `limiter` allows, on a shard that needs `service_time` for each
// and shares its time among them. Returns the longest duration of a batch.
Duration RunRounds(BatchLimiter& limiter, Duration service_time) {
  Duration max_duration{};
  for (int round = 0; round < 20; ++round) {
    const auto batch_count = static_cast<int>(limiter.GetLimit());
    const Duration duration = batch_count * service_time;
    for (int index = 0; index < batch_count; ++index) limiter.StartBatch();
    for (int index = 0; index < batch_count; ++index) limiter.FinishBatch(duration);
    max_duration = std::max(max_duration, duration);
  }
  return max_duration;
}

TEST(BatchLimiterTest, FastShardGetsAllThreads) {
  BatchLimiter limiter(kThreadCount, kTimeout);
  RunRounds(limiter, 20ms);
  EXPECT_EQ(limiter.GetLimit(), kThreadCount);
}

TEST(BatchLimiterTest, BatchesOfASlowShardTakeAtMostHalfTheTimeout) {
  for (Duration service_time = 100ms; service_time <= 5s; service_time += 100ms) {
    BatchLimiter limiter(kThreadCount, kTimeout);
    EXPECT_LE(RunRounds(limiter, service_time), kTimeout / 2) << service_time / 1ms;
  }
}

TEST(BatchLimiterTest, BatchesOfAnUnavailableShardTimeOutInParallel) {
  BatchLimiter limiter(kThreadCount, kTimeout);
  RunRounds(limiter, kTimeout);
  EXPECT_EQ(limiter.GetLimit(), kThreadCount);
}

TEST(BatchLimiterTest, BatchAboveTheLimitWaits) {
  BatchLimiter limiter(kThreadCount, kTimeout);
  limiter.StartBatch();
  auto second_batch = std::async(std::launch::async, [&] { limiter.StartBatch(); });
  EXPECT_EQ(second_batch.wait_for(50ms), std::future_status::timeout);
  limiter.FinishBatch(kTimeout / 2);
  second_batch.get();
}

}  // namespace
}  // namespace ridgeway
