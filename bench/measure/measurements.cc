#include "bench/measure/measurements.h"

#include <algorithm>

namespace ridgeway::bench {
namespace {

template <typename Element, typename MergeElement>
void MergeByIndex(const std::vector<Element>& source, std::vector<Element>& destination,
                  MergeElement merge) {
  destination.resize(std::max(source.size(), destination.size()));
  for (size_t index = 0; index < source.size(); ++index) merge(source[index], destination[index]);
}

void MergeInterval(const Interval& source, Interval& destination) { destination.Merge(source); }

void MergeShardLatencies(const ShardLatencies& source, ShardLatencies& destination) {
  MergeByIndex(source, destination,
               [](const ShardLatency& latency, ShardLatency& sum) { sum.Merge(latency); });
}

void MergeGoodput(const Goodput& source, Goodput& destination) {
  MergeByIndex(source, destination, [](uint64_t count, uint64_t& sum) { sum += count; });
}

}  // namespace

void Series::Merge(const Series& other) {
  latency.Merge(other.latency);
  failed_count += other.failed_count;
}

Series Interval::SumClasses(RequestKind kind) const {
  Series sum;
  for (const auto& series_by_kind : series) sum.Merge(series_by_kind[static_cast<size_t>(kind)]);
  return sum;
}

void Interval::Merge(const Interval& other) {
  lateness.Merge(other.lateness);
  echo.Merge(other.echo);
  for (size_t class_index = 0; class_index < series.size(); ++class_index) {
    for (size_t kind_index = 0; kind_index < kRequestKindNames.size(); ++kind_index) {
      series[class_index][kind_index].Merge(other.series[class_index][kind_index]);
    }
  }
}

void Outliers::Record(Duration value, Duration limit, uint64_t value_count) {
  if (value > limit) Merge({value_count, value});
}

void Outliers::Merge(const Outliers& other) {
  count += other.count;
  maximum = std::max(maximum, other.maximum);
}

void MergeCounters(const Counters& source, Counters& destination) {
  for (const auto& [name, count] : source) destination[name] += count;
}

uint64_t GetCounter(const Counters& counters, const std::string& name) {
  const auto found = counters.find(name);
  return found == counters.end() ? 0 : found->second;
}

void Measurements::AddWrongAnswer(std::string description) {
  ++wrong_answer_count;
  if (wrong_answer_examples.size() < kMaxExampleCount) {
    wrong_answer_examples.push_back(std::move(description));
  }
}

void Measurements::Merge(const Measurements& other) {
  MergeByIndex(other.windows, windows, MergeInterval);
  MergeByIndex(other.seconds, seconds, [](const SecondOutliers& second, SecondOutliers& sum) {
    sum.lookup.Merge(second.lookup);
    sum.write.Merge(second.write);
    sum.lateness.Merge(second.lateness);
  });
  MergeByIndex(other.shard_windows, shard_windows, MergeShardLatencies);
  MergeByIndex(other.phases, phases, MergeInterval);
  MergeByIndex(other.client_counters_by_phase, client_counters_by_phase, MergeCounters);
  for (size_t index = 0; index < goodput.size(); ++index) {
    MergeGoodput(other.goodput[index], goodput[index]);
  }
  for (const auto& [name, histogram] : other.timings) timings[name].Merge(histogram);
  MergeCounters(other.counters, counters);
  MergeCounters(other.failures_by_error, failures_by_error);
  wrong_answer_count += other.wrong_answer_count;
  for (const std::string& example : other.wrong_answer_examples) {
    if (wrong_answer_examples.size() < kMaxExampleCount) wrong_answer_examples.push_back(example);
  }
  start_unix_ns = std::max(start_unix_ns, other.start_unix_ns);
  longest_stall_ns = std::max(longest_stall_ns, other.longest_stall_ns);
  last_completion_ns = std::max(last_completion_ns, other.last_completion_ns);
  cpu_seconds_by_process.insert(cpu_seconds_by_process.end(), other.cpu_seconds_by_process.begin(),
                                other.cpu_seconds_by_process.end());
}

Interval Measurements::SumWindows() const {
  Interval sum;
  for (const Interval& window : windows) sum.Merge(window);
  return sum;
}

ShardLatencies Measurements::SumShardWindows(Duration begin, Duration end) const {
  ShardLatencies sum;
  for (int64_t index = begin / kWindowLength;
       index < std::ssize(shard_windows) && index * kWindowLength < end; ++index) {
    MergeShardLatencies(shard_windows[index], sum);
  }
  return sum;
}

Goodput Measurements::SumGoodput(const std::vector<TrafficClass>& classes) const {
  Goodput sum;
  for (const TrafficClass traffic_class : classes) {
    MergeGoodput(goodput[static_cast<size_t>(traffic_class)], sum);
  }
  return sum;
}

Goodput Measurements::SumGoodput() const {
  Goodput sum;
  for (const Goodput& class_goodput : goodput) MergeGoodput(class_goodput, sum);
  return sum;
}

}  // namespace ridgeway::bench
