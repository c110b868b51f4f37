#pragma once

#include <algorithm>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "controller/balancer/history.h"
#include "controller/balancer/options.h"
#include "controller/cluster_map.h"
#include "controller/report_table.h"

namespace ridgeway {

// Of an event loop. Read plans fill no node further.
inline constexpr double kSaturatedUtilization = 0.9;

struct BalancerInput {
  const ClusterMap& map;
  const ReportTable& reports;
  uint64_t hash_seed = 0;
  TimePoint now;
  Duration wall_time{};  // See ClusterTime.
};

// The sizes and loads of the cluster as they will be once the planned moves are done. It lives for
// one round, and points into the input and the history.
class ClusterModel {
 public:
  struct Node {
    NodeId id = kNoNode;
    NodeHistory* history = nullptr;
    double process_utilization = 0;  // From the last report.
    double loop_utilization = 0;     // Measured and smoothed.
    double cpu = 0;                  // In the units of the replicas' reports.
    double unspread_cpu = 0;         // What `cpu` would be without read plans on followers.
    double utilization_per_core = 0;
    Duration overload_duration{};   // For which the prediction has exceeded utilization_limit().
    bool is_shedding_load = false;  // A shard that it leads has just moved load away.
    double entry_count = 0;
    double max_entry_count = 0;  // That fill the memory limit. 0 if there is none.
    bool accepts_entries = false;
    bool can_lead = false;

    // Exceeds 1 if the node is offered more than it can serve.
    double PredictUtilization(double added_cpu = 0) const {
      return utilization_per_core * (cpu + added_cpu);
    }

    double GetMemoryFraction(double added_entry_count = 0) const {
      return max_entry_count == 0 ? 0 : (entry_count + added_entry_count) / max_entry_count;
    }
  };

  struct Partition;

  struct Shard {
    ShardId id = 0;
    Node* leader = nullptr;       // Null if none reports. The balancer leaves such a shard alone.
    std::vector<Node*> replicas;  // Those that are up.
    std::vector<double>
        load_shares;  // For each of `replicas`, the part of the load that it serves.
    NodeId preferred_leader = kNoNode;
    NodeId desired_leader = kNoNode;  // Differs from that while there is an override.
    bool has_all_replicas = false;
    bool has_learner = false;
    const pb::ShardSummary* summary = nullptr;
    const pb::ShardLoad* report = nullptr;  // The leader's.
    ResourceUsage usage;
    std::vector<Partition*> partitions;  // Those that it has now.
    size_t incoming_count = 0;
    size_t outgoing_count = 0;

    bool HasReplicaOn(const Node& node) const { return FindReplicaIndex(node) < replicas.size(); }
    size_t FindReplicaIndex(const Node& node) const {
      return std::ranges::find(replicas, &node) - replicas.begin();
    }

    // Returns the load on `node` from a partition of this shard that has `partition_usage`.
    double GetCpuOn(const Node& node, const ResourceUsage& partition_usage) const {
      if (!HasReplicaOn(node)) return 0;
      return load_shares[FindReplicaIndex(node)] * partition_usage.cpu +
             (&node == leader ? 0 : partition_usage.follower_cpu);
    }

    // True if all replicas are up, and none is out of space.
    bool CanStoreEntries() const {
      return has_all_replicas && std::ranges::all_of(replicas, &Node::accepts_entries);
    }
  };

  struct Partition {
    const pb::Route* route = nullptr;
    Shard* shard = nullptr;
    PartitionHistory* history = nullptr;
    const pb::PartitionLoad* report = nullptr;  // The leader's; never null.
    bool is_locked = false;                     // It takes part in an action.
    bool has_lost_load = false;  // The last reports have under half of its smoothed load.

    bool IsMovable() const { return !is_locked && history->is_measured; }
    const std::string& path() const { return route->prefix(); }
    HashRange range() const { return {route->first_hash(), route->last_hash()}; }
    const ResourceUsage& usage() const { return history->usage; }
  };

  // How much each shard holds of one directory and of each of its ancestors, as the sum of the
  // multiples of an even share. A partition is best placed where the score is lowest.
  struct Concentration {
    std::vector<double> scores;  // By shard index.
    double score_per_entry = 0;

    double GetScore(const Shard& shard, double added_entry_count) const {
      return scores[shard.id - kFirstShard] + added_entry_count * score_per_entry;
    }
  };

  // Folds the reports into `history.partitions`. The caller then applies `history.moves`.
  ClusterModel(const BalancerInput& input, const BalancerOptions& options,
               BalancerHistory& history);
  ClusterModel(const ClusterModel&) = delete;
  ClusterModel& operator=(const ClusterModel&) = delete;

  // Adds the partitions' footprints to their shards and nodes, with an estimated entry count for
  // each partition that is not measured yet. Call it once, before ApplyMove.
  void SumUsage();

  std::map<NodeId, Node>& nodes() { return nodes_; }  // Those that are up.
  std::vector<Shard>& shards() { return shards_; }
  Shard& GetShard(ShardId shard) { return shards_[shard - kFirstShard]; }
  std::vector<Partition>& partitions() { return partitions_; }  // By path and first hash.

  double mean_utilization() const { return mean_utilization_; }
  // A node whose predicted utilization exceeds this is overloaded.
  double utilization_limit() const { return utilization_limit_; }
  // See pb::BalancerHints. 0 while nothing is measured.
  double min_load_split_cpu() const { return min_load_split_cpu_; }
  // True if `node` is about as busy as the mean, or has recently had to shed load.
  bool HasShareOfLoad(const Node& node) const;

  double mean_shard_entry_count() const { return mean_shard_entry_count_; }
  double size_cap() const { return size_cap_; }

  // True while the two values above are extrapolated to a shard whose first report may yet arrive.
  bool awaits_shard_sizes() const { return awaits_shard_sizes_; }

  double ComputeSizeCap(double mean_shard_entry_count) const;

  // One for each node or each shard, whichever are fewer, within
  // BalancerOptions::max_fragment_count.
  size_t max_fragment_count() const { return max_fragment_count_; }

  // In hash order. Empty if `path` is not a boundary.
  std::span<Partition> FindFragments(std::string_view path);
  Partition* FindPartition(std::string_view path, HashRange range);

  // Returns the partition that stores the entry `path`, or null.
  Partition* FindParent(std::string_view path);

  // For entries below `path` that are now in a partition of `partition_path`, a prefix of it.
  Concentration ComputeConcentration(std::string_view path, std::string_view partition_path);

  void ApplyMove(const PlannedMove& move);
  void TransferLeadership(Shard& shard, Node& leader);

 private:
  void AddNodes(BalancerHistory& history);
  void AddShards();
  void AddPartitions(BalancerHistory& history);
  void ObserveReports();
  void ObserveLoadShares(Shard& shard) const;
  void CalibrateNodes();
  void DetectOverloads();
  void EstimateUnknownSizes();
  void AddUsage(Shard& shard, const ResourceUsage& usage);
  const std::vector<double>& GetEntryCountsBelow(std::string_view path);

  const BalancerInput& input_;
  const BalancerOptions& options_;
  const Duration elapsed_;      // Since the previous round.
  const double report_weight_;  // In the moving averages.
  std::map<NodeId, Node> nodes_;
  std::vector<Shard> shards_;
  std::vector<Partition> partitions_;
  std::vector<const PlannedMove*> applied_moves_;
  std::map<std::string, std::vector<double>, std::less<>> entry_counts_below_;
  double mean_utilization_ = 0;
  double utilization_limit_ = 0;
  double min_load_split_cpu_ = 0;
  double mean_shard_entry_count_ = 0;
  double size_cap_ = 0;
  bool awaits_shard_sizes_ = false;
  size_t max_fragment_count_ = 0;
};

double CountEntries(std::span<const ClusterModel::Partition> partitions);

}  // namespace ridgeway
