#pragma once

#include <cstdint>

#include "base/time.h"

namespace ridgeway {

// The controller adds no partition to a shard with this many. That leaves half of the shard's limit
// to hot directories, renames and administrators.
inline constexpr uint32_t kMaxPlannedPartitionCount = 2048;

// The balancer's thresholds; docs/balancer.md explains them. CPU figures are in cores.
struct BalancerOptions {
  // Multiplies the fixed costs of requests, for nodes that are slower or that share cores.
  uint32_t cost_factor = 1;

  // The size cap is the mean shard's entry count over `caps_per_shard`, within these limits. So a
  // twentieth of the namespace has about one partition on each shard, whatever its size.
  uint64_t min_size_cap = 32'000;
  uint64_t max_size_cap = 400'000;
  double caps_per_shard = 16;
  // Entries move while a shard's count is outside these multiples of the mean.
  double high_size_watermark = 1.15;
  double low_size_watermark = 0.8;

  // A shard splits a directory whose writes take this much of the measured capacity of one core.
  double hot_write_cpu = 0.25;
  // A directory with a fragment for each node, or with this count, needs no further spreading.
  size_t max_fragment_count = 32;

  // A node sheds load once it has been above `min_busy_cpu` and `high_watermark` times the mean for
  // a delay, and until it is below `low_watermark` times the mean. The delay ends when the overload
  // has cost as much as a move would, so it is longer for a node with more spare capacity.
  double min_busy_cpu = 0.08;
  double high_watermark = 1.2;
  double low_watermark = 1.1;
  // Replaces both after `settle_time` above the low watermark. Otherwise sampling noise would make
  // a node that stays near the high watermark shed load at an arbitrary later time.
  double settled_watermark = 1.24;
  Duration settle_time = 18s;
  Duration min_overload_delay = 3s;
  Duration max_overload_delay = 12s;
  Duration smoothing_time = 3s;
  // A move's gain over this time must exceed its cost.
  Duration payback_time = 60s;
  Duration min_cooldown = 15s;
  Duration max_cooldown = 16min;
  Duration return_delay = 60s;

  // Parts of a node's memory limit that its shards' entries take.
  double high_memory_watermark = 0.6;
  double low_memory_watermark = 0.5;

  double cold_cpu = 0.002;
  Duration empty_merge_delay = 10s;
  Duration merge_delay = 3min;
  // For a boundary that an administrator or an earlier leader of the controller made.
  Duration foreign_merge_delay = 30min;
  Duration manual_change_cooldown = 1min;
  // That cooldown does not keep a node with this load from shedding it.
  double manual_override_cpu = 0.25;
};

}  // namespace ridgeway
