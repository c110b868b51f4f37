#include "shard/load/write_burst_detector.h"

#include <gtest/gtest.h>

#include <optional>
#include <random>

namespace ridgeway {
namespace {

constexpr double kHotRate = 8000;

class WriteBurstDetectorTest : public testing::Test {
 protected:
  // Sends `write_count` writes at `rate` to `directory_count` new directories, of which the leader
  // reads `read_rate` a second. Returns the time until it finds one hot, and records that split.
  std::optional<Duration> SendBurst(int write_count, double rate, size_t directory_count = 1,
                                    double read_rate = 1e9) {
    constexpr int kPeriod = WriteBurstDetector::kSamplePeriod;
    const auto to_duration = [](double seconds) { return Duration(std::llround(seconds * 1e9)); };
    const TimePoint start = now_;
    TimePoint arrival = now_;
    first_directory_ += 1000;
    for (int count = 0; count < write_count; count += kPeriod) {
      arrival += to_duration(std::gamma_distribution<>(kPeriod)(random_) / rate);
      const TimePoint delivery = arrival + bunch_interval_ - (arrival - start) % bunch_interval_;
      request_count_ += std::llround(kPeriod / write_share_);
      now_ = std::max(delivery, now_ + to_duration(kPeriod / read_rate));
      const std::string path = std::to_string(first_directory_ + random_() % directory_count);
      if (detector_.AddSample({path, static_cast<NameHash>(random_()), delivery, now_,
                               request_count_, is_spread_, log_delay_},
                              kHotRate)) {
        detector_.RecordSplit(path, now_);
        return now_ - start;
      }
    }
    return std::nullopt;
  }

  Duration bunch_interval_ = 1ns;  // The network delivers packets at multiples of this.
  double write_share_ = 1;
  bool is_spread_ = false;
  Duration log_delay_{};
  uint64_t request_count_ = 0;
  WriteBurstDetector detector_;
  TimePoint now_ = TimePoint(1h);
  size_t first_directory_ = 0;
  std::mt19937 random_{1};
};

TEST_F(WriteBurstDetectorTest, CountsTheWritesThatAreStillQueued) {
  EXPECT_LT(SendBurst(10'000, 50'000, 1, /*read_rate=*/5000).value_or(1h), 40ms);
}

TEST_F(WriteBurstDetectorTest, IgnoresShortBurstsAndModerateRates) {
  EXPECT_EQ(SendBurst(400, 100'000), std::nullopt);
  EXPECT_EQ(SendBurst(1'000'000, 0.7 * kHotRate), std::nullopt);
}

TEST_F(WriteBurstDetectorTest, FindsSeveralDirectoriesButNotAGeneralOverload) {
  EXPECT_EQ(SendBurst(1'000'000, 4 * kHotRate, 200), std::nullopt);
  EXPECT_LT(SendBurst(10'000, 4 * kHotRate, 8).value_or(1h), 150ms);
}

TEST_F(WriteBurstDetectorTest, BunchedArrivalsOnASaturatedNodeAreNoBurst) {
  log_delay_ = 100ms;
  for (const Duration interval : {30ms, 300ms, 2000ms}) {
    bunch_interval_ = interval;
    is_spread_ = false;
    write_share_ = 0.15;
    EXPECT_EQ(SendBurst(50'000, 2000), std::nullopt);
    is_spread_ = true;
    write_share_ = 1;
    EXPECT_EQ(SendBurst(50'000, 2000), std::nullopt);
  }
}

TEST_F(WriteBurstDetectorTest, StandingQueueMakesADominantDirectoryHotAtALowRate) {
  log_delay_ = 20ms;
  EXPECT_EQ(SendBurst(50'000, 2000), std::nullopt);
  log_delay_ = 100ms;
  EXPECT_EQ(SendBurst(50'000, 2000, /*directory_count=*/20), std::nullopt);
  EXPECT_LT(SendBurst(50'000, 2000).value_or(1h), 1s);
}

TEST_F(WriteBurstDetectorTest, SustainedRateMakesASmallFragmentHotAtAnyShare) {
  is_spread_ = true;
  write_share_ = 0.05;
  EXPECT_LT(SendBurst(50'000, 1.3 * kHotRate).value_or(1h), 1s);
}

TEST_F(WriteBurstDetectorTest, SeriesOfShortBurstsCausesFewSplitsAndHidesNoLongOne) {
  int split_count = 0;
  for (int index = 0; index < 1000; ++index) split_count += SendBurst(1300, 24'000).has_value();
  EXPECT_LT(split_count, 20);
  EXPECT_LT(SendBurst(10'000, 24'000).value_or(1h), 70ms);
}

}  // namespace
}  // namespace ridgeway
