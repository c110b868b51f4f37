#pragma once

#include <map>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "controller/balancer/policy.h"
#include "unit/balancer/recording.h"

namespace ridgeway::balancer_test {

inline constexpr Duration kReturnWindow = 5min;

struct ReplayResult {
  size_t split_count = 0;
  size_t move_count = 0;
  size_t merge_count = 0;
  size_t leader_change_count = 0;
  size_t return_count = 0;  // Of a partition or a leadership, within kReturnWindow.
  size_t refused_move_count = 0;
  Duration last_move_time{};
  double mean_imbalance = 0;  // Of the busiest node's load to the mean, over the steps.
};

// Replays traces against a policy. It models a shard for each node, with replicas on the next two
// nodes, migrations that take time, reports with sampling noise, and hosts of different speeds.
class TraceCluster {
 public:
  struct Partition {
    pb::Route route;
    std::vector<size_t> cell_indexes;
    std::map<ShardId, TimePoint> migration_times;
    TimePoint measurement_time;  // Earlier reports have no entry count for it.
  };
  struct Host {
    double speed = 1;
    double core_share = 1;      // Other processes take the rest of the event loop's core.
    double received_share = 1;  // The kernel drops the other requests, so no report has them.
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
  void SetLeader(ShardId shard, NodeId leader);
  void SetHasLearner(ShardId shard, bool has_learner) { has_learner_[shard] = has_learner; }
  void SetMemoryLimit(NodeId node, uint64_t limit_bytes) { memory_limits_[node] = limit_bytes; }
  // The node after the shard's own serves `share` of its load.
  void SetFollowerShare(ShardId shard, double share) { follower_shares_[shard] = share; }
  void SetHost(NodeId node, const Host& host) { hosts_[node - 1] = host; }
  // From now on, relays take the excess load of hot shards, as docs/hot-reads.md describes.
  void EnableRelays() { has_relays_ = true; }
  void SplitManually(const std::string& path);
  void SetQuota(const std::string& path) { quota_path_ = path; }

  const pb::BalancerHints& hints() const { return policy_->hints(); }
  const Partitions& partitions() const { return partitions_; }
  NodeId GetLeader(ShardId shard) const { return leaders_.at(shard); }
  size_t CountFragments(const std::string& path) const;

  // Sums `get_value` over each shard's cells. Indexed by shard id minus 1.
  std::vector<double> SumByShard(const std::function<double(const Cell&)>& get_value) const;

  // The ratios of the maximum to the mean. A node's load is relative to its host's capacity.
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

  struct ServedLoad {
    std::vector<double> node_loads;      // Relative to each host's capacity.
    std::vector<double> replica_shares;  // By shard: the part that relays do not serve.
  };

  ServedLoad ComputeServedLoad() const;
  void RelayHotShards(const std::vector<double>& shard_loads, ServedLoad& served) const;
  void DescribeNode(NodeId node, double load, pb::NodeReport& report);
  void ChangeLeader(const LeaderAction& change);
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
  std::string quota_path_;
  Partitions partitions_;
  std::map<std::string, EntryId> directory_ids_;
  std::map<ShardId, NodeId> leaders_;
  std::map<ShardId, pb::GroupRecord> groups_;
  std::map<std::pair<ShardId, NodeId>, TimePoint> leadership_end_times_;
  std::vector<Host> hosts_;
  bool has_relays_ = false;
  std::map<ShardId, TimePoint> election_times_;
  std::map<NodeId, uint64_t> memory_limits_;
  std::map<ShardId, double> follower_shares_;
  std::map<ShardId, bool> has_learner_;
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
