#pragma once

#include <optional>

#include "base/time.h"
#include "bench/measure/measurements.h"

namespace ridgeway::bench {

struct RoundTrip {
  Duration p99{};
  Duration p999{};
};

// Each percentile of `echo`, but at most twice that of `baseline`, the echo alone. The limit keeps
// a cluster that saturates its hosts from raising its own allowance.
RoundTrip ComputeRoundTrip(const Histogram& echo, const Histogram& baseline);

// Applies the SLO to one class and kind in one window. `round_trip` is that of a network slower
// than loopback: lookups get two of them and writes three. A listing has no latency limit, but at
// most 0.1% of listings may fail.
bool MeetsSlo(const Series& series, TrafficClass traffic_class, RequestKind kind,
              RoundTrip round_trip);
bool MeetsSlo(const Interval& interval, RoundTrip round_trip);

// Answered requests per second in [begin, end). A partly covered bin counts in proportion.
double ComputeRate(const Goodput& goodput, Duration begin, Duration end);

// The time from `begin` until goodput reaches 95% of `rate` and holds it for a second, or until
// `end` if that is sooner. Empty if it never does.
std::optional<Duration> FindTimeToRate(const Goodput& goodput, double rate, Duration begin,
                                       Duration end);

}  // namespace ridgeway::bench
