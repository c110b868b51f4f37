#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace ridgeway::simulation {

// What the network drops during the burst.
enum class BurstLoss : uint8_t {
  kNone,
  kNode,     // All messages from and to one node.
  kShard,    // The client requests to all replicas of one shard.
  kClients,  // All client requests.
};

// Open-loop traffic on slow nodes behind a slow network, with the balancer on, and one burst.
// Loads are multiples of `node_capacity`.
struct BurstOptions {
  uint64_t seed = 1;
  size_t node_count = 32;
  // Of each node. With 1 or 2, its pacer decides when it batches. With 0, it always does.
  size_t thread_count = 0;
  size_t client_count = 2000;
  double node_capacity = 10'000;  // Lookups a second, on a node that does nothing else.
  double round_trip_ms = 15;
  double max_stall_ms =
      0;  // Each node, or its network, stalls for up to this long, a fifth of the time.
  double delayed_share = 0;       // Of all messages. Each takes up to 7.5 round trips longer.
  double background_load = 0.25;  // For each node: 15 lookups to 1 write, over all shards.
  double checkpoint_load = 0;     // Writes into one new directory. A third are renames.
  double hot_read_load = 0;       // Lookups of the files of one directory.
  double hot_read_move_s = 0;     // If set, they move to another shard at this interval.
  double surge_load = 0;          // More background traffic, for each node.
  BurstLoss loss = BurstLoss::kNone;
  double lost_share = 0;  // Of the client requests during the burst, in addition to `loss`.
  // During the burst, these processes alternate between a pause and a run, as under CPU steal time.
  size_t starved_node_count = 0;
  bool starves_clients = false;
  double mean_pause_ms = 300;
  double mean_run_ms = 300;
  double burst_s = 2;
  double recovery_s = 2;     // Background traffic goes on for this long after the burst.
  bool starts_idle = false;  // Background traffic starts together with the burst.
  bool prints_timeline = false;
};

enum class BurstClass : uint8_t { kLookup, kWrite, kCheckpoint, kHotRead };
inline constexpr std::array<std::string_view, 4> kBurstClassNames = {"lookup", "write",
                                                                     "checkpoint", "hot read"};

struct LatencySummary {
  size_t count = 0;
  size_t failed_count = 0;
  Duration p50{};
  Duration p99{};
  Duration max{};
};

struct BurstResult {
  struct Sample {
    BurstClass traffic_class = BurstClass::kLookup;
    bool has_failed = false;
    Duration start{};  // From the start of the burst. Negative before it.
    Duration latency{};
  };

  // Returns how long after `time` the last request ended that had started before it.
  Duration GetDrainTime(Duration time) const;

  // Returns the successful requests a second that ended in [begin, end).
  double GetGoodput(Duration begin, Duration end) const;

  // Covers the requests that started in [begin, end).
  LatencySummary Summarize(BurstClass traffic_class, Duration begin = 0s,
                           Duration end = Duration::max()) const;

  std::vector<Sample> samples;
  uint64_t relayed_read_count = 0;
  uint64_t attempt_count = 0;
  uint64_t timeout_count = 0;
  uint64_t route_query_count = 0;
  // From the start of the burst until the first node has a read plan.
  std::optional<Duration> first_plan_delay;
};

BurstResult RunBurst(const BurstOptions& options);

}  // namespace ridgeway::simulation
