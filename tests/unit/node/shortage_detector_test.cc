#include "node/shortage_detector.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

uint64_t FillWindow(ShortageDetector& detector, const ShortageDetector::Sample& sample) {
  for (size_t count = 0; count < ShortageDetector::kWindowSize; ++count) detector.AddSample(sample);
  return detector.AddSample(sample);
}

TEST(ShortageDetectorTest, OneSampleWithFreeMemoryRestartsTheWait) {
  ShortageDetector detector(1000);
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(detector.AddSample({700, 100, 700}), 0);
    for (size_t count = 1; count < ShortageDetector::kWindowSize; ++count) {
      EXPECT_EQ(detector.AddSample({700, 0, 700}), 0);
    }
  }
  EXPECT_EQ(detector.AddSample({700, 0, 700}), 30);
}

TEST(ShortageDetectorTest, FreedStateEndsTheShortageWhileTheResidentSizeStays) {
  ShortageDetector detector(1000);
  EXPECT_EQ(FillWindow(detector, {700, 5, 700}), 25);
  EXPECT_EQ(detector.AddSample({675, 5, 675}), 0);
  EXPECT_EQ(FillWindow(detector, {675, 5, 675}), 0);
  EXPECT_EQ(FillWindow(detector, {680, 0, 680}), 30);
}

TEST(ShortageDetectorTest, RefusedSnapshotNeedsOnlyWhatDoesNotFit) {
  ShortageDetector detector(1000);
  EXPECT_EQ(FillWindow(detector, {600, 100, 800}), 130);
  EXPECT_EQ(FillWindow(detector, {470, 100, 670}), 0);
  EXPECT_EQ(detector.GetCapacityBytes(), 700);
}

}  // namespace
}  // namespace ridgeway
