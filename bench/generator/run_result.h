#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "bench/generator/plan.h"
#include "bench/measure/measurements.h"
#include "ridgeway/status.h"

namespace ridgeway::bench {

// What the cluster did between two samples, which are about a second apart.
struct ClusterInterval {
  double begin_s = 0;
  double end_s = 0;
  Counters counters;
  std::map<uint32_t, double> cpu_seconds_by_node;
  uint64_t resident_bytes = 0;   // Of all nodes, at the end.
  uint64_t partition_count = 0;  // Of all shards, in the last status reply.
};

// The counts are those of the last status reply.
struct ClusterObservation {
  std::vector<ClusterInterval> intervals;  // Empty if the cluster gave no status.
  std::vector<ShardPlacement> placements;  // Only the changes, by time.
  bool is_cpu_exact = true;  // Read from the local kernel, and not from the nodes' own reports.
  uint64_t node_count = 0;
  uint64_t shard_count = 0;
  uint64_t entry_replica_count = 0;
  double max_write_pause_ms = 0;  // Since the cluster was created.
};

// What `node-fault` did in one phase.
struct InjectedFault {
  size_t phase_index = 0;
  std::set<NodeId> nodes;  // A rebuilt node has an old and a new id.
  Period period;
};

// The mergeable result of one process or one machine.
struct RunResult {
  RunOptions options;
  Plan plan;
  std::vector<uint64_t> generator_indexes;
  Measurements measurements;
  ClusterObservation cluster;  // From machine 0.
  std::vector<InjectedFault> faults;
  Histogram echo_baseline;  // Of an echo alone at `options.rate`. Not stored in a result file.

  static RunResult CreateEmpty(const RunOptions& options, const Plan& plan);

  // Fails if `other` is from another run, or from a machine that this result already includes.
  Status Merge(const RunResult& other);
};

std::string EncodeRunResult(const RunResult& result);
Result<RunResult> DecodeRunResult(std::string_view text);

}  // namespace ridgeway::bench
