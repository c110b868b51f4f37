#pragma once

#include <map>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "controller/balancer/policy.h"
#include "unit/balancer/recording.h"

namespace ridgeway::balancer_test {

struct ReplayResult {
  size_t split_count = 0;
  size_t move_count = 0;
  size_t merge_count = 0;
  size_t leader_change_count = 0;
  size_t return_count = 0;  // Moves to a shard that the partition left in the last 60 s.
  Duration min_move_interval = Duration::max();  // Between two moves of one partition.
  size_t refused_move_count = 0;
  Duration last_move_time{};
  double mean_imbalance = 0;  // Of the busiest node's load to the mean, over the steps.
};

// Replays traces against a policy. It models a shard for each node, with replicas on the next two
// nodes, migrations that take time, and reports with sampling noise.
class TraceCluster {
 public:
  struct Partition {
    pb::Route route;
    std::vector<size_t> cell_indexes;
    std::map<ShardId, TimePoint> migration_times;
    std::optional<TimePoint> last_move;
    TimePoint measurement_time;  // Earlier reports have no entry count for it.
  };
  using Partitions = std::map<std::pair<std::string, NameHash>, Partition>;
  using PlanFunction = std::function<std::vector<BalancerAction>(const BalancerInput&)>;

  TraceCluster(size_t node_count, const std::vector<Cell>& cells,
               const BalancerOptions& options = {});

  // Starts with the recorded layout.
  explicit TraceCluster(const Recording& recording);

  ReplayResult Replay(const Trace& trace, Duration duration);

  // Both start with no history, as a new leader of the controller does.
  void ReplacePolicy(const BalancerOptions& options);
  void ReplacePolicy(PlanFunction plan) { plan_ = std::move(plan); }

  // Replaces the policy. The shards then report again one after another, `election_interval` apart,
  // and each measures one partition per `measurement_interval`.
  void Restart(Duration election_interval, Duration measurement_interval);

  void AddCells(const std::vector<Cell>& cells);
  // Does what the leader of its shard does with a write-hot directory that is no boundary.
  void SplitHotDirectory(const std::string& path);
  void AddNode();
  void SetLeader(ShardId shard, NodeId leader) { leaders_[shard] = leader; }
  void SetMemoryLimit(NodeId node, uint64_t limit_bytes) { memory_limits_[node] = limit_bytes; }
  // The node after the shard's own serves `share` of its load.
  void SetFollowerShare(ShardId shard, double share) { follower_shares_[shard] = share; }
  void SplitManually(const std::string& path);

  const pb::BalancerHints& hints() const { return policy_->hints(); }
  const Partitions& partitions() const { return partitions_; }
  size_t CountFragments(const std::string& path) const;

  // Sums `get_value` over each shard's cells. Indexed by shard id minus 1.
  std::vector<double> SumByShard(const std::function<double(const Cell&)>& get_value) const;

  // The ratios of the maximum to the mean.
  double GetLoadImbalance() const;
  double GetSizeImbalance() const;

  static constexpr uint64_t kBytesPerEntry = 50;
  static constexpr double kCpuPerWrite = 12e-6;

 private:
  struct Migration {
    uint64_t action_id = 0;
    Partitions::key_type partition;
    ShardId destination = 0;
    TimePoint end;
  };

  Partition& FindOwner(std::string_view directory, NameHash hash);
  Partition& PutPartition(const std::string& path, HashRange range, ShardId shard);
  void ReassignCells(const std::vector<size_t>& cell_indexes);
  void Split(ShardId shard, const pb::SplitRequest& request);
  void Merge(const MergeAction& merge);
  void StartMigration(uint64_t action_id, const MigrateAction& migrate);
  void FinishMigrations();
  void ApplyAction(const BalancerAction& action);
  void FinishAction(uint64_t action_id, bool has_succeeded);
  void DescribePartition(const Partition& partition, pb::ShardLoad& report);
  void DescribeMigrations(const Partition& partition,
                          std::map<ShardId, pb::ShardLoad>& loads) const;
  void PublishState(ClusterMap& map, ReportTable& reports);

  std::vector<Cell> cells_;
  Partitions partitions_;
  std::map<std::string, EntryId> directory_ids_;
  std::map<ShardId, NodeId> leaders_;
  std::map<ShardId, TimePoint> election_times_;
  std::map<NodeId, uint64_t> memory_limits_;
  std::map<ShardId, double> follower_shares_;
  std::vector<Migration> migrations_;
  std::unique_ptr<BalancerPolicy> policy_;
  PlanFunction plan_;  // Replaces `policy_` if set.
  std::mt19937_64 random_{1};
  std::map<ShardId, pb::ShardLoad> unreported_loads_;
  uint64_t version_ = 0;
  TimePoint now_ = TimePoint(1h);
  TimePoint replay_start_;
  ReplayResult result_;
};

}  // namespace ridgeway::balancer_test
