#include "bench/measure/analysis.h"

#include <algorithm>
#include <cmath>

namespace ridgeway::bench {
namespace {

bool MeetsLimits(const Histogram& latency, Duration p99_limit, Duration p999_limit) {
  return latency.GetPercentile(0.99) <= p99_limit && latency.GetPercentile(0.999) <= p999_limit;
}

// Allows three standard deviations of the Poisson arrivals, which matters only at low rates.
bool ReachesRate(const Goodput& goodput, double rate, Duration begin, Duration end) {
  const double seconds = ToSeconds(end - begin);
  const double tolerance = std::clamp(3 / std::sqrt(rate * seconds), 0.05, 0.9);
  return ComputeRate(goodput, begin, end) >= rate * (1 - tolerance);
}

}  // namespace

RoundTrip ComputeRoundTrip(const Histogram& echo, const Histogram& baseline) {
  const auto get_percentile = [&](double fraction) {
    return std::min(echo.GetPercentile(fraction), 2 * baseline.GetPercentile(fraction));
  };
  return {get_percentile(0.99), get_percentile(0.999)};
}

bool MeetsSlo(const Series& series, TrafficClass traffic_class, RequestKind kind,
              RoundTrip round_trip) {
  const Histogram& latency = series.latency;
  if (kind == RequestKind::kList) return series.failed_count * 1000 <= latency.count();
  if (kind == RequestKind::kLookup) {
    return MeetsLimits(latency, kLookupP99Limit + 2 * round_trip.p99, 20ms + 2 * round_trip.p999);
  }
  if (traffic_class == TrafficClass::kCheckpointStart) return latency.maximum() <= 500ms;
  return MeetsLimits(latency, kWriteP99Limit + 3 * round_trip.p99, 100ms + 3 * round_trip.p999);
}

bool MeetsSlo(const Interval& interval, RoundTrip round_trip) {
  for (size_t class_index = 0; class_index < kTrafficClassNames.size(); ++class_index) {
    for (size_t kind_index = 0; kind_index < kRequestKindNames.size(); ++kind_index) {
      if (!MeetsSlo(interval.series[class_index][kind_index],
                    static_cast<TrafficClass>(class_index), static_cast<RequestKind>(kind_index),
                    round_trip)) {
        return false;
      }
    }
  }
  return true;
}

double ComputeRate(const Goodput& goodput, Duration begin, Duration end) {
  if (end <= begin) return 0;
  double count = 0;
  for (int64_t bin = begin / kGoodputBinLength; bin < std::ssize(goodput); ++bin) {
    const Duration overlap =
        std::min(end, (bin + 1) * kGoodputBinLength) - std::max(begin, bin * kGoodputBinLength);
    if (overlap <= 0s) break;
    count += static_cast<double>(goodput[bin]) * ToSeconds(overlap) / ToSeconds(kGoodputBinLength);
  }
  return count / ToSeconds(end - begin);
}

std::optional<Duration> FindTimeToRate(const Goodput& goodput, double rate, Duration begin,
                                       Duration end) {
  // Each step is tested alone, so that a backlog that drains at once cannot cover a gap.
  constexpr Duration kStepLength = 2 * kGoodputBinLength;
  for (Duration start = begin; start + kStepLength <= end; start += kGoodputBinLength) {
    bool is_held = true;
    const Duration hold_end = std::min<Duration>(start + 1s, end);
    for (Duration step = start; is_held && step + kStepLength <= hold_end; step += kStepLength) {
      is_held = ReachesRate(goodput, rate, step, step + kStepLength);
    }
    if (is_held) return start - begin;
  }
  return std::nullopt;
}

}  // namespace ridgeway::bench
