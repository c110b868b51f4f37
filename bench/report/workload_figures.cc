#include <fmt/format.h>

#include <algorithm>

#include "bench/measure/analysis.h"
#include "bench/report/report_json.h"
#include "bench/workloads/plans.h"

namespace ridgeway::bench {
namespace {

Json DescribeTime(std::optional<Duration> time) {
  return time ? Json(RoundFigure(ToSeconds(*time))) : Json();
}

const Series& GetLookups(const RunResult& result, size_t phase, TrafficClass traffic_class) {
  return result.measurements.phases[phase].series[static_cast<size_t>(traffic_class)].front();
}

// The background lookups' p99 in each later phase, relative to the first, quiet phase.
void AddIsolationFigures(const RunResult& result, Json& figures) {
  const auto get_p99_s = [&](size_t phase) {
    return ToSeconds(
        GetLookups(result, phase, TrafficClass::kBackground).latency.GetPercentile(0.99));
  };
  for (size_t phase = 1; phase < result.plan.phases.size(); ++phase) {
    figures["background_p99_ratio_in_" + result.plan.phases[phase].name] =
        MakeRatio(get_p99_s(phase), get_p99_s(0));
  }
}

// The p99 of the paths that the fault does not own, relative to the quiet phase.
void AddFaultFigures(const RunResult& result, Json& figures) {
  figures["fault"] = result.options.fault;
  figures["target"] = result.options.target;
  for (const TrafficClass traffic_class :
       {TrafficClass::kColocated, TrafficClass::kRemote, TrafficClass::kNewClient}) {
    const auto class_index = static_cast<size_t>(traffic_class);
    for (size_t kind_index = 0; kind_index < kRequestKindNames.size(); ++kind_index) {
      const auto get_p99_s = [&](size_t phase) {
        return ToSeconds(
            result.measurements.phases[phase].series[class_index][kind_index].latency.GetPercentile(
                0.99));
      };
      if (get_p99_s(kIsolationQuietPhase) == 0) continue;
      figures[fmt::format("{}_{}_p99_ratio", kTrafficClassNames[class_index],
                          kRequestKindNames[kind_index])] =
          MakeRatio(get_p99_s(kIsolationFaultPhase), get_p99_s(kIsolationQuietPhase));
    }
  }
}

void AddJobStartFigures(const RunResult& result, Json& figures) {
  const Histogram& latency = GetLookups(result, kJobStartPhase, TrafficClass::kNewClient).latency;
  figures["workers"] = latency.count();
  figures["slowest_first_answer_s"] = DescribeTime(latency.maximum());
  figures["route_queries_per_worker"] =
      MakeRatio(static_cast<double>(GetCounter(
                    result.measurements.client_counters_by_phase[kJobStartPhase], "route_queries")),
                static_cast<double>(latency.count()));
  AddIsolationFigures(result, figures);
}

void AddNodeFaultFigures(const RunResult& result, Json& figures) {
  const auto describe_ms = [](Duration time) { return RoundFigure(ToMilliseconds(time)); };
  for (const InjectedFault& fault : result.faults) {
    const Interval& phase = result.measurements.phases[fault.phase_index];
    const Series lookups = phase.SumClasses(RequestKind::kLookup);
    const Series writes = phase.SumClasses(RequestKind::kWrite);
    figures[result.plan.phases[fault.phase_index].name] = {
        {"duration_s", DescribeTime(fault.period.length())},
        {"lookup_p99_ms", describe_ms(lookups.latency.GetPercentile(0.99))},
        {"lookup_p999_ms", describe_ms(lookups.latency.GetPercentile(0.999))},
        {"write_max_ms", describe_ms(writes.latency.maximum())},
        {"failed_requests", lookups.failed_count + writes.failed_count +
                                phase.SumClasses(RequestKind::kList).failed_count}};
  }
}

void AddCheckpointTimings(const Measurements& measurements, Json& figures) {
  for (const auto& [name, histogram] : measurements.timings) {
    figures[name + "_ms"] = RoundFigure(ToMilliseconds(histogram.maximum()));
  }
  const auto listings = measurements.timings.find("checkpoint_list");
  if (listings == measurements.timings.end()) return;
  const double total_s = ToSeconds(listings->second.EstimateSum());
  const uint64_t file_count = GetCounter(measurements.counters, "checkpoint_files");
  figures["checkpoint_files"] = file_count;
  figures["checkpoint_list_entries_per_s"] = MakeRatio(static_cast<double>(file_count), total_s);
}

void AddCheckpointFigures(const RunResult& result, Json& figures) {
  const Goodput creates =
      result.measurements.SumGoodput({TrafficClass::kCheckpoint, TrafficClass::kCheckpointStart});
  const Period burst = result.plan.rated_period;
  figures["time_to_rate_s"] =
      DescribeTime(FindTimeToRate(creates, GetOfferedRate(result), burst.begin, burst.end));
  AddIsolationFigures(result, figures);
}

void AddOscillationFigures(const RunResult& result, Json& figures) {
  if (result.cluster.intervals.empty()) return;
  const Period steady = result.plan.phases[kOscillateSteadyPhase].period;
  const Counters swapping = SumClusterIntervals(result.cluster, {0s, steady.begin}).counters;
  figures["migrations_while_swapping"] = GetCounter(swapping, "migrations");
  const Counters total = SumClusterIntervals(result.cluster, {0s, Duration::max()}).counters;
  for (const char* name : {"partition_returns", "leader_returns"}) {
    figures[name] = GetCounter(total, name);
  }
  figures["write_hold_percent"] = MakeRatio(
      static_cast<double>(GetCounter(swapping, "write_pause_us")) / 1e4, ToSeconds(steady.begin));
  double last_move_s = 0;
  for (const ClusterInterval& interval : result.cluster.intervals) {
    if (GetCounter(interval.counters, "migrations") == 0) continue;
    last_move_s = std::max(last_move_s, interval.end_s - ToSeconds(steady.begin));
  }
  figures["steady_last_move_s"] = RoundFigure(last_move_s);
  const ClusterInterval second_half =
      SumClusterIntervals(result.cluster, {steady.begin + steady.length() / 2, Duration::max()});
  double max_seconds = 0;
  double total_seconds = 0;
  for (const auto& [node, seconds] : second_half.cpu_seconds_by_node) {
    max_seconds = std::max(max_seconds, seconds);
    total_seconds += seconds;
  }
  figures["steady_busiest_node_ratio"] = MakeRatio(
      max_seconds * static_cast<double>(second_half.cpu_seconds_by_node.size()), total_seconds);
}

void AddPublishFigures(const RunResult& result, Json& figures) {
  const Measurements& measurements = result.measurements;
  for (const char* name : {"renames", "failed_renames"}) {
    figures[name] = GetCounter(measurements.counters, name);
  }
  if (const auto found = measurements.timings.find("publish_rename");
      found != measurements.timings.end()) {
    figures["rename_p50_ms"] = RoundFigure(ToMilliseconds(found->second.GetPercentile(0.5)));
    figures["rename_p99_ms"] = RoundFigure(ToMilliseconds(found->second.GetPercentile(0.99)));
  }
  for (Duration begin = 0s; begin < result.plan.duration(); begin += kWindowLength) {
    const uint64_t count =
        SumClusterIntervals(result.cluster, {begin, begin + kWindowLength}).partition_count;
    figures["partitions_by_window"].push_back(count == 0 ? Json() : Json(count));
  }
}

void AddBlipFigures(const RunResult& result, Json& figures) {
  const Period cut = result.plan.phases[kBlipCutPhase].period;
  const Period after_cut = result.plan.phases[kBlipReturnPhase].period;
  const Goodput goodput = result.measurements.SumGoodput();
  figures["variant"] = result.options.variant;
  figures["cut_s"] = ToSeconds(cut.length());
  figures["recovery_s"] = DescribeTime(
      FindTimeToRate(goodput, GetOfferedRate(result), cut.end, result.plan.duration()));
  // Attempts during the cut never reach the cluster. Its requests may still wait for their answer.
  const auto& counters = result.measurements.client_counters_by_phase;
  const uint64_t attempt_count = GetCounter(counters[kBlipReturnPhase], "attempts");
  figures["attempts_per_answer_after_cut"] = MakeRatio(
      static_cast<double>(attempt_count),
      ComputeRate(goodput, after_cut.begin, after_cut.end) * ToSeconds(after_cut.length()));
  if (result.options.variant == "restart") {
    const Series first_lookups =
        result.measurements.SumWindows().GetSeries(TrafficClass::kForeground, RequestKind::kLookup);
    const Goodput first_answers = result.measurements.SumGoodput({TrafficClass::kForeground});
    figures["all_clients_served_s"] =
        first_lookups.failed_count == 0
            ? DescribeTime(std::ssize(first_answers) * kGoodputBinLength - cut.end)
            : Json();
  } else if (result.options.variant == "overload") {
    figures["overload_offered_rate"] = GetOfferedRate(result) * kBlipOverloadFactor;
    figures["overload_goodput"] = RoundFigure(ComputeRate(goodput, after_cut.begin, after_cut.end));
  }
  uint64_t peak_resident_bytes = 0;
  for (const ClusterInterval& interval : result.cluster.intervals) {
    peak_resident_bytes = std::max(peak_resident_bytes, interval.resident_bytes);
  }
  figures["peak_resident_bytes"] = peak_resident_bytes;
}

}  // namespace

Json BuildWorkloadFigures(const RunResult& result) {
  const RunOptions& options = result.options;
  const size_t phase_count = result.plan.phases.size();
  Json figures = Json::object();
  AddCheckpointTimings(result.measurements, figures);
  if (options.workload == "checkpoint") AddCheckpointFigures(result, figures);
  if (options.workload == "node-fault") AddNodeFaultFigures(result, figures);
  if (options.workload == "publish") AddPublishFigures(result, figures);
  if (options.workload == "release") AddIsolationFigures(result, figures);
  if (options.workload == "oscillate" && phase_count > kOscillateSteadyPhase)
    AddOscillationFigures(result, figures);
  if (options.workload == "blip" && phase_count > kBlipReturnPhase) AddBlipFigures(result, figures);
  if (options.workload == "isolation" && phase_count > kIsolationFaultPhase)
    AddFaultFigures(result, figures);
  if (options.workload == "job-start" && phase_count > kJobStartPhase)
    AddJobStartFigures(result, figures);
  if (options.workload == "lookup-batch") figures["paths_per_batch"] = options.batch_size;
  if (options.workload == "list") {
    figures["listed_entries_per_s"] =
        MakeRatio(static_cast<double>(GetCounter(result.measurements.counters, "listed_entries")),
                  ToSeconds(result.plan.duration()));
  }
  return figures;
}

}  // namespace ridgeway::bench
