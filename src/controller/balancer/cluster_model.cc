#include "controller/balancer/cluster_model.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/path.h"
#include "protocol/frame.h"

namespace ridgeway {
namespace {

constexpr Duration kPartitionHistoryLifetime = 30s;
// Covers the loading of snapshots after a restart of the cluster.
constexpr Duration kFirstReportTimeout = 60s;
constexpr double kDefaultBytesPerEntry = 64;
// What a busy node uses beside its entries, for logs, buffers and connections.
constexpr double kOtherMemoryBytes = 160 << 20;
constexpr uint64_t kMinEntryCountForDensity = 100'000;

using Partition = ClusterModel::Partition;

std::string_view GetPath(const Partition& partition) { return partition.path(); }

double ComputeBytesPerEntry(const ReportTable& reports) {
  uint64_t entry_count = 0;
  uint64_t memory_bytes = 0;
  for (const auto& [id, entry] : reports.nodes()) {
    for (const pb::GroupReport& group : entry->report.groups()) {
      entry_count += group.summary().entry_count();
      memory_bytes += group.summary().memory_bytes();
    }
  }
  if (entry_count < kMinEntryCountForDensity || memory_bytes == 0) return kDefaultBytesPerEntry;
  return static_cast<double>(memory_bytes) / entry_count;
}

// A piece of the balancer's own split starts with the size that the split planned for it.
bool HasKnownSize(const Partition& partition) {
  return partition.history->is_measured || partition.history->origin != PartitionOrigin::kForeign;
}

// Divides the entries of `shard` that no known size accounts for among its other partitions.
void DistributeUnmeasuredEntries(const ClusterModel::Shard& shard) {
  auto entry_count = static_cast<double>(shard.summary->entry_count());
  std::vector<PartitionHistory*> unmeasured;
  for (const Partition* partition : shard.partitions) {
    if (HasKnownSize(*partition)) {
      entry_count -= partition->usage().entry_count;
    } else {
      unmeasured.push_back(partition->history);
    }
  }
  for (PartitionHistory* history : unmeasured) {
    history->usage.entry_count = std::max(entry_count, 0.0) / unmeasured.size();
  }
}

// Updates the `entry_counts` of the partitions at or below `path`.
void ShiftEntries(const PlannedMove& move, std::string_view path,
                  std::vector<double>& entry_counts) {
  if (!move.split_path || path.size() <= move.split_path->size()) {
    entry_counts[move.source - kFirstShard] -= move.usage.entry_count;
  }
  entry_counts[move.destination - kFirstShard] += move.usage.entry_count;
}

}  // namespace

double CountEntries(std::span<const Partition> partitions) {
  double entry_count = 0;
  for (const Partition& partition : partitions) entry_count += partition.usage().entry_count;
  return entry_count;
}

ClusterModel::ClusterModel(const BalancerInput& input, const BalancerOptions& options,
                           BalancerHistory& history)
    : input_(input), options_(options) {
  AddNodes();
  AddShards();
  AddPartitions(history);
  // The first round takes the reports as they are, or every partition would look cold.
  const Duration elapsed =
      history.last_round ? input_.now - *history.last_round : options_.smoothing_time;
  const double weight = elapsed >= options_.smoothing_time
                            ? 1
                            : -std::expm1(-ToSeconds(elapsed) / ToSeconds(options_.smoothing_time));
  ObserveReports(weight);
  ObserveFollowerReads(weight, history);
  max_fragment_count_ = std::min({nodes_.size(), shards_.size(), options.max_fragment_count});
}

void ClusterModel::AddNodes() {
  const double bytes_per_entry = ComputeBytesPerEntry(input_.reports);
  for (const auto& [id, entry] : input_.reports.nodes()) {
    const pb::NodeRecord* record = input_.map.FindNode(id);
    if (record == nullptr || !record->up() || entry->report.stopping()) continue;
    const pb::NodeLoad& load = entry->report.load();
    const auto limit_bytes = static_cast<double>(load.memory_limit_bytes());
    const double usable_bytes = std::max(limit_bytes - kOtherMemoryBytes, limit_bytes / 2);
    nodes_[id] = {.id = id,
                  .utilization = load.cpu_utilization(),
                  .max_entry_count = usable_bytes / bytes_per_entry,
                  .accepts_entries = load.space_level() == 0};
  }
}

void ClusterModel::AddShards() {
  shards_.resize(input_.map.GetShardCount());
  for (ShardId id = kFirstShard; id <= shards_.size(); ++id) {
    Shard& shard = GetShard(id);
    shard.id = id;
    const pb::GroupReport* group = input_.reports.FindGroup(id);
    if (group == nullptr) continue;
    for (const NodeId voter : group->observation().voters()) {
      const auto node = nodes_.find(voter);
      if (node == nodes_.end()) continue;
      shard.replicas.push_back(&node->second);
      if (voter == group->observation().leader()) shard.leader = &node->second;
    }
    if (shard.leader == nullptr) continue;
    ++shard.leader->leader_count;
    shard.has_all_replicas =
        std::ssize(shard.replicas) == group->observation().voters_size() &&
        shard.replicas.size() >=
            std::min<size_t>(input_.map.settings().replica_count(), nodes_.size());
    shard.summary = &group->summary();
    shard.report = &pb::ShardLoad::default_instance();
    for (const pb::ShardLoad& load : input_.reports.FindNode(shard.leader->id)->report.loads()) {
      if (load.shard() == id) shard.report = &load;
    }
  }
}

void ClusterModel::AddPartitions(BalancerHistory& history) {
  for (const auto& [shard, routes] : input_.map.routes()) {
    if (shard > shards_.size()) continue;
    for (const auto& [key, route] : routes->routes) {
      partitions_.push_back({.route = &route,
                             .shard = &GetShard(shard),
                             .report = &pb::PartitionLoad::default_instance()});
    }
  }
  // During a handover both shards may have a route. The higher version is the current one.
  const auto get_key = [](const Partition& partition) {
    return std::pair(GetPath(partition), partition.route->first_hash());
  };
  std::ranges::sort(partitions_, {}, [&](const Partition& partition) {
    return std::tuple(get_key(partition), ~partition.route->version(), partition.shard->id);
  });
  const auto has_same_key = [&](const Partition& left, const Partition& right) {
    return get_key(left) == get_key(right);
  };
  partitions_.erase(std::unique(partitions_.begin(), partitions_.end(), has_same_key),
                    partitions_.end());

  absl::erase_if(history.partitions, [this](const auto& item) {
    return input_.now - item.second.last_seen > kPartitionHistoryLifetime;
  });
  for (Partition& partition : partitions_) {
    partition.history =
        &history.partitions
             .try_emplace({partition.route->directory_id(), partition.range().first},
                          PartitionHistory{.last_warm = input_.now, .first_seen = input_.now})
             .first->second;
    partition.history->last_seen = input_.now;
    partition.is_locked =
        partition.shard->leader == nullptr || input_.now < partition.history->locked_until;
    partition.shard->partitions.push_back(&partition);
  }
}

void ClusterModel::ObserveReports(double weight) {
  // A partition's offered load is the sum over the replicas that serve it.
  struct Observation {
    const pb::PartitionLoad* leader_report = nullptr;
    double cpu = 0;
  };
  absl::flat_hash_map<std::tuple<ShardId, EntryId, NameHash, uint64_t>, Observation> observations;
  observations.reserve(partitions_.size());
  for (const auto& [id, entry] : input_.reports.nodes()) {
    for (const pb::ShardLoad& shard : entry->report.loads()) {
      if (shard.shard() < kFirstShard || shard.shard() > shards_.size()) continue;
      for (const pb::PartitionLoad& load : shard.partitions()) {
        Observation& observation =
            observations[{shard.shard(), load.directory_id(), load.first_hash(), load.version()}];
        observation.cpu += load.cpu();
        if (GetShard(shard.shard()).report == &shard) observation.leader_report = &load;
      }
    }
  }

  for (Partition& partition : partitions_) {
    const pb::Route& route = *partition.route;
    const auto found = observations.find(
        std::tuple(partition.shard->id, route.directory_id(), route.first_hash(), route.version()));
    if (found == observations.end() || found->second.leader_report == nullptr) continue;
    const auto [report, cpu] = found->second;
    PartitionHistory& known = *partition.history;
    partition.report = report;
    if (report->has_entry_count()) {
      known.usage.entry_count = report->entry_count();
      known.peak_entry_count = std::max(known.peak_entry_count, known.usage.entry_count);
      known.is_measured = true;
    }
    if (input_.now >= known.load_frozen_until) {
      known.usage.cpu += weight * (cpu - known.usage.cpu);
      known.usage.follower_cpu += weight * (report->follower_cpu() - known.usage.follower_cpu);
    }
    if (cpu > options_.cold_cpu) known.last_warm = input_.now;
  }
}

// A usage charges all reads to the leader, so this moves the followers' part to their nodes.
void ClusterModel::ObserveFollowerReads(double weight, BalancerHistory& history) {
  absl::flat_hash_map<NodeId, double> observations;
  for (const auto& [id, node] : nodes_) {
    for (const pb::ShardLoad& shard : input_.reports.FindNode(id)->report.loads()) {
      if (shard.shard() < kFirstShard || shard.shard() > shards_.size()) continue;
      const Node* leader = GetShard(shard.shard()).leader;
      if (leader == nullptr || leader == &node) continue;
      for (const pb::PartitionLoad& load : shard.partitions()) {
        observations[id] += load.cpu();
        observations[leader->id] -= load.cpu();
      }
    }
  }
  for (auto& [id, node] : nodes_) {
    double& cpu = history.nodes[id].follower_read_cpu;
    cpu += weight * (observations[id] - cpu);
    node.cpu += cpu;
  }
}

void ClusterModel::EstimateUnknownSizes() {
  double reported_entry_count = 0;
  size_t reported_partition_count = 0;
  for (const Shard& shard : shards_) {
    if (shard.summary == nullptr) continue;
    DistributeUnmeasuredEntries(shard);
    reported_entry_count += shard.summary->entry_count();
    reported_partition_count += shard.partitions.size();
  }
  for (const Partition& partition : partitions_) {
    if (partition.shard->summary != nullptr || HasKnownSize(partition)) continue;
    partition.history->usage.entry_count =
        reported_entry_count / std::max<size_t>(reported_partition_count, 1);
    awaits_shard_sizes_ |= input_.now - partition.history->first_seen < kFirstReportTimeout;
  }
}

void ClusterModel::SumUsage() {
  EstimateUnknownSizes();
  for (const Partition& partition : partitions_) {
    AddUsage(*partition.shard, partition.usage());
  }
  for (const auto& [id, node] : nodes_) mean_node_cpu_ += node.cpu / nodes_.size();
  for (const Shard& shard : shards_) {
    mean_shard_entry_count_ += shard.usage.entry_count / shards_.size();
  }
  size_cap_ = std::clamp<double>(mean_shard_entry_count_ / options_.caps_per_shard,
                                 options_.min_size_cap, options_.max_size_cap);
}

void ClusterModel::AddUsage(Shard& shard, const ResourceUsage& usage) {
  shard.usage.entry_count += usage.entry_count;
  shard.usage.cpu += usage.cpu;
  shard.usage.follower_cpu += usage.follower_cpu;
  for (Node* node : shard.replicas) {
    node->entry_count += usage.entry_count;
    node->cpu += node == shard.leader ? usage.cpu : usage.follower_cpu;
  }
}

std::span<Partition> ClusterModel::FindFragments(std::string_view path) {
  return {std::ranges::lower_bound(partitions_, path, {}, GetPath),
          std::ranges::upper_bound(partitions_, path, {}, GetPath)};
}

Partition* ClusterModel::FindPartition(std::string_view path, HashRange range) {
  const std::span<Partition> fragments = FindFragments(path);
  const auto found = std::ranges::find(fragments, range, &Partition::range);
  return found == fragments.end() ? nullptr : &*found;
}

Partition* ClusterModel::FindParent(std::string_view path) {
  for (; !IsRootPath(path); path = GetParentPath(path)) {
    const RouteKey key = GetEntryRouteKey(input_.hash_seed, path);
    const std::span<Partition> fragments = FindFragments(key.directory);
    for (Partition& fragment : fragments) {
      if (fragment.range().Contains(key.hash)) return &fragment;
    }
    if (!fragments.empty()) break;
  }
  return nullptr;
}

const std::vector<double>& ClusterModel::GetEntryCountsBelow(std::string_view path) {
  const auto [cached, is_new] = entry_counts_below_.try_emplace(std::string(path));
  std::vector<double>& entry_counts = cached->second;
  if (!is_new) return entry_counts;
  entry_counts.resize(shards_.size());
  for (auto partition = std::ranges::lower_bound(partitions_, path, {}, GetPath);
       partition != partitions_.end() && partition->path().starts_with(path); ++partition) {
    if (!HasPathPrefix(partition->path(), path)) continue;
    entry_counts[partition->shard->id - kFirstShard] += partition->usage().entry_count;
  }
  for (const PlannedMove* move : applied_moves_) {
    if (HasPathPrefix(move->path, path)) ShiftEntries(*move, path, entry_counts);
  }
  return entry_counts;
}

ClusterModel::Concentration ClusterModel::ComputeConcentration(std::string_view path,
                                                               std::string_view partition_path) {
  Concentration concentration{std::vector<double>(shards_.size())};
  for (double previous_total = 0;; path = GetParentPath(path)) {
    const std::vector<double>& entry_counts = GetEntryCountsBelow(path);
    const double total = std::reduce(entry_counts.begin(), entry_counts.end());
    // A chain of directories with nearly the same contents counts once.
    if (total > 1.5 * previous_total || IsRootPath(path)) {
      const double even_share = std::max(total / shards_.size(), size_cap_ / 2);
      for (size_t index = 0; index < shards_.size(); ++index) {
        concentration.scores[index] += entry_counts[index] / even_share;
      }
      if (path.size() <= partition_path.size()) concentration.score_per_entry += 1 / even_share;
      previous_total = total;
    }
    if (IsRootPath(path)) return concentration;
  }
}

void ClusterModel::ApplyMove(const PlannedMove& move) {
  Partition* partition = FindPartition(move.path, move.range);
  if (partition != nullptr) partition->is_locked = true;
  if (move.source != move.destination) {
    Shard& source = GetShard(move.source);
    Shard& destination = GetShard(move.destination);
    // During a handover the source may have withdrawn its route before the destination reports one.
    if (partition != nullptr || move.split_path) AddUsage(source, move.usage.Scale(-1));
    AddUsage(destination, move.usage);
    ++source.outgoing_count;
    ++destination.incoming_count;
  }
  applied_moves_.push_back(&move);
  for (std::string_view path = move.path;; path = GetParentPath(path)) {
    const auto cached = entry_counts_below_.find(path);
    if (cached != entry_counts_below_.end()) ShiftEntries(move, path, cached->second);
    if (IsRootPath(path)) return;
  }
}

void ClusterModel::TransferLeadership(Shard& shard, Node& leader) {
  const double cpu = shard.usage.cpu - shard.usage.follower_cpu;
  shard.leader->cpu -= cpu;
  --shard.leader->leader_count;
  shard.leader = &leader;
  leader.cpu += cpu;
  ++leader.leader_count;
}

}  // namespace ridgeway
