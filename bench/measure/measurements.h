#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "bench/measure/histogram.h"
#include "bench/measure/shard_latencies.h"

// What generators measure. Every part can be merged across processes and machines. Times are
// offsets from the start of the run.
namespace ridgeway::bench {

enum class TrafficClass : uint8_t {
  kBackground,
  kRelease,
  kCheckpoint,
  kCheckpointStart,  // A checkpoint's writes in its first 2 s.
  kHotSubtree,
  kForeground,  // The only traffic of a single-operation workload or a replay.
  // The classes of `isolation`; see FaultDomain.
  kTarget,
  kColocated,
  kRemote,
  kNewClient,  // The first lookup of a client that has no ticket and no route.
  kOverload,
};
inline constexpr std::array<std::string_view, 11> kTrafficClassNames = {
    "background", "release",   "checkpoint", "checkpoint_start", "hot_subtree", "foreground",
    "target",     "colocated", "remote",     "new_client",       "overload"};

enum class RequestKind : uint8_t { kLookup, kWrite, kList };
inline constexpr std::array<std::string_view, 3> kRequestKindNames = {"lookup", "write", "list"};

inline constexpr Duration kWindowLength = 10s;
inline constexpr Duration kGoodputBinLength = 100ms;

inline constexpr Duration kLookupP99Limit = 2ms;
inline constexpr Duration kWriteP99Limit = 10ms;

// A failed request enters the histogram with at least this latency, so that it misses every limit.
inline constexpr Duration kFailureLatency = 10s;

struct Series {
  Histogram latency;
  uint64_t failed_count = 0;

  void Merge(const Series& other);
};

// The requests that were scheduled in one window or phase.
struct Interval {
  std::array<std::array<Series, kRequestKindNames.size()>, kTrafficClassNames.size()> series;
  Histogram lateness;  // From an arrival's scheduled time to its submission. Only for a window.
  Series echo;         // The bare UDP echo; see MeasureEcho.

  Series& GetSeries(TrafficClass traffic_class, RequestKind kind) {
    return series[static_cast<size_t>(traffic_class)][static_cast<size_t>(kind)];
  }
  Series SumClasses(RequestKind kind) const;
  void Merge(const Interval& other);
};

// The requests of one second that exceeded a limit, by scheduled time.
struct Outliers {
  uint64_t count = 0;
  Duration maximum{};

  void Record(Duration value, Duration limit, uint64_t value_count = 1);
  void Merge(const Outliers& other);
};

// Locates the cause of a missed window. The limits of lookups and writes are those of their p99.
struct SecondOutliers {
  Outliers lookup;
  Outliers write;  // Without TrafficClass::kCheckpointStart.
  Outliers lateness;
};

// Sums by name.
using Counters = std::map<std::string, uint64_t>;

void MergeCounters(const Counters& source, Counters& destination);

// Returns 0 for a name that was never counted.
uint64_t GetCounter(const Counters& counters, const std::string& name);

// Answered requests in each kGoodputBinLength, by completion time.
using Goodput = std::vector<uint64_t>;

struct Measurements {
  static constexpr size_t kMaxExampleCount = 10;

  std::vector<Interval> windows;
  std::vector<SecondOutliers> seconds;
  std::vector<ShardLatencies> shard_windows;  // Empty without --shard-latencies.
  std::vector<Interval> phases;
  std::vector<Counters> client_counters_by_phase;  // From ClientStatistics.
  std::array<Goodput, kTrafficClassNames.size()> goodput;
  std::map<std::string, Histogram> timings;  // A workload's own steps.
  Counters counters;
  Counters failures_by_error;
  uint64_t wrong_answer_count = 0;
  std::vector<std::string> wrong_answer_examples;
  int64_t start_unix_ns = 0;
  int64_t longest_stall_ns = 0;
  int64_t last_completion_ns = 0;
  std::vector<double> cpu_seconds_by_process;

  void AddWrongAnswer(std::string description);
  void Merge(const Measurements& other);

  Interval SumWindows() const;
  ShardLatencies SumShardWindows(Duration begin, Duration end) const;
  Goodput SumGoodput(const std::vector<TrafficClass>& classes) const;
  Goodput SumGoodput() const;
};

}  // namespace ridgeway::bench
