#pragma once

#include <cstdint>

#include "base/time.h"

namespace ridgeway {

// The controller adds no partition to a shard with this many. That leaves half of the shard's limit
// to hot directories, renames and administrators.
inline constexpr uint32_t kMaxPlannedPartitionCount = 2048;

// The balancer's constraints; docs/balancer.md explains them. cost_function.cc has its objective.
struct BalancerOptions {
  // The size cap is the mean shard's entry count over `caps_per_shard`, within these limits. So a
  // twentieth of the namespace has about one partition on each shard, whatever its size.
  uint64_t min_size_cap = 32'000;
  uint64_t max_size_cap = 400'000;
  double caps_per_shard = 16;

  // A shard splits a directory whose writes take this much of the measured capacity of one core.
  double hot_write_cpu = 0.25;
  // Replaces that measured capacity, in single writes a second, unless it is 0. It lets a fault
  // test cause splits with a low rate; see journal/design/planner.md.
  uint32_t write_capacity = 0;
  // A directory with a fragment for each node, or with this count, needs no further spreading.
  size_t max_fragment_count = 32;

  // The load of a node whose event loop has a lower utilization has no cost.
  double min_busy_utilization = 0.3;
  // No move takes the entries of a node above this part of its memory limit.
  double max_memory_fraction = 0.6;
  // A partition with less load, in cores, is cold.
  double cold_cpu = 0.002;

  Duration smoothing_time = 3s;
  // For this long, no partition or leadership returns to a shard or a node that it has left.
  Duration return_delay = 5min;
  // How long a directory that an administrator has changed is not moved, and not merged.
  Duration manual_change_cooldown = 1min;
  Duration foreign_merge_delay = 30min;
};

}  // namespace ridgeway
