#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "bench/measure/analysis.h"
#include "bench/report/report.h"
#include "bench/report/report_json.h"
#include "bench/run/placement.h"
#include "bench/workloads/plans.h"

namespace ridgeway::bench {
namespace {

// 1,000 requests, of which `slow_count` take `slow_latency`.
Series MakeSeries(uint64_t slow_count, Duration slow_latency) {
  Series series;
  series.latency.Record(100us, 1000 - slow_count);
  series.latency.Record(slow_latency, slow_count);
  return series;
}

bool MeetsBackgroundSlo(const Series& series, RequestKind kind, Duration round_trip = 0s) {
  return MeetsSlo(series, TrafficClass::kBackground, kind, {round_trip, round_trip});
}

RunResult MakeResult(uint64_t generator_index, Duration second_window_latency) {
  RunResult result{.options = {.workload = "lookup", .duration_s = 20, .generator_count = 2},
                   .generator_indexes = {generator_index}};
  result.plan = MakePlan(result.options);
  Measurements& measurements = result.measurements;
  measurements.phases.resize(1);
  measurements.client_counters_by_phase = {{{"requests", 10}, {"attempts", 12}}};
  measurements.windows.resize(2);
  measurements.windows[0].series[0][0].latency.Record(1ms, 100'000);
  measurements.windows[1].series[0][0].latency.Record(second_window_latency, 50);
  measurements.goodput[0].assign(200, 500);
  return result;
}

TEST(HistogramWriterTest, RecordsEachSampleOnceInItsHistogram) {
  std::array<Histogram, 2> histograms;
  HistogramWriter writer;
  for (int index = 0; index < 1000; ++index) writer.Record(histograms[index % 2], index * 1us, 3);
  writer.Flush();
  writer.Flush();
  EXPECT_EQ(histograms[0].count(), 1500U);
  EXPECT_EQ(histograms[1].count(), 1500U);
  EXPECT_EQ(histograms[0].maximum(), 998us);
  EXPECT_EQ(histograms[1].maximum(), 999us);
}

TEST(HistogramTest, PercentilesAreCloseUpperBounds) {
  Random random(1);
  std::array<Histogram, 2> halves;
  std::vector<Duration> values;
  for (int index = 0; index < 10'000; ++index) {
    values.emplace_back(static_cast<int64_t>(std::exp(25 * random.GenerateFraction())));
    halves[index % 2].Record(values.back());
  }
  halves[0].Merge(halves[1]);
  std::ranges::sort(values);
  for (const int rank : {1, 100, 2500, 5000, 9900, 9990, 10'000}) {
    const Duration percentile = halves[0].GetPercentile(rank / 1e4);
    EXPECT_GE(percentile, values[rank - 1]);
    EXPECT_LE(percentile, values[rank - 1] * 1.008);
  }
  EXPECT_EQ(halves[0].maximum(), values.back());
  EXPECT_EQ(Histogram().GetPercentile(0.5), 0s);
}

TEST(HistogramTest, DataRestoresTheHistogramAndMustEndAtItsMaximum) {
  CoarseHistogram histogram;
  histogram.Record(3ms, 99);
  histogram.Record(2s);
  HistogramData data = histogram.ToData();
  const CoarseHistogram restored = CoarseHistogram::FromData(data).value();
  EXPECT_EQ(restored.count(), 100);
  EXPECT_GE(restored.GetPercentile(0.99), 3ms);
  EXPECT_LE(restored.GetPercentile(0.99), 3ms * 1.125);
  EXPECT_EQ(restored.GetPercentile(1), 2s);
  EXPECT_NEAR(ToSeconds(restored.EstimateSum()), 2.297, 0.04);
  data.first_bucket = UINT64_MAX;
  EXPECT_FALSE(CoarseHistogram::FromData(data).has_value());
}

TEST(SloTest, AppliesBothPercentileLimits) {
  EXPECT_TRUE(MeetsBackgroundSlo(MakeSeries(10, 19ms), RequestKind::kLookup));
  EXPECT_FALSE(MeetsBackgroundSlo(MakeSeries(11, 2100us), RequestKind::kLookup));
  EXPECT_TRUE(MeetsBackgroundSlo(MakeSeries(1, kFailureLatency), RequestKind::kLookup));
  EXPECT_FALSE(MeetsBackgroundSlo(MakeSeries(2, 21ms), RequestKind::kLookup));
  EXPECT_TRUE(MeetsBackgroundSlo(MakeSeries(10, 99ms), RequestKind::kWrite));
  EXPECT_FALSE(MeetsBackgroundSlo(MakeSeries(11, 11ms), RequestKind::kWrite));
  EXPECT_FALSE(MeetsBackgroundSlo(MakeSeries(2, 101ms), RequestKind::kWrite));
}

TEST(SloTest, SlowNetworkAddsTwoRoundTripsToLookupsAndThreeToWrites) {
  EXPECT_TRUE(MeetsBackgroundSlo(MakeSeries(500, 6ms), RequestKind::kLookup, 2ms));
  EXPECT_FALSE(MeetsBackgroundSlo(MakeSeries(500, 7ms), RequestKind::kLookup, 2ms));
  EXPECT_TRUE(MeetsBackgroundSlo(MakeSeries(500, 16ms), RequestKind::kWrite, 2ms));
  EXPECT_FALSE(MeetsBackgroundSlo(MakeSeries(500, 17ms), RequestKind::kWrite, 2ms));
}

TEST(SloTest, CheckpointStartIsLimitedByItsSlowestWrite) {
  constexpr TrafficClass kClass = TrafficClass::kCheckpointStart;
  EXPECT_TRUE(MeetsSlo(MakeSeries(900, 500ms), kClass, RequestKind::kWrite, {}));
  EXPECT_FALSE(MeetsSlo(MakeSeries(1, 501ms), kClass, RequestKind::kWrite, {}));
}

TEST(GoodputTest, BacklogDoesNotHideAGapInRecovery) {
  Goodput goodput(50, 1000);
  std::fill(goodput.begin() + 10, goodput.begin() + 30, 0);
  goodput[22] = 50'000;
  EXPECT_DOUBLE_EQ(ComputeRate(goodput, 950ms, 1050ms), 5000);
  EXPECT_EQ(FindTimeToRate(goodput, 10'000, 2s, 5s), 1s);
  EXPECT_EQ(FindTimeToRate(goodput, 11'000, 3s, 5s), std::nullopt);
}

TEST(RunResultTest, MergedReportJudgesEachWindow) {
  RunResult merged = *DecodeRunResult(EncodeRunResult(MakeResult(0, 1ms)));
  EXPECT_EQ(BuildReport(merged)["slo_met"], true);
  ASSERT_TRUE(merged.Merge(*DecodeRunResult(EncodeRunResult(MakeResult(1, 5ms)))).ok());
  const Json report = BuildReport(merged);
  EXPECT_EQ(report["lookup"]["count"], 200'100);
  EXPECT_EQ(report["achieved_rate"], 10'000);
  EXPECT_EQ(report["client"]["attempts_per_operation"], 1.2);
  EXPECT_EQ(report["classes"]["background"]["lookup"]["slo_met"], true);
  EXPECT_EQ(report["windows"][1]["slo_met"], false);
  EXPECT_EQ(report["slo_met"], false);
  EXPECT_NE(FormatTextReport(merged).find("SLO MISSED"), std::string::npos);
}

// Node 7 leads shard 1 until 5 s, and loses its replica of shard 2 then. Shard 3 is elsewhere.
TEST(RunResultTest, WindowsGroupShardsByTheRoleOfTheAffectedNodes) {
  RunResult result = MakeResult(0, 1ms);
  ShardLatencies latencies(4);
  latencies[1].lookup.Record(300ms);
  latencies[2].lookup.Record(20ms);
  latencies[3].write.Record(4ms);
  result.measurements.shard_windows = {latencies, latencies};
  result.cluster.placements = {{0s, 1, 7, {7, 8}},
                               {0s, 2, 8, {7, 8}},
                               {0s, 3, 8, {8, 9}},
                               {5s, 1, 8, {7, 8}},
                               {5s, 2, 8, {8, 9}}};
  RunResult merged = *DecodeRunResult(EncodeRunResult(result));
  merged.measurements.Merge(result.measurements);

  const Json windows = BuildReport(merged, {7})["windows"];
  const Json& during = windows[0]["shard_groups"];
  EXPECT_EQ(during["leader"]["lookup"]["max_ms"], 300);
  EXPECT_EQ(during["follower"]["lookup"]["max_ms"], 20);
  EXPECT_EQ(during["unaffected"]["lookup"]["count"], 0);
  EXPECT_EQ(during["unaffected"]["write"]["count"], 2);
  const Json& after = windows[1]["shard_groups"];
  EXPECT_EQ(after["leader"]["shards"], 0);
  EXPECT_EQ(after["follower"]["lookup"]["max_ms"], 300);
  EXPECT_EQ(after["unaffected"]["shards"], 2);
  EXPECT_NE(FormatTextReport(merged, {7}).find("unaffected"), std::string::npos);
  EXPECT_FALSE(BuildReport(merged)["windows"][0].contains("shard_groups"));
}

TEST(RunResultTest, RefusesAnotherRunARepeatedGeneratorAndOtherText) {
  RunResult result = MakeResult(0, 1ms);
  RunResult other_run = MakeResult(1, 1ms);
  ++other_run.options.run_key;
  EXPECT_FALSE(result.Merge(other_run).ok());
  EXPECT_FALSE(result.Merge(MakeResult(0, 1ms)).ok());
  EXPECT_FALSE(DecodeRunResult(FormatJsonReport(result)).ok());
  EXPECT_FALSE(DecodeRunResult("[").ok());
}

TEST(RunResultTest, WrongAnswerFailsTheRun) {
  RunResult result = MakeResult(0, 1ms);
  EXPECT_TRUE(CheckRunResult(result).ok());
  result.measurements.AddWrongAnswer("example");
  EXPECT_FALSE(CheckRunResult(result).ok());
  EXPECT_EQ(BuildReport(result)["slo_met"], false);
}

TEST(PlanTest, CheckpointBurstEndsAtSixMillionFiles) {
  const Plan plan = MakePlan({.workload = "checkpoint", .rate = 100'000, .duration_s = 300});
  EXPECT_EQ(plan.rated_period.length(), 60s);
  EXPECT_EQ(GetCycleLength({.duration_s = 300}), 60s);
  EXPECT_EQ(GetCycleLength({.duration_s = 20}), 10s);
}

TEST(PlacementTest, ProcessCountFollowsRateCoresAndFileLimit) {
  EXPECT_EQ(ChooseProcessCount(200, 5000, 1, 20'000), 1);
  EXPECT_EQ(ChooseProcessCount(25'000, 1'200'000, 32, 20'000), 16);
  EXPECT_EQ(ChooseProcessCount(2, 1'200'000, 32, 20'000), 2);
  EXPECT_GT(ChooseProcessCount(25'000, 1000, 2, 1024) * 1024, 25'000);
}

TEST(RoundTripTest, IsTheEchoPercentileUpToTwiceTheBaseline) {
  Histogram echo;
  echo.Record(3ms, 995);
  echo.Record(50ms, 5);
  Histogram baseline;
  baseline.Record(4ms);
  const RoundTrip round_trip = ComputeRoundTrip(echo, baseline);
  EXPECT_NEAR(ToMilliseconds(round_trip.p99), 3, 0.03);
  EXPECT_EQ(round_trip.p999, 8ms);

  const auto meets_slo = [&](Duration p99, Duration p999) {
    Series lookups;
    lookups.latency.Record(p99, 995);
    lookups.latency.Record(p999, 5);
    return MeetsSlo(lookups, TrafficClass::kBackground, RequestKind::kLookup, round_trip);
  };
  EXPECT_TRUE(meets_slo(7900us, 36ms));
  EXPECT_FALSE(meets_slo(8200us, 36ms));
  EXPECT_FALSE(meets_slo(7900us, 37ms));
}

}  // namespace
}  // namespace ridgeway::bench
