#pragma once

#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "bench/generator/run_result.h"

// Internal to the report.
namespace ridgeway::bench {

using Json = nlohmann::ordered_json;

// To three decimal places, which keeps the JSON readable.
inline double RoundFigure(double value) { return std::round(value * 1e3) / 1e3; }

// Returns null if `denominator` is zero.
inline Json MakeRatio(double numerator, double denominator) {
  return denominator == 0 ? Json() : Json(RoundFigure(numerator / denominator));
}

// The part of RunOptions::rate that the machines of `result` offer.
double GetOfferedRate(const RunResult& result);

// The sums of the intervals whose middle is in `period`, and their highest partition_count.
ClusterInterval SumClusterIntervals(const ClusterObservation& cluster, Period period);

Json BuildReport(const RunResult& result, const std::set<NodeId>& affected_nodes = {});

// The figures that only result.options.workload has.
Json BuildWorkloadFigures(const RunResult& result);

}  // namespace ridgeway::bench
