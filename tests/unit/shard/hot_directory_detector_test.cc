#include "shard/serving/hot_directory_detector.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

struct Traffic {
  Duration arrival_interval{};
  Duration service_time{};
  size_t directory_count = 1;
  Duration initial_delay{};
  size_t writes_per_frame = 1;
};

class HotDirectoryDetectorTest : public testing::Test {
 protected:
  // Serves a first-in, first-out queue for 40 ms.
  std::span<const HotDirectory> ServeTraffic(const Traffic& traffic) {
    TimePoint arrival = now_ - traffic.initial_delay;
    size_t index = 0;
    for (const TimePoint end = now_ + 40ms; now_ < end; arrival += traffic.arrival_interval) {
      now_ = std::max(now_, arrival) + traffic.service_time;
      const std::string directory = "/" + std::to_string(index++ % traffic.directory_count);
      detector_.ObserveFrame({arrival, now_ - arrival, directory, traffic.writes_per_frame}, now_);
    }
    return detector_.GetHotDirectories(now_);
  }

  HotDirectoryDetector detector_;
  TimePoint now_ = TimePoint() + 1s;
};

TEST_F(HotDirectoryDetectorTest, ReportsTheOfferedRateWhileTheQueueStands) {
  const auto directories = ServeTraffic({10us, 40us});
  ASSERT_EQ(directories.size(), 1);
  EXPECT_EQ(directories[0].path, "/0");
  EXPECT_NEAR(directories[0].offered_rate, 100'000, 1000);
  EXPECT_TRUE(detector_.GetHotDirectories(now_ + 100ms).empty());
  EXPECT_TRUE(ServeTraffic({10us, 5us}).empty());
}

TEST_F(HotDirectoryDetectorTest, ReportsSeveralDirectories) {
  EXPECT_EQ(ServeTraffic({10us, 40us, 4}).size(), 4);
}

TEST_F(HotDirectoryDetectorTest, IgnoresAGeneralOverload) {
  EXPECT_TRUE(ServeTraffic({10us, 40us, 100}).empty());
}

TEST_F(HotDirectoryDetectorTest, IgnoresTheFewWritesOfABusyNode) {
  EXPECT_TRUE(ServeTraffic({400us, 400us, 1, 30ms}).empty());
}

TEST_F(HotDirectoryDetectorTest, IgnoresTheLargeFramesOfAnImport) {
  EXPECT_TRUE(ServeTraffic({500us, 500us, 1, 30ms, 400}).empty());
}

}  // namespace
}  // namespace ridgeway
