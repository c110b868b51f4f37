#include "bench/report/report_json.h"

#include <algorithm>
#include <numeric>

#include "bench/measure/analysis.h"
#include "bench/report/report.h"

namespace ridgeway::bench {
namespace {

// With more steal time in a window, even a bare echo misses the SLO.
constexpr double kMaxValidStealS = 1;

bool IsJudgedByEcho(const RunResult& result) { return result.echo_baseline.count() > 0; }

RoundTrip GetRoundTrip(const RunResult& result, const Interval& interval) {
  if (IsJudgedByEcho(result)) return ComputeRoundTrip(interval.echo.latency, result.echo_baseline);
  const Duration round_trip = FromSeconds(result.options.round_trip_ms / 1e3);
  return {round_trip, round_trip};
}

template <int kPrecisionBits>
Json DescribeHistogram(const BasicHistogram<kPrecisionBits>& histogram) {
  const auto get_percentile_ms = [&](double fraction) {
    return RoundFigure(ToMilliseconds(histogram.GetPercentile(fraction)));
  };
  return {{"count", histogram.count()},
          {"p50_ms", get_percentile_ms(0.5)},
          {"p99_ms", get_percentile_ms(0.99)},
          {"p999_ms", get_percentile_ms(0.999)},
          {"max_ms", get_percentile_ms(1)}};
}

Json DescribeSeries(const Series& series) {
  Json description = DescribeHistogram(series.latency);
  description["failed"] = series.failed_count;
  return description;
}

// Returns null without an echo.
Json DescribeEcho(const RunResult& result, const Interval& interval) {
  if (interval.echo.latency.count() + interval.echo.failed_count == 0) return {};
  Json description = DescribeSeries(interval.echo);
  if (IsJudgedByEcho(result)) {
    const RoundTrip round_trip = GetRoundTrip(result, interval);
    description["round_trip_p99_ms"] = RoundFigure(ToMilliseconds(round_trip.p99));
    description["round_trip_p999_ms"] = RoundFigure(ToMilliseconds(round_trip.p999));
  }
  return description;
}

// By class and then by kind, without the empty series.
Json DescribeClasses(const Interval& interval, RoundTrip round_trip) {
  Json classes = Json::object();
  for (size_t class_index = 0; class_index < kTrafficClassNames.size(); ++class_index) {
    for (size_t kind_index = 0; kind_index < kRequestKindNames.size(); ++kind_index) {
      const Series& series = interval.series[class_index][kind_index];
      if (series.latency.count() == 0) continue;
      Json description = DescribeSeries(series);
      description["slo_met"] = MeetsSlo(series, static_cast<TrafficClass>(class_index),
                                        static_cast<RequestKind>(kind_index), round_trip);
      classes[std::string(kTrafficClassNames[class_index])]
             [std::string(kRequestKindNames[kind_index])] = description;
    }
  }
  return classes;
}

Json DescribeInterval(const RunResult& result, const Interval& interval, Period period) {
  return {{"start_s", ToSeconds(period.begin)},
          {"end_s", ToSeconds(period.end)},
          {"achieved_rate",
           RoundFigure(ComputeRate(result.measurements.SumGoodput(), period.begin, period.end))},
          {"slo_met", MeetsSlo(interval, GetRoundTrip(result, interval))},
          {"echo", DescribeEcho(result, interval)},
          {"classes", DescribeClasses(interval, GetRoundTrip(result, interval))}};
}

Json DescribeClientCounters(const Counters& counters) {
  const auto request_count = static_cast<double>(GetCounter(counters, "requests"));
  Json description = counters;
  for (const std::string name : {"attempts", "redirects", "route_queries"}) {
    description[name + "_per_operation"] =
        MakeRatio(static_cast<double>(GetCounter(counters, name)), request_count);
  }
  return description;
}

// `period` consists of whole windows.
Json DescribeShardGroups(const RunResult& result, const std::set<NodeId>& affected_nodes,
                         Period period) {
  constexpr std::array<const char*, kShardRoleCount> kNames = {"unaffected", "follower", "leader"};
  const auto groups =
      GroupShardsByRole(result.measurements.SumShardWindows(period.begin, period.end),
                        result.cluster.placements, affected_nodes, period.begin, period.end);
  Json description = Json::object();
  for (size_t role = 0; role < kShardRoleCount; ++role) {
    description[kNames[role]] = {{"shards", groups[role].shard_count},
                                 {"lookup", DescribeHistogram(groups[role].latency.lookup)},
                                 {"write", DescribeHistogram(groups[role].latency.write)}};
  }
  return description;
}

Json DescribeWindows(const RunResult& result, const std::set<NodeId>& affected_nodes) {
  const std::vector<ShardLatencies>& shard_windows = result.measurements.shard_windows;
  Json windows = Json::array();
  Duration begin = 0s;
  for (const Interval& window : result.measurements.windows) {
    const Period period{begin, std::min(begin + kWindowLength, result.plan.duration())};
    Json description = DescribeInterval(result, window, period);
    const Counters counters = SumClusterIntervals(result.cluster, period).counters;
    const double steal_s = static_cast<double>(GetCounter(counters, "steal_us")) / 1e6;
    description["steal_s"] = RoundFigure(steal_s);
    description["lateness"] = DescribeHistogram(window.lateness);
    description["void"] = steal_s > kMaxValidStealS && !IsJudgedByEcho(result);
    description["disk_write_bytes"] = GetCounter(counters, "disk_write_bytes");
    if (!affected_nodes.empty() && windows.size() < shard_windows.size()) {
      description["shard_groups"] = DescribeShardGroups(result, affected_nodes, period);
    }
    windows.push_back(description);
    begin = period.end;
  }
  return windows;
}

Json DescribeSeconds(const RunResult& result) {
  const auto describe = [](const Outliers& outliers) -> Json {
    return {{"count", outliers.count}, {"max_ms", RoundFigure(ToMilliseconds(outliers.maximum))}};
  };
  Json seconds = Json::array();
  Duration begin = 0s;
  for (const SecondOutliers& second : result.measurements.seconds) {
    seconds.push_back(
        {{"slow_lookups", describe(second.lookup)},
         {"slow_writes", describe(second.write)},
         {"late_arrivals", describe(second.lateness)},
         {"cluster", SumClusterIntervals(result.cluster, {begin, begin + 1s}).counters}});
    begin += 1s;
  }
  return seconds;
}

Json CountWindows(const Json& windows) {
  size_t met_count = 0;
  size_t valid_count = 0;
  size_t valid_met_count = 0;
  for (const Json& window : windows) {
    const bool is_met = window["slo_met"];
    const bool is_valid = !window["void"];
    met_count += is_met;
    valid_count += is_valid;
    valid_met_count += is_met && is_valid;
  }
  return {{"total", windows.size()},
          {"met", met_count},
          {"void", windows.size() - valid_count},
          {"valid_and_met", valid_met_count},
          {"run_is_valid", 3 * valid_count >= 2 * windows.size()}};
}

Json DescribePhases(const RunResult& result) {
  Json phases = Json::array();
  for (size_t index = 0; index < result.plan.phases.size(); ++index) {
    const Phase& phase = result.plan.phases[index];
    Json description = {{"name", phase.name}};
    description.update(DescribeInterval(result, result.measurements.phases[index], phase.period));
    description["client"] =
        DescribeClientCounters(result.measurements.client_counters_by_phase[index]);
    description["cluster"] = SumClusterIntervals(result.cluster, phase.period).counters;
    phases.push_back(description);
  }
  for (const InjectedFault& fault : result.faults) {
    Json& description = phases[fault.phase_index];
    description["fault"] = {{"nodes", fault.nodes},
                            {"start_s", RoundFigure(ToSeconds(fault.period.begin))},
                            {"end_s", RoundFigure(ToSeconds(fault.period.end))}};
    description["shard_groups"] =
        DescribeShardGroups(result, fault.nodes, result.plan.phases[fault.phase_index].period);
  }
  return phases;
}

Json DescribeGenerator(const RunResult& result, double request_count) {
  const std::vector<double>& cpu_seconds = result.measurements.cpu_seconds_by_process;
  const double total_seconds = std::accumulate(cpu_seconds.begin(), cpu_seconds.end(), 0.0);
  const double max_seconds = cpu_seconds.empty() ? 0 : std::ranges::max(cpu_seconds);
  const double elapsed_s =
      ToSeconds(std::max(result.plan.duration(), Duration(result.measurements.last_completion_ns)));
  return {{"machines", result.generator_indexes.size()},
          {"processes", cpu_seconds.size()},
          {"cores", MakeRatio(total_seconds, elapsed_s)},
          {"busiest_process_utilization", MakeRatio(max_seconds, elapsed_s)},
          {"cpu_us_per_operation", MakeRatio(total_seconds * 1e6, request_count)},
          {"lateness", DescribeHistogram(result.measurements.SumWindows().lateness)}};
}

Json DescribeServer(const RunResult& result, const Series& writes) {
  const ClusterObservation& cluster = result.cluster;
  if (cluster.intervals.empty()) return {};
  const ClusterInterval sum = SumClusterIntervals(cluster, {0s, Duration::max()});
  double cpu_seconds = 0;
  for (const auto& [node, seconds] : sum.cpu_seconds_by_node) cpu_seconds += seconds;
  const double cores = cpu_seconds / (sum.end_s - sum.begin_s);
  // One machine's answers are only a part of what the CPU time paid for.
  const bool is_complete = result.generator_indexes.size() == result.options.generator_count;
  const double rate = ComputeRate(result.measurements.SumGoodput(), 0s, result.plan.duration());
  Json description = {
      {"nodes", cluster.node_count},
      {"shards", cluster.shard_count},
      {"cpu_source", cluster.is_cpu_exact ? "kernel" : "status"},
      {"cores", RoundFigure(cores)},
      {"cpu_us_per_operation", MakeRatio(cores * 1e6, is_complete ? rate : 0)},
      {"spin_cores", MakeRatio(static_cast<double>(GetCounter(sum.counters, "spin_us")) / 1e6,
                               sum.end_s - sum.begin_s)},
      {"resident_bytes", sum.resident_bytes},
      {"entry_replicas", cluster.entry_replica_count},
      {"resident_bytes_per_entry_replica",
       MakeRatio(static_cast<double>(sum.resident_bytes),
                 static_cast<double>(cluster.entry_replica_count))},
      {"max_write_pause_ms", cluster.max_write_pause_ms}};
  const uint64_t acknowledged_count =
      is_complete ? writes.latency.count() - writes.failed_count : 0;
  description["disk_write_bytes_per_write"] =
      MakeRatio(static_cast<double>(GetCounter(sum.counters, "disk_write_bytes")),
                static_cast<double>(acknowledged_count));
  for (const char* name : {"splits", "merges", "migrations", "leader_changes"}) {
    description[name] = GetCounter(sum.counters, name);
  }
  return description;
}

// Covers the traffic that --rate sets, in the period where it is offered.
double ComputeAchievedRate(const RunResult& result) {
  const Measurements& measurements = result.measurements;
  Period period = result.plan.rated_period;
  if (result.options.workload == "replay") {
    // A trace has a fixed number of requests, so a slow cluster lengthens the run.
    const Goodput goodput = measurements.SumGoodput();
    period.end = std::max(period.end, Duration(measurements.last_completion_ns));
    return std::accumulate(goodput.begin(), goodput.end(), 0.0) / ToSeconds(period.end);
  }
  const Goodput goodput =
      result.options.workload == "checkpoint"
          ? measurements.SumGoodput({TrafficClass::kCheckpoint, TrafficClass::kCheckpointStart})
          : measurements.SumGoodput();
  return ComputeRate(goodput, period.begin, period.end);
}

}  // namespace

double GetOfferedRate(const RunResult& result) {
  return result.options.rate * static_cast<double>(result.generator_indexes.size()) /
         static_cast<double>(result.options.generator_count);
}

ClusterInterval SumClusterIntervals(const ClusterObservation& cluster, Period period) {
  ClusterInterval sum;
  bool is_first = true;
  for (const ClusterInterval& interval : cluster.intervals) {
    const double middle_s = (interval.begin_s + interval.end_s) / 2;
    if (middle_s < ToSeconds(period.begin) || middle_s >= ToSeconds(period.end)) continue;
    if (std::exchange(is_first, false)) sum.begin_s = interval.begin_s;
    sum.end_s = interval.end_s;
    MergeCounters(interval.counters, sum.counters);
    for (const auto& [node, seconds] : interval.cpu_seconds_by_node) {
      sum.cpu_seconds_by_node[node] += seconds;
    }
    sum.resident_bytes = interval.resident_bytes;
    sum.partition_count = std::max(sum.partition_count, interval.partition_count);
  }
  return sum;
}

Json BuildReport(const RunResult& result, const std::set<NodeId>& affected_nodes) {
  const RunOptions& options = result.options;
  const Measurements& measurements = result.measurements;
  const Interval total = measurements.SumWindows();
  if (options.workload == "echo") {
    return {{"format_version", 1},
            {"workload", options.workload},
            {"duration_s", options.duration_s},
            {"offered_rate", RoundFigure(GetOfferedRate(result))},
            {"achieved_rate",
             MakeRatio(static_cast<double>(total.echo.latency.count()), options.duration_s)},
            {"echo", DescribeEcho(result, total)}};
  }
  const bool is_slo_met = std::ranges::all_of(measurements.windows, [&](const Interval& window) {
    return MeetsSlo(window, GetRoundTrip(result, window));
  });
  Json report = {
      {"format_version", 1},
      {"workload", options.workload},
      {"entries", options.entry_count},
      {"clients", options.client_count},
      {"seed", options.seed},
      {"duration_s", ToSeconds(result.plan.duration())},
      {"round_trip_ms", options.round_trip_ms},
      {"offered_rate", RoundFigure(GetOfferedRate(result))},
      {"achieved_rate", RoundFigure(ComputeAchievedRate(result))},
      {"wrong_answers", measurements.wrong_answer_count},
      {"failed_requests", 0},
      {"longest_stall_ms", RoundFigure(ToMilliseconds(Duration(measurements.longest_stall_ns)))},
      {"slo_met", is_slo_met && measurements.wrong_answer_count == 0}};
  uint64_t request_count = 0;
  uint64_t failed_count = 0;
  for (size_t index = 0; index < kRequestKindNames.size(); ++index) {
    const Series series = total.SumClasses(static_cast<RequestKind>(index));
    report[std::string(kRequestKindNames[index])] = DescribeSeries(series);
    request_count += series.latency.count();
    failed_count += series.failed_count;
  }
  Counters client_counters;
  for (const Counters& counters : measurements.client_counters_by_phase) {
    MergeCounters(counters, client_counters);
  }
  report["failed_requests"] = failed_count;
  report["failures_by_error"] = measurements.failures_by_error;
  report["wrong_answer_examples"] = measurements.wrong_answer_examples;
  report["counters"] = measurements.counters;
  report["figures"] = BuildWorkloadFigures(result);
  report["client"] = DescribeClientCounters(client_counters);
  report["generator"] = DescribeGenerator(result, static_cast<double>(request_count));
  report["server"] = DescribeServer(result, total.SumClasses(RequestKind::kWrite));
  report["classes"] = DescribeClasses(total, GetRoundTrip(result, total));
  report["echo"] = DescribeEcho(result, total);
  report["echo_baseline"] =
      IsJudgedByEcho(result) ? DescribeHistogram(result.echo_baseline) : Json();
  report["phases"] = DescribePhases(result);
  report["windows"] = DescribeWindows(result, affected_nodes);
  report["window_counts"] = CountWindows(report["windows"]);
  report["start_unix_s"] = ToSeconds(Duration(measurements.start_unix_ns));
  report["seconds"] = DescribeSeconds(result);
  return report;
}

std::string FormatJsonReport(const RunResult& result, const std::set<NodeId>& affected_nodes) {
  return BuildReport(result, affected_nodes).dump(-1, ' ', false, Json::error_handler_t::replace);
}

Status CheckRunResult(const RunResult& result) {
  const Measurements& measurements = result.measurements;
  if (measurements.wrong_answer_count != 0) {
    return Status(ErrorCode::kCorruption,
                  std::to_string(measurements.wrong_answer_count) + " wrong answers");
  }
  if (const uint64_t count = GetCounter(measurements.counters, "unverified_names"); count != 0) {
    return Status(ErrorCode::kUnavailable,
                  "the final pass got no answer for " + std::to_string(count) + " names");
  }
  if (GetCounter(measurements.counters, "failed_fault_phases") != 0) {
    return Status(ErrorCode::kUnavailable,
                  "a fault was not injected, or the cluster did not recover from it");
  }
  return Status();
}

}  // namespace ridgeway::bench
