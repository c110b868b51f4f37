#include "controller/balancer/cluster_model.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/path.h"
#include "protocol/frame.h"
#include "protocol/garbage_messages.h"

namespace ridgeway {
namespace {

constexpr Duration kPartitionHistoryLifetime = 30s;
// Covers the loading of snapshots after a restart of the cluster.
constexpr Duration kFirstReportTimeout = 60s;
constexpr double kDefaultBytesPerEntry = 64;
// What a busy node uses beside its entries, for logs, buffers and connections.
constexpr double kOtherMemoryBytes = 160 << 20;
// The size of an entry is measured from this many entries on, or if they take this many bytes.
constexpr uint64_t kMinEntryCountForDensity = 100'000;
constexpr uint64_t kMinBytesForDensity = 4 << 20;
constexpr uint64_t kMaxEmptyShardBytes = 64 << 10;
constexpr double kMinMemorySizeCap = 256;
// A node is overloaded above this utilization, within these multiples of the mean.
constexpr double kHighUtilization = 0.8;
constexpr double kMinOverloadRatio = 1.1;
constexpr double kMaxOverloadRatio = 1.2;
// A partition with less than this part of that limit fits on another node without a split.
constexpr double kMinSplitLoadRatio = 0.2;

using Partition = ClusterModel::Partition;

std::string_view GetPath(const Partition& partition) { return partition.path(); }

double ComputeBytesPerEntry(const ReportTable& reports) {
  uint64_t entry_count = 0;
  uint64_t memory_bytes = 0;
  uint64_t overhead_bytes = 0;
  for (const auto& [id, entry] : reports.nodes()) {
    for (const pb::GroupReport& group : entry->report.groups()) {
      entry_count += group.summary().entry_count() + group.summary().trash_entry_count();
      memory_bytes += group.summary().memory_bytes();
      overhead_bytes += kMaxEmptyShardBytes +
                        group.summary().garbage_location_count() * kTypicalGarbageLocationBytes;
    }
  }
  if (entry_count >= kMinEntryCountForDensity && memory_bytes > 0) {
    return static_cast<double>(memory_bytes) / entry_count;
  }
  if (entry_count == 0 || memory_bytes < 2 * overhead_bytes + kMinBytesForDensity) {
    return kDefaultBytesPerEntry;
  }
  return static_cast<double>(memory_bytes - overhead_bytes) / entry_count;
}

// The first rounds take the plain mean of their reports. Otherwise every partition would look cold,
// or the noise of one report would last.
double AdvanceReportWeight(Duration elapsed, Duration smoothing_time, BalancerHistory& history) {
  if (elapsed >= smoothing_time) history.consecutive_round_count = 0;
  return std::max(1.0 / ++history.consecutive_round_count,
                  -std::expm1(-ToSeconds(elapsed) / ToSeconds(smoothing_time)));
}

// Returns an empty report if `node`, which must have reported, has none for `shard`.
const pb::ShardLoad& FindShardLoad(const ReportTable& reports, NodeId node, ShardId shard) {
  for (const pb::ShardLoad& load : reports.FindNode(node)->report.loads()) {
    if (load.shard() == shard) return load;
  }
  return pb::ShardLoad::default_instance();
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
    : input_(input),
      options_(options),
      elapsed_(history.last_round ? input.now - *history.last_round : options.smoothing_time),
      report_weight_(AdvanceReportWeight(elapsed_, options.smoothing_time, history)) {
  AddNodes(history);
  AddShards();
  AddPartitions(history);
  ObserveReports();
  max_fragment_count_ = std::min({nodes_.size(), shards_.size(), options.max_fragment_count});
}

void ClusterModel::AddNodes(BalancerHistory& history) {
  const double bytes_per_entry = ComputeBytesPerEntry(input_.reports);
  for (const auto& [id, entry] : input_.reports.nodes()) {
    const pb::NodeRecord* record = input_.map.FindNode(id);
    if (record == nullptr || !record->up() || entry->report.stopping()) continue;
    const pb::NodeLoad& load = entry->report.load();
    const auto limit_bytes = static_cast<double>(load.memory_limit_bytes());
    const double usable_bytes = std::max(limit_bytes - kOtherMemoryBytes, limit_bytes / 2);
    nodes_[id] = {
        .id = id,
        .history = &history.nodes[id],
        .process_utilization = load.cpu_utilization(),
        .max_entry_count = usable_bytes / bytes_per_entry,
        .accepts_entries = load.space_level() == 0,
        .can_lead = record->lifecycle() == pb::NodeRecord::ACTIVE && !load.certificate_expired()};
  }
}

void ClusterModel::AddShards() {
  shards_.resize(input_.map.GetShardCount());
  for (ShardId id = kFirstShard; id <= shards_.size(); ++id) {
    Shard& shard = GetShard(id);
    shard.id = id;
    const pb::GroupRecord& record = *input_.map.FindGroup(id);
    shard.preferred_leader = record.preferred_leader();
    shard.desired_leader = GetDesiredLeader(record);
    const pb::GroupReport* group = input_.reports.FindGroup(id);
    if (group == nullptr) continue;
    for (const NodeId voter : group->observation().voters()) {
      const auto node = nodes_.find(voter);
      if (node == nodes_.end()) continue;
      shard.replicas.push_back(&node->second);
      if (voter == group->observation().leader()) shard.leader = &node->second;
    }
    ObserveLoadShares(shard);
    if (shard.leader == nullptr) continue;
    shard.has_all_replicas =
        std::ssize(shard.replicas) == group->observation().voters_size() &&
        shard.replicas.size() >=
            std::min<size_t>(input_.map.settings().replica_count(), nodes_.size());
    shard.has_learner = !group->observation().learners().empty();
    shard.summary = &group->summary();
    shard.report = &FindShardLoad(input_.reports, shard.leader->id, id);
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

void ClusterModel::ObserveReports() {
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
      known.has_quota = report->has_quota();
    }
    if (input_.now >= known.load_frozen_until) {
      known.usage.cpu += report_weight_ * (cpu - known.usage.cpu);
      known.usage.follower_cpu +=
          report_weight_ * (report->follower_cpu() - known.usage.follower_cpu);
    }
    partition.has_lost_load = known.usage.cpu > 2 * cpu + options_.cold_cpu;
    if (cpu > options_.cold_cpu) known.last_warm = input_.now;
  }
}

void ClusterModel::ObserveLoadShares(Shard& shard) const {
  for (const Node* node : shard.replicas) {
    // The leader serves the first requests of an idle shard.
    shard.load_shares.push_back(FindShardLoad(input_.reports, node->id, shard.id).total().cpu() +
                                (node == shard.leader ? options_.cold_cpu : 0));
  }
  const double total_cpu = std::reduce(shard.load_shares.begin(), shard.load_shares.end());
  for (double& share : shard.load_shares) share /= std::max(total_cpu, options_.cold_cpu);
}

// Takes the load from the reports, which lag behind a move as the measured utilization does.
void ClusterModel::CalibrateNodes() {
  absl::flat_hash_map<NodeId, double> follower_cpus;
  absl::flat_hash_set<NodeId> leaders;
  for (const Shard& shard : shards_) {
    leaders.insert(shard.desired_leader);
    for (const Node* node : shard.replicas) {
      if (node != shard.leader) follower_cpus[node->id] += shard.usage.follower_cpu;
    }
  }
  std::vector<CpuCalibration*> calibrations;
  for (auto& [id, node] : nodes_) {
    const pb::NodeReport& report = input_.reports.FindNode(id)->report;
    CpuSample sample{follower_cpus[id], report.load().loop_utilization(),
                     report.load().core_wait_fraction()};
    for (const pb::ShardLoad& load : report.loads()) sample.reported_cpu += load.total().cpu();
    node.history->calibration.average.AddSample(sample, report_weight_);
    node.history->calibration.is_leader = leaders.contains(id);
    calibrations.push_back(&node.history->calibration);
  }
  // A single report says nothing about the time before it.
  const double utilization_per_core =
      CalibrateCpu(calibrations, report_weight_ < 1 ? elapsed_ : 0s);
  for (auto& [id, node] : nodes_) {
    node.loop_utilization = node.history->calibration.average.utilization;
    node.utilization_per_core = utilization_per_core * node.history->calibration.slowdown;
    mean_utilization_ += node.PredictUtilization() / nodes_.size();
  }
  utilization_limit_ = std::max(options_.min_busy_utilization,
                                std::clamp(kHighUtilization, kMinOverloadRatio * mean_utilization_,
                                           kMaxOverloadRatio * mean_utilization_));
  if (utilization_per_core > 0) {
    min_load_split_cpu_ = kMinSplitLoadRatio * utilization_limit_ / utilization_per_core;
  }
}

void ClusterModel::DetectOverloads() {
  for (auto& [id, node] : nodes_) {
    NodeHistory& history = *node.history;
    const bool is_overloaded = node.PredictUtilization() > utilization_limit_;
    if (!is_overloaded || elapsed_ >= options_.smoothing_time) {
      history.overloaded_since = input_.now;
      history.is_overload_inherited = is_overloaded;
    }
    node.overload_duration = input_.now - history.overloaded_since;
    node.is_shedding_load = input_.now < history.shedding_until;
  }
}

bool ClusterModel::HasShareOfLoad(const Node& node) const {
  return node.PredictUtilization() >=
             std::max(mean_utilization_ / kMinOverloadRatio, options_.min_busy_utilization) ||
         input_.now < node.history->shedding_until + options_.return_delay;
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
  CalibrateNodes();
  DetectOverloads();
  for (const Shard& shard : shards_) {
    mean_shard_entry_count_ += shard.usage.entry_count / shards_.size();
  }
  size_cap_ = ComputeSizeCap(mean_shard_entry_count_);
}

double ClusterModel::ComputeSizeCap(double mean_shard_entry_count) const {
  const double size_cap = std::clamp<double>(mean_shard_entry_count / options_.caps_per_shard,
                                             options_.min_size_cap, options_.max_size_cap);
  double max_entry_count = 0;
  for (const auto& [id, node] : nodes_) {
    max_entry_count = std::max(max_entry_count, node.max_entry_count);
  }
  if (max_entry_count == 0) return size_cap;
  // Files with many locations can fill a node before they reach min_size_cap.
  return std::min(size_cap, std::max(max_entry_count / options_.caps_per_shard, kMinMemorySizeCap));
}

void ClusterModel::AddUsage(Shard& shard, const ResourceUsage& usage) {
  shard.usage.entry_count += usage.entry_count;
  shard.usage.cpu += usage.cpu;
  shard.usage.follower_cpu += usage.follower_cpu;
  for (Node* node : shard.replicas) {
    node->entry_count += usage.entry_count;
    node->cpu += shard.GetCpuOn(*node, usage);
    node->unspread_cpu += node == shard.leader ? usage.cpu : usage.follower_cpu;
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
  const ResourceUsage usage = shard.usage;
  AddUsage(shard, usage.Scale(-1));
  std::swap(shard.load_shares[shard.FindReplicaIndex(*shard.leader)],
            shard.load_shares[shard.FindReplicaIndex(leader)]);
  shard.leader = &leader;
  AddUsage(shard, usage);
}

}  // namespace ridgeway
