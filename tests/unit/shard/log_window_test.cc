#include "shard/serving/log_window.h"

#include <gtest/gtest.h>

#include <deque>

#include "simulation/environment/simulator.h"

namespace ridgeway {
namespace {

// A log with a fixed throughput and a random latency, which applies writes in order.
class LogWindowTest : public testing::Test {
 protected:
  static constexpr size_t kWriteBytes = 200;

  struct Conditions {
    size_t offered_per_ms = 0;
    Duration write_time{};  // The inverse of the throughput.
    Duration min_latency{};
    Duration max_latency{};
    double stall_probability = 0;  // Of a latency of 130 ms, for each millisecond's writes.
  };

  // Returns the number of applied writes.
  size_t RunLog(const Conditions& conditions, Duration duration) {
    size_t applied_count = 0;
    max_waiting_count_ = 0;
    for (const TimePoint end = loop_.Now() + duration; loop_.Now() < end; simulator_.RunFor(1ms)) {
      const TimePoint now = loop_.Now();
      for (; !apply_times_.empty() && apply_times_.front() <= now; apply_times_.pop_front()) {
        window_.OnApplied(kWriteBytes);
        ++applied_count;
      }
      const Duration latency =
          random_.GenerateBool(conditions.stall_probability)
              ? 130ms
              : random_.GenerateDuration(conditions.min_latency, conditions.max_latency);
      waiting_count_ += conditions.offered_per_ms;
      for (; waiting_count_ > 0 && !window_.IsFull(); --waiting_count_) {
        window_.OnProposed(kWriteBytes);
        busy_until_ = std::max(busy_until_, now) + conditions.write_time;
        apply_times_.push_back(busy_until_ + latency);
      }
      max_waiting_count_ = std::max(max_waiting_count_, waiting_count_);
    }
    return applied_count;
  }

  simulation::Simulator simulator_{1};
  simulation::Random random_{1};
  EventLoop& loop_ = simulator_.AddMachine().Start().GetLoop();
  LogWindow window_{loop_};
  std::deque<TimePoint> apply_times_;
  TimePoint busy_until_;
  size_t waiting_count_ = 0;
  size_t max_waiting_count_ = 0;
};

TEST_F(LogWindowTest, SaturatedLogStaysShortAndBusy) {
  EXPECT_GT(RunLog({400, 10us, 2ms, 2ms}, 10s), 990'000);
  // LogWindow::kMaxBytes would take 52 ms.
  EXPECT_LT(window_.GetLatency(loop_.Now()), 10ms);
}

TEST_F(LogWindowTest, JitterDoesNotStarveTheLog) {
  constexpr Conditions kConditions{35, 10us, 5ms, 25ms, 0.002};
  RunLog(kConditions, 1s);
  EXPECT_GT(RunLog(kConditions, 20s), 690'000);
  EXPECT_LT(max_waiting_count_, kConditions.offered_per_ms * 150);
}

TEST_F(LogWindowTest, LimitFollowsALatencyThatRisesUnderSaturation) {
  RunLog({400, 10us, 1ms, 1ms}, 1s);
  RunLog({400, 10us, 40ms, 40ms}, 1s);
  EXPECT_GT(RunLog({400, 10us, 40ms, 40ms}, 1s), 95'000);
}

}  // namespace
}  // namespace ridgeway
