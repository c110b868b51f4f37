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
  // Serves a first-in, first-out queue for 100 ms.
  std::span<const HotDirectory> ServeTraffic(const Traffic& traffic) {
    TimePoint arrival = now_ - traffic.initial_delay;
    size_t index = 0;
    for (const TimePoint end = now_ + 100ms; now_ < end; arrival += traffic.arrival_interval) {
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
  EXPECT_FALSE(detector_.IsColdPath("/0/file"));
  EXPECT_TRUE(detector_.IsColdPath("/1/file"));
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

// 2,000 frames a second, of which 80 arrive within a millisecond.
TEST_F(HotDirectoryDetectorTest, IgnoresFramesThatArriveInBunches) {
  for (int bunch = 0; bunch < 20; ++bunch, now_ += 40ms) {
    for (int index = 0; index < 80; ++index) {
      const TimePoint arrival = now_ + index * 10us;
      const TimePoint read_time = now_ + 20ms + index * 300us;
      detector_.ObserveFrame({arrival, read_time - arrival, "/a", 1}, read_time);
      ASSERT_TRUE(detector_.GetHotDirectories(read_time).empty());
    }
  }
}

TEST_F(HotDirectoryDetectorTest, IgnoresTheLargeFramesOfAnImport) {
  EXPECT_TRUE(ServeTraffic({500us, 500us, 1, 30ms, 400}).empty());
}

}  // namespace
}  // namespace ridgeway
