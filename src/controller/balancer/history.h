#pragma once

#include <absl/container/node_hash_map.h>

#include <list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/name_hash.h"
#include "base/time.h"
#include "controller/balancer/cpu_calibration.h"

// What the balancer remembers between rounds. It is soft state of the controller's leader.
namespace ridgeway {

// The resources that a partition takes.
struct ResourceUsage {
  double entry_count = 0;
  double cpu = 0;           // On the nodes that serve its requests.
  double follower_cpu = 0;  // On each follower's node.

  ResourceUsage Scale(double factor) const {
    return {entry_count * factor, cpu * factor, follower_cpu * factor};
  }

  // The part of `cpu` that reads cause. A single write costs a follower a fifth as much as a
  // leader.
  double GetReadFraction() const { return cpu > 5 * follower_cpu ? 1 - 5 * follower_cpu / cpu : 0; }
};

enum class PartitionOrigin : uint8_t {
  kForeign,  // An administrator, a rename, or an earlier leader of the controller made it.
  kSizeSplit,
  kLoadSplit,
};

struct PartitionHistory {
  ResourceUsage usage;       // The load is smoothed.
  bool is_measured = false;  // Otherwise `usage.entry_count` is an estimate.
  bool has_quota = false;
  PartitionOrigin origin = PartitionOrigin::kForeign;
  double peak_entry_count = 0;
  TimePoint last_seen;
  TimePoint last_warm;
  TimePoint first_seen;
  TimePoint load_frozen_until;  // The replicas' rates still reflect the time before a change.
  TimePoint locked_until;       // The reports may still predate an action.
};

struct MigrationRecord {
  HashRange range;
  ShardId shard = 0;
  TimePoint time;
  bool is_from_merge = false;  // Only a subdirectory has left `shard`, before it was merged.
};

// A partition that is to be on `destination`. A piece of a split has one even if it stays.
struct PlannedMove {
  enum class State : uint8_t { kAwaitingSplit, kQueued, kRunning, kAwaitingRoute };

  std::string path;
  HashRange range;
  ShardId source = 0;
  ShardId destination = 0;
  ResourceUsage usage;
  std::string reason;
  State state = State::kQueued;
  // Until a piece of a split has its own route, it counts as a part of the partition with this
  // path.
  std::optional<std::string> split_path;
  PartitionOrigin origin = PartitionOrigin::kForeign;
  uint64_t action_id = 0;  // Of the split or the migration that is running.
  int failure_count = 0;
  TimePoint planned_time;
  TimePoint next_attempt;
  TimePoint deadline;  // Does not apply while an action is running.
};

struct NodeHistory {
  CpuCalibration calibration;
  TimePoint overloaded_since;
  bool is_overload_inherited = false;  // It began before the first round, or between distant ones.
  TimePoint shedding_until = TimePoint::min();
  TimePoint last_relief;  // When a shard that it leads last had a planned move.
};

struct GrowthHistory {
  std::optional<TimePoint> sample_time;
  double sampled_entry_count = 0;  // Of the namespace.
  // The last period in which the namespace grew as fast as in a bulk import.
  TimePoint import_start_time = TimePoint::min();
  TimePoint import_end_time = TimePoint::min();
};

// An administrator's migration, split or merge.
struct ManualCommand {
  std::string path;
  TimePoint end_time;  // The latest possible one, while the command runs.
};

struct BalancerHistory {
  std::optional<TimePoint> first_round;
  std::optional<TimePoint> last_round;
  uint64_t consecutive_round_count = 0;  // Since the last long interval between two.
  uint64_t last_action_id = 0;
  // By directory id and first hash. Its iteration order must not affect a decision.
  absl::node_hash_map<std::pair<EntryId, NameHash>, PartitionHistory> partitions;
  std::map<EntryId, std::vector<MigrationRecord>> migration_records;
  GrowthHistory growth;
  std::list<PlannedMove> moves;
  std::map<uint64_t, std::vector<std::string>> running_merges;  // The paths that each locks.
  std::map<NodeId, NodeHistory> nodes;
  std::map<EntryId, TimePoint> manual_changes;        // By directory id.
  std::map<uint64_t, ManualCommand> manual_commands;  // By the id of the stamp.
  // By shard and transaction number: when each pb::HotDirectorySplit was last reported.
  std::map<std::pair<ShardId, uint64_t>, TimePoint> reported_splits;
};

}  // namespace ridgeway
