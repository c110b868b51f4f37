#include "bench/model/distributions.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "bench/generator/schedule.h"

namespace ridgeway::bench {
namespace {

std::vector<double> CountDraws(const ZipfSampler& sampler, size_t size) {
  Random random(1);
  std::vector<double> counts(size);
  for (int draw = 0; draw < 500'000; ++draw) ++counts.at(sampler.Generate(random));
  return counts;
}

TEST(BoundedParetoTest, DrawsAreInRangeAndHaveTheComputedMean) {
  constexpr BoundedPareto kDistribution{.exponent = 0.7, .minimum = 10, .maximum = 10'000};
  Random random(1);
  std::vector<double> values(500'000);
  std::ranges::generate(values, [&] { return kDistribution.Generate(random); });
  EXPECT_NEAR(std::ranges::min(values), 10.5, 0.5);
  EXPECT_NEAR(std::ranges::max(values), 9900, 100);
  EXPECT_NEAR(std::reduce(values.begin(), values.end()) / values.size(),
              kDistribution.ComputeMean(), 3);
}

TEST(PermutationTest, IsABijectionForEverySize) {
  for (const uint64_t size : {1, 2, 3, 64, 65, 1000, 4097}) {
    const Permutation permutation(size, size);
    std::vector<int> counts(size);
    for (uint64_t index = 0; index < size; ++index) ++counts.at(permutation.Map(index));
    EXPECT_EQ(std::ranges::count(counts, 1), size);
  }
}

TEST(ZipfSamplerTest, FrequencyFallsWithTheRank) {
  std::vector<double> counts = CountDraws(ZipfSampler({0, 1000}, 1), 1000);
  std::ranges::sort(counts, std::greater<>());
  EXPECT_NEAR(counts[0] / counts[1], std::pow(2, 0.99), 0.05);
  EXPECT_NEAR(counts[0] / counts[9], std::pow(10, 0.99), 0.4);
}

TEST(ZipfSamplerTest, ReshuffleMovesTheHotSet) {
  ZipfSampler sampler({0, 1000}, 1);
  const std::vector<double> before = CountDraws(sampler, 1000);
  sampler.Reshuffle(2);
  const size_t hottest = std::ranges::max_element(before) - before.begin();
  EXPECT_LT(CountDraws(sampler, 1000)[hottest], before[hottest] / 5);
}

TEST(EpochSamplerTest, ProcessesTogetherCoverEachPassOnce) {
  std::vector<EpochSampler> samplers;
  samplers.reserve(4);
  for (uint64_t part = 0; part < 4; ++part) {
    samplers.emplace_back(IndexRange{500, 1500}, 7, IndexRange{part, part + 1}, 4);
  }
  std::vector<uint64_t> expected(1000);
  std::iota(expected.begin(), expected.end(), 500);
  std::array<std::vector<uint64_t>, 2> passes;
  for (std::vector<uint64_t>& pass : passes) {
    for (size_t draw = 0; draw < 1000; ++draw) pass.push_back(samplers[draw % 4].Generate());
    EXPECT_TRUE(std::ranges::is_permutation(pass, expected));
  }
  EXPECT_NE(passes[0], passes[1]);
}

TEST(ScheduleTest, PoissonGapsAreExponential) {
  Schedule schedule(1);
  std::vector<Duration> times;
  schedule.AddPoisson({1s, 11s}, 10'000, [&](Duration time) { times.push_back(time); });
  while (!schedule.IsEmpty()) schedule.RunNext();
  EXPECT_NEAR(times.size(), 100'000, 1500);
  EXPECT_GE(times.front(), 1s);
  EXPECT_LT(times.back(), 11s);
  std::adjacent_difference(times.begin(), times.end(), times.begin());
  const double long_gap_count =
      std::ranges::count_if(times, [](Duration gap) { return gap > 200us; });
  EXPECT_NEAR(long_gap_count / times.size(), std::exp(-2), 0.005);
}

TEST(ScheduleTest, MergesCountedStreamsAndEventsInTimeOrder) {
  Schedule schedule(1);
  std::vector<Duration> times;
  const auto record = [&](Duration time) { times.push_back(time); };
  schedule.AddCounted({0s, 2s}, 10'000, record);
  schedule.AddCounted({0s, 2s}, 0, record);
  schedule.AddEvent(1s, [&](Duration) { schedule.AddEvent(3s, record); });
  while (!schedule.IsEmpty()) schedule.RunNext();
  ASSERT_EQ(times.size(), 10'001);
  EXPECT_TRUE(std::ranges::is_sorted(times));
  EXPECT_NEAR(ToSeconds(times[5000]), 1, 0.05);
  EXPECT_EQ(times.back(), 3s);
}

}  // namespace
}  // namespace ridgeway::bench
