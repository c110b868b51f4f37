#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/name_hash.h"
#include "base/time.h"

// Seeded traces of sizes and offered load. A trace does not depend on the policy that it is
// replayed against, so policies can be compared.
namespace ridgeway::balancer_test {

// The children of `directory` with nearly the same hash: the smallest unit that a split separates.
struct Cell {
  std::string directory;
  NameHash hash = 0;
  size_t dataset = 0;
  double entry_count = 0;
  double cpu = 0;
  double write_frames_per_second = 0;
};

// Sets the sizes and loads of the cells at a time since its start.
using Trace = std::function<void(Duration, std::vector<Cell>&)>;

inline constexpr size_t kDatasetCount = 20;

// Datasets "/data/0" and up of equal size, with heavy-tailed directory sizes. All cells are empty.
std::vector<Cell> GenerateCells(size_t cell_count, uint64_t seed);

// Grows all cells evenly, to `entry_count` entries in total.
Trace MakeImportTrace(double entry_count, Duration duration);

// The same for a large cluster, where the rate grows with the number of shards that have entries.
Trace MakeExponentialImportTrace(double entry_count);

Trace MakeUniformTrace(double cpu);

// 70% of `cpu` goes to dataset 0 or 1, which swap every `swap_interval`, with Zipf's distribution
// over its cells. The rest is uniform.
Trace MakeOscillationTrace(double cpu, Duration swap_interval);

// The benchmark's `peak` without checkpoints. 30% of `cpu` reads one dataset, which changes every
// minute. Half of the rest is uniform, and half follows Zipf's law, with new ranks every 30 s.
Trace MakePeakTrace(double cpu);

}  // namespace ridgeway::balancer_test
