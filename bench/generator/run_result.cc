#include "bench/generator/run_result.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "base/errors.h"

template <>
struct nlohmann::adl_serializer<ridgeway::Duration> {
  static void to_json(json& output, ridgeway::Duration value) { output = value.count(); }
  static void from_json(const json& input, ridgeway::Duration& value) {
    value = ridgeway::Duration(input.get<int64_t>());
  }
};

// An array without keys, because a result can hold a histogram for each shard and window.
template <int kPrecisionBits>
struct nlohmann::adl_serializer<ridgeway::bench::BasicHistogram<kPrecisionBits>> {
  using Histogram = ridgeway::bench::BasicHistogram<kPrecisionBits>;

  static void to_json(json& output, const Histogram& histogram) {
    const ridgeway::bench::HistogramData data = histogram.ToData();
    output = json::array({data.first_bucket, data.counts, data.maximum});
  }
  static void from_json(const json& input, Histogram& histogram) {
    std::optional<Histogram> decoded =
        Histogram::FromData({input.at(0).get<uint64_t>(), input.at(1).get<std::vector<uint64_t>>(),
                             input.at(2).get<ridgeway::Duration>()});
    if (!decoded) throw std::invalid_argument("a histogram's buckets do not end at its maximum");
    histogram = std::move(*decoded);
  }
};

namespace ridgeway::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunOptions, workload, entry_count, client_count, rate,
                                   duration_s, seed, background_rate, variant, batch_size,
                                   list_limit, fault, target, overload_rate, node_faults,
                                   round_trip_ms, records_shard_latencies, generator_count, run_key)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Period, begin, end)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Phase, name, period)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Plan, phases, rated_period)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Series, latency, failed_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Interval, series, lateness, echo)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outliers, count, maximum)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SecondOutliers, lookup, write, lateness)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShardLatency, lookup, write)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShardPlacement, time, shard, leader, replicas)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Measurements, windows, seconds, start_unix_ns, shard_windows,
                                   phases, client_counters_by_phase, goodput, timings, counters,
                                   failures_by_error, wrong_answer_count, wrong_answer_examples,
                                   longest_stall_ns, last_completion_ns, cpu_seconds_by_process)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterInterval, begin_s, end_s, counters, cpu_seconds_by_node,
                                   resident_bytes, partition_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterObservation, intervals, placements, is_cpu_exact,
                                   node_count, shard_count, entry_replica_count, max_write_pause_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(InjectedFault, phase_index, nodes, period)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunResult, options, plan, generator_indexes, measurements,
                                   cluster, faults)

namespace {

constexpr int kFormatVersion = 1;

bool IsConsistent(const RunResult& result) {
  const size_t phase_count = result.plan.phases.size();
  return phase_count > 0 && result.plan.rated_period.begin >= 0s &&
         result.measurements.phases.size() == phase_count &&
         result.measurements.client_counters_by_phase.size() == phase_count &&
         std::ranges::all_of(
             result.faults,
             [&](const InjectedFault& fault) { return fault.phase_index < phase_count; }) &&
         std::ranges::all_of(result.plan.phases,
                             [](const Phase& phase) { return phase.period.begin >= 0s; });
}

}  // namespace

RunResult RunResult::CreateEmpty(const RunOptions& options, const Plan& plan) {
  RunResult result{.options = options, .plan = plan};
  result.measurements.phases.resize(plan.phases.size());
  result.measurements.client_counters_by_phase.resize(plan.phases.size());
  return result;
}

Status RunResult::Merge(const RunResult& other) {
  if (options != other.options) {
    return MakeArgumentError("the results differ in their options or their --start-time");
  }
  for (const uint64_t index : other.generator_indexes) {
    if (std::ranges::count(generator_indexes, index) != 0) {
      return MakeArgumentError("generator {} occurs twice", index);
    }
    generator_indexes.push_back(index);
  }
  measurements.Merge(other.measurements);
  if (cluster.intervals.empty()) cluster = other.cluster;
  if (faults.empty()) faults = other.faults;
  return Status();
}

std::string EncodeRunResult(const RunResult& result) {
  nlohmann::json document = result;
  document["format_version"] = kFormatVersion;
  return document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

Result<RunResult> DecodeRunResult(std::string_view text) {
  try {
    const nlohmann::json document = nlohmann::json::parse(text);
    if (const int version = document.at("format_version"); version != kFormatVersion) {
      return MakeArgumentError("format_version is {}, not {}", version, kFormatVersion);
    }
    RunResult result = document.get<RunResult>();
    if (!IsConsistent(result)) return MakeArgumentError("the phases are inconsistent");
    return result;
  } catch (const std::exception& error) {
    return MakeArgumentError("not a file from `ridgeway-bench run --output`: {}", error.what());
  }
}

}  // namespace ridgeway::bench
