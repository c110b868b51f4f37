#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "unit/balancer/traces.h"

// Offered load that scripts/record-load-trace captured from a real cluster.
namespace ridgeway::balancer_test {

struct RecordedPartition {
  std::string path;
  HashRange range;
  ShardId shard = 0;
  double entry_count = 0;
};

struct Recording {
  size_t shard_count = 0;
  std::vector<RecordedPartition> partitions;
  std::vector<std::vector<double>> samples;  // By second and partition index.
};

// Reads recordings/`name`.txt.
Recording ReadRecording(const std::string& name);

// A recording has nothing finer than a partition, so each one's entries and load are spread evenly
// over a few cells.
std::vector<Cell> MakeRecordedCells(const Recording& recording);

// Scales the load to a mean of `node_cpu` on each node. `recording` must outlive the trace.
Trace MakeRecordedTrace(const Recording& recording, double node_cpu);

}  // namespace ridgeway::balancer_test
