#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/generator/schedule.h"

namespace ridgeway::bench {

// What is run. All generators of one run have equal options.
struct RunOptions {
  std::string workload;
  uint64_t entry_count = 1'000'000;
  uint64_t client_count = 1'000;  // Of all machines together, like `rate`.
  double rate = 10'000;
  double duration_s = 30;
  uint64_t seed = 1;
  double background_rate = 0;      // checkpoint. 0: equal to `rate`.
  std::string variant = "cut";     // blip.
  uint64_t batch_size = 256;       // lookup-batch.
  uint64_t list_limit = 100;       // list.
  std::string fault = "overload";  // isolation, like the next two.
  std::string target = "shard";
  double overload_rate = 0;              // 0: ten times `rate`.
  std::vector<std::string> node_faults;  // node-fault. Empty: all.
  double round_trip_ms = 0;
  bool records_shard_latencies = false;
  uint64_t generator_count = 1;  // The number of machines.
  uint64_t run_key = 0;          // Makes the writers' names differ from those of every other run.

  bool operator==(const RunOptions&) const = default;
};

struct Phase {
  std::string name;
  Period period;
};

// The timeline of a run.
struct Plan {
  std::vector<Phase> phases;  // Consecutive, from 0.
  Period rated_period;        // Where RunOptions::rate is offered.

  Duration duration() const { return phases.back().period.end; }

  // Requires that `time` is before duration().
  size_t FindPhaseIndex(Duration time) const {
    size_t index = 0;
    while (time >= phases[index].period.end) ++index;
    return index;
  }

  // Appends a phase, and returns its period.
  Period AddPhase(std::string name, Duration length) {
    const Duration begin = phases.empty() ? Duration(0) : duration();
    phases.push_back({std::move(name), {begin, begin + length}});
    return phases.back().period;
  }
};

}  // namespace ridgeway::bench
