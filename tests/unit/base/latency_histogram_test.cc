#include "base/latency_histogram.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

TEST(LatencyHistogramTest, UpperBoundsAreInclusive) {
  LatencyHistogram histogram;
  for (const Duration duration : {Duration(0us), Duration(50us), Duration(51us), Duration(1h)}) {
    histogram.Record(duration);
  }
  EXPECT_EQ(histogram.counts()[0], 2);
  EXPECT_EQ(histogram.counts()[1], 1);
  EXPECT_EQ(histogram.counts().back(), 1);
  EXPECT_EQ(histogram.sum(), 1h + 101us);
  EXPECT_EQ(histogram.EstimateQuantile(1), LatencyHistogram::kUpperBounds.back());
}

TEST(LatencyHistogramTest, QuantilesOfADifferenceIgnoreEarlierSamples) {
  LatencyHistogram earlier;
  earlier.Record(1s);
  LatencyHistogram later;
  for (int index = 0; index < 10; ++index) later.Record(1500us);
  later += earlier;
  EXPECT_EQ((later - earlier).EstimateQuantile(0.5), 1500us);
  EXPECT_EQ((later - earlier).EstimateQuantile(1), 2ms);
  EXPECT_EQ((later - later).EstimateQuantile(0.99), 0ms);
}

}  // namespace
}  // namespace ridgeway
