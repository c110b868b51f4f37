#include "unit/balancer/trace_cluster.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/check.h"
#include "base/path.h"
#include "protocol/frame.h"
#include "shard/load/fragment_planner.h"
#include "shard/load/split_planner.h"

namespace ridgeway::balancer_test {
namespace {

constexpr uint64_t kHashSeed = 7;
constexpr Duration kCopyTimePerEntry = 2us;
constexpr double kFollowerCpuPerWrite = 3e-6;
constexpr double kIdleLoad = 0.004;            // Of heartbeats and confirmations.
constexpr double kCpuPerSample = 32 * 9.5e-6;  // The most that the replicas' sampler has.

pb::ShardLoad ScaleLoad(pb::ShardLoad load, double factor) {
  for (pb::PartitionLoad& partition : *load.mutable_partitions()) {
    partition.set_cpu(factor * partition.cpu());
  }
  load.mutable_total()->set_cpu(factor * load.total().cpu());
  return load;
}

double ComputeImbalance(const std::vector<double>& values) {
  const double sum = std::reduce(values.begin(), values.end());
  return sum == 0 ? 1 : std::ranges::max(values) * values.size() / sum;
}

}  // namespace

TraceCluster::TraceCluster(size_t node_count, const std::vector<Cell>& cells,
                           const BalancerOptions& options) {
  while (leaders_.size() < node_count) AddNode();
  PutPartition("/", {}, kFirstShard);
  AddCells(cells);
  ReplacePolicy(options);
}

TraceCluster::TraceCluster(const Recording& recording) : TraceCluster(recording.shard_count, {}) {
  for (const RecordedPartition& partition : recording.partitions) {
    PutPartition(partition.path, partition.range, partition.shard);
  }
  AddCells(MakeRecordedCells(recording));
}

void TraceCluster::ReplacePolicy(const BalancerOptions& options) {
  policy_ = std::make_unique<BalancerPolicy>(options);
}

void TraceCluster::Restart(Duration election_interval, Duration measurement_interval) {
  ReplacePolicy(BalancerOptions());
  for (const auto& [shard, leader] : leaders_) {
    election_times_[shard] = now_ + (shard - kFirstShard) * election_interval;
  }
  std::map<ShardId, TimePoint> measurement_times = election_times_;
  for (auto& [key, partition] : partitions_) {
    partition.measurement_time = measurement_times[partition.route.shard()] += measurement_interval;
  }
}

void TraceCluster::SplitHotDirectory(const std::string& path) {
  const ShardId source = FindOwner(path, 0).route.shard();
  const FragmentPlan plan =
      PlanFragments({{HashRange()}, {source}, std::nullopt, random_()}, hints().hot_directories());
  pb::SplitRequest request;
  request.set_path(path);
  for (const Fragment& fragment : plan.fragments) request.add_cut_hashes(fragment.range.first);
  Split(source, request);
  for (const Fragment& fragment : plan.fragments) {
    PutPartition(path, fragment.range, fragment.shard).migration_times[source] = now_;
  }
  pb::HotDirectorySplit& split = *unreported_loads_[source].add_hot_splits();
  split.set_path(path);
  split.set_directory_id(directory_ids_.at(path));
  split.set_transaction_number(version_);
}

void TraceCluster::AddCells(const std::vector<Cell>& cells) {
  for (const Cell& cell : cells) {
    cells_.push_back(cell);
    ReassignCells({cells_.size() - 1});
  }
}

void TraceCluster::AddNode() {
  const NodeId id = leaders_.size() + 1;
  leaders_[id] = id;
  groups_[id].set_id(id);
  groups_[id].set_preferred_leader(id);
  hosts_.emplace_back();
}

void TraceCluster::SplitManually(const std::string& path) {
  pb::SplitRequest request;
  request.set_path(path);
  Split(FindOwner(path, 0).route.shard(), request);
  policy_->ObserveManualChange(directory_ids_.at(path), now_);
}

ReplayResult TraceCluster::Replay(const Trace& trace, Duration duration) {
  const Duration step = GetReportInterval(leaders_.size());
  result_ = {};
  for (replay_start_ = now_; now_ < replay_start_ + duration; now_ += step) {
    trace(now_ - replay_start_, cells_);
    FinishMigrations();
    ClusterMap map;
    ReportTable reports;
    PublishState(map, reports);
    const BalancerInput input{map, reports, kHashSeed, now_, now_.time_since_epoch()};
    for (const BalancerAction& action : plan_ ? plan_(input) : policy_->PlanActions(input)) {
      ApplyAction(action);
    }
    result_.mean_imbalance += GetLoadImbalance() * ToSeconds(step) / ToSeconds(duration);
  }
  return result_;
}

size_t TraceCluster::CountFragments(const std::string& path) const {
  return std::distance(partitions_.lower_bound({path, 0}),
                       partitions_.upper_bound({path, kMaxNameHash}));
}

std::vector<double> TraceCluster::SumByShard(
    const std::function<double(const Cell&)>& get_value) const {
  std::vector<double> sums(leaders_.size());
  for (const auto& [key, partition] : partitions_) {
    for (const size_t index : partition.cell_indexes) {
      sums[partition.route.shard() - 1] += get_value(cells_[index]);
    }
  }
  return sums;
}

TraceCluster::ServedLoad TraceCluster::ComputeServedLoad() const {
  const std::vector<double> shard_loads = SumByShard(&Cell::cpu);
  ServedLoad served{std::vector<double>(leaders_.size()), std::vector<double>(leaders_.size(), 1)};
  std::vector<double>& node_loads = served.node_loads;
  for (const auto& [shard, leader] : leaders_) node_loads[leader - 1] += shard_loads[shard - 1];
  for (const auto& [shard, share] : follower_shares_) {
    node_loads[leaders_.at(shard) - 1] -= share * shard_loads[shard - 1];
    node_loads[shard % leaders_.size()] += share * shard_loads[shard - 1];
  }
  if (has_relays_) RelayHotShards(shard_loads, served);
  const std::vector<double> write_rates = SumByShard(&Cell::write_frames_per_second);
  for (size_t index = 0; index < hosts_.size(); ++index) {
    for (const size_t offset : {1, 2}) {
      node_loads[(index + offset) % hosts_.size()] += write_rates[index] * kFollowerCpuPerWrite;
    }
  }
  for (size_t index = 0; index < hosts_.size(); ++index) {
    node_loads[index] /= hosts_[index].speed * hosts_[index].core_share;
  }
  return served;
}

void TraceCluster::RelayHotShards(const std::vector<double>& shard_loads,
                                  ServedLoad& served) const {
  constexpr size_t kMaxPlanCount = 96;
  constexpr double kMaxRelayCount = 125;
  constexpr double kQuietNormalLoad = 0.075;  // Takes 40% of an event loop.
  const std::vector<double> offered_loads = served.node_loads;
  std::vector<size_t> indexes(leaders_.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, std::greater(),
                           [&](size_t index) { return shard_loads[index]; });
  const double normal_load = std::max(shard_loads[indexes[indexes.size() / 2]], kQuietNormalLoad);
  std::vector<size_t> relays;
  for (size_t index = 0; index < offered_loads.size(); ++index) {
    if (offered_loads[index] <= normal_load) relays.push_back(index);
  }
  indexes.resize(std::min(indexes.size(), kMaxPlanCount));
  size_t next_relay = 0;
  for (const size_t index : indexes) {
    double& leader_load = served.node_loads[leaders_.at(index + kFirstShard) - 1];
    if (leader_load <= 1.4 * normal_load || shard_loads[index] <= normal_load) continue;
    const double excess = std::min(leader_load - 1.3 * normal_load, shard_loads[index]);
    leader_load -= excess;
    served.replica_shares[index] = 1 - excess / shard_loads[index];
    const auto count = std::lround(std::clamp(excess / (0.2 * normal_load), 1.0, kMaxRelayCount));
    for (int64_t relay = 0; relay < count; ++relay) {
      served.node_loads[relays[next_relay++ % relays.size()]] += excess / count;
    }
  }
}

double TraceCluster::GetLoadImbalance() const {
  return ComputeImbalance(ComputeServedLoad().node_loads);
}

double TraceCluster::GetSizeImbalance() const {
  return ComputeImbalance(SumByShard(&Cell::entry_count));
}

TraceCluster::Partition& TraceCluster::FindOwner(std::string_view directory, NameHash hash) {
  for (RouteKey key{directory, hash};; key = GetEntryRouteKey(kHashSeed, key.directory)) {
    const auto next = partitions_.upper_bound({std::string(key.directory), key.hash});
    if (std::prev(next)->first.first == key.directory) return std::prev(next)->second;
  }
}

TraceCluster::Partition& TraceCluster::PutPartition(const std::string& path, HashRange range,
                                                    ShardId shard) {
  Partition& partition = partitions_[{path, range.first}];
  partition.route.set_prefix(path);
  partition.route.set_directory_id(
      directory_ids_.try_emplace(path, directory_ids_.size() + 1).first->second);
  partition.route.set_first_hash(range.first);
  partition.route.set_last_hash(range.last);
  partition.route.set_shard(shard);
  partition.route.set_version(++version_);
  return partition;
}

void TraceCluster::ReassignCells(const std::vector<size_t>& cell_indexes) {
  for (const size_t index : cell_indexes) {
    FindOwner(cells_[index].directory, cells_[index].hash).cell_indexes.push_back(index);
  }
}

void TraceCluster::Split(ShardId shard, const pb::SplitRequest& request) {
  if (CountFragments(request.path()) == 0) {
    Partition& parent = FindOwner(request.path(), 0);
    PutPartition(request.path(), {}, parent.route.shard());
    ReassignCells(std::exchange(parent.cell_indexes, {}));
  }
  for (const NameHash cut : request.cut_hashes()) {
    Partition& low = FindOwner(request.path(), cut);
    const HashRange range = GetRange(low.route);
    if (range.first == cut || low.route.shard() != shard) continue;
    PutPartition(request.path(), {range.first, cut - 1}, shard);
    PutPartition(request.path(), {cut, range.last}, shard).migration_times = low.migration_times;
    ReassignCells(std::exchange(low.cell_indexes, {}));
  }
}

void TraceCluster::Merge(const MergeAction& merge) {
  std::vector<size_t> cell_indexes;
  for (auto fragment = partitions_.find({merge.path, merge.range.first});
       fragment != partitions_.upper_bound({merge.path, merge.range.last});
       fragment = partitions_.erase(fragment)) {
    std::ranges::copy(fragment->second.cell_indexes, std::back_inserter(cell_indexes));
  }
  if (merge.into_parent) {
    RIDGEWAY_CHECK(FindOwner(merge.path, 0).route.shard() == merge.destination);
  } else {
    PutPartition(merge.path, merge.range, merge.destination);
  }
  ReassignCells(cell_indexes);
}

void TraceCluster::StartMigration(uint64_t action_id, const MigrateAction& migrate) {
  const auto found = std::ranges::find_if(partitions_, [&](const auto& item) {
    const pb::Route& route = item.second.route;
    return route.directory_id() == migrate.request.directory_id() &&
           route.shard() == migrate.source &&
           GetRange(route) == HashRange{migrate.request.first_hash(), migrate.request.last_hash()};
  });
  const ShardId destination = migrate.request.destination();
  if (found == partitions_.end() ||
      std::ranges::count(migrations_, destination, &Migration::destination) > 0) {
    ++result_.refused_move_count;
    return FinishAction(action_id, false);
  }
  double entry_count = 0;
  for (const size_t index : found->second.cell_indexes) entry_count += cells_[index].entry_count;
  migrations_.push_back(
      {action_id, found->first, destination, now_ + std::llround(entry_count) * kCopyTimePerEntry});
}

void TraceCluster::FinishMigrations() {
  std::erase_if(migrations_, [this](const Migration& migration) {
    if (migration.end > now_) return false;
    Partition& partition = partitions_.at(migration.partition);
    const auto record = partition.migration_times.find(migration.destination);
    result_.return_count +=
        record != partition.migration_times.end() && now_ - record->second < kReturnWindow;
    ++result_.move_count;
    result_.last_move_time = now_ - replay_start_;
    partition.migration_times[partition.route.shard()] = now_;
    partition.route.set_shard(migration.destination);
    partition.route.set_version(++version_);
    FinishAction(migration.action_id, true);
    return true;
  });
}

void TraceCluster::SetLeader(ShardId shard, NodeId leader) {
  leaders_[shard] = leader;
  groups_[shard].set_leader_override(leader);
}

void TraceCluster::ChangeLeader(const LeaderAction& change) {
  pb::GroupRecord& group = groups_[change.shard];
  change.ApplyTo(group, now_.time_since_epoch());
  leadership_end_times_[{change.shard, leaders_[change.shard]}] = now_;
  leaders_[change.shard] = GetDesiredLeader(group);
  const auto record = leadership_end_times_.find({change.shard, leaders_[change.shard]});
  result_.return_count +=
      record != leadership_end_times_.end() && now_ - record->second < kReturnWindow;
  ++result_.leader_change_count;
}

void TraceCluster::ApplyAction(const BalancerAction& action) {
  RIDGEWAY_CHECK(!action.reason.empty());
  if (const auto* migrate = std::get_if<MigrateAction>(&action.change)) {
    return StartMigration(action.id, *migrate);
  }
  if (const auto* split = std::get_if<SplitAction>(&action.change)) {
    ++result_.split_count;
    for (const pb::SplitRequest& request : split->requests) Split(split->shard, request);
  } else if (const auto* merge = std::get_if<MergeAction>(&action.change)) {
    ++result_.merge_count;
    Merge(*merge);
  } else if (const auto* change = std::get_if<LeaderAction>(&action.change)) {
    ChangeLeader(*change);
  }
  FinishAction(action.id, true);
}

void TraceCluster::FinishAction(uint64_t action_id, bool has_succeeded) {
  if (!plan_)
    policy_->FinishAction(action_id, has_succeeded ? ErrorCode::kOk : ErrorCode::kUnavailable,
                          now_);
}

void TraceCluster::DescribePartition(const Partition& partition, pb::ShardLoad& report) {
  ResourceUsage usage;
  for (const size_t index : partition.cell_indexes) {
    const Cell& cell = cells_[index];
    usage.entry_count += cell.entry_count;
    usage.cpu += cell.cpu;
    usage.follower_cpu += cell.write_frames_per_second * kFollowerCpuPerWrite;
  }
  const pb::Route& route = partition.route;
  pb::PartitionLoad& load = *report.add_partitions();
  load.set_directory_id(route.directory_id());
  load.set_first_hash(route.first_hash());
  load.set_version(route.version());
  load.set_has_quota(route.first_hash() == 0 && route.prefix() == quota_path_);
  if (now_ >= partition.measurement_time) load.set_entry_count(std::llround(usage.entry_count));
  const double noise = std::normal_distribution()(random_) * std::sqrt(usage.cpu * kCpuPerSample);
  load.set_follower_cpu(usage.follower_cpu);
  load.set_cpu(std::max(usage.cpu + noise, 0.0));
  report.mutable_total()->set_cpu(report.total().cpu() + load.cpu());

  const auto plan_split = [&](double Cell::*weight, size_t piece_count, auto& output) {
    std::vector<WeightedKey> samples;
    samples.reserve(partition.cell_indexes.size());
    for (const size_t index : partition.cell_indexes) {
      samples.push_back({cells_[index].directory, cells_[index].hash, cells_[index].*weight});
    }
    const auto pieces =
        PlanSplit({kHashSeed, route.prefix(), GetRange(route), piece_count}, samples);
    output.Assign(pieces.begin(), pieces.end());
  };
  const uint64_t cap = policy_->hints().max_partition_entry_count();
  if (load.entry_count() > cap) {
    plan_split(&Cell::entry_count, std::min<size_t>(2 * load.entry_count() / cap, 32),
               *load.mutable_size_split());
  }
  const double min_split_cpu = policy_->hints().min_load_split_cpu();
  if (min_split_cpu > 0 && usage.cpu >= min_split_cpu) {
    plan_split(&Cell::cpu, 4, *load.mutable_load_split());
  }
}

void TraceCluster::DescribeMigrations(const Partition& partition,
                                      std::map<ShardId, pb::ShardLoad>& loads) const {
  for (const auto& [shard, time] : partition.migration_times) {
    if (now_ - time >= kReturnWindow) continue;
    pb::DepartedPartition& record = *loads[shard].add_departures();
    record.set_directory_id(partition.route.directory_id());
    record.set_first_hash(partition.route.first_hash());
    record.set_last_hash(partition.route.last_hash());
    record.set_age_ms((now_ - time) / 1ms);
  }
}

// The curve is a fit to 150 servers under `peak`; see journal/design/planner.md.
void TraceCluster::DescribeNode(NodeId node, double load, pb::NodeReport& report) {
  load += kIdleLoad / hosts_[node - 1].core_share;
  const double noise = std::normal_distribution(1.0, 0.05)(random_);
  const double utilization = std::min(noise * 0.65 * std::pow(load / 0.22, 0.45), 1.0);
  report.set_node(node);
  report.mutable_load()->set_memory_limit_bytes(memory_limits_[node]);
  report.mutable_load()->set_loop_utilization(utilization);
  report.mutable_load()->set_core_wait_fraction(utilization * (1 - hosts_[node - 1].core_share));
}

void TraceCluster::PublishState(ClusterMap& map, ReportTable& reports) {
  std::map<ShardId, pb::MapChange> routes;
  std::map<ShardId, pb::ShardLoad> loads = std::exchange(unreported_loads_, {});
  for (const auto& [key, partition] : partitions_) {
    *routes[partition.route.shard()].mutable_routes()->add_added() = partition.route;
    DescribePartition(partition, loads[partition.route.shard()]);
    DescribeMigrations(partition, loads);
  }
  const std::vector<double> entry_counts = SumByShard(&Cell::entry_count);
  const ServedLoad served = ComputeServedLoad();
  std::map<NodeId, pb::NodeReport> node_reports;
  for (const auto& [shard, leader] : leaders_) {
    routes[shard].mutable_routes()->set_shard(shard);
    map.ApplyChange(routes[shard]);
    pb::MapChange change;
    change.mutable_node()->set_id(shard);
    change.mutable_node()->set_up(true);
    change.mutable_node()->set_lifecycle(pb::NodeRecord::ACTIVE);
    map.ApplyChange(change);
    groups_[shard].clear_target_voters();
    for (size_t offset = 0; offset < 3; ++offset) {
      groups_[shard].add_target_voters((shard - 1 + offset) % leaders_.size() + 1);
    }
    *change.mutable_group() = groups_[shard];
    map.ApplyChange(change);

    DescribeNode(shard, served.node_loads[shard - 1], node_reports[shard]);
    if (now_ < election_times_[shard]) continue;
    pb::GroupReport& group = *node_reports[leader].add_groups();
    group.set_group(shard);
    group.mutable_observation()->set_leader(leader);
    *group.mutable_observation()->mutable_voters() = groups_[shard].target_voters();
    if (has_learner_[shard]) group.mutable_observation()->add_learners(hosts_.size());
    pb::ShardSummary& summary = *group.mutable_summary();
    summary.set_can_import(std::ranges::count(migrations_, shard, &Migration::destination) == 0);
    summary.set_entry_count(std::llround(entry_counts[shard - kFirstShard]));
    summary.set_partition_count(routes[shard].routes().added_size());
    summary.set_memory_bytes(summary.entry_count() * kBytesPerEntry);
    loads[shard].set_shard(shard);
    loads[shard] = ScaleLoad(std::move(loads[shard]), served.replica_shares[shard - kFirstShard] *
                                                          hosts_[leader - 1].received_share);
    if (const auto share = follower_shares_.find(shard); share != follower_shares_.end()) {
      *node_reports[shard % leaders_.size() + 1].add_loads() =
          ScaleLoad(loads[shard], share->second);
      loads[shard] = ScaleLoad(loads[shard], 1 - share->second);
    }
    *node_reports[leader].add_loads() = std::move(loads[shard]);
  }
  for (auto& [node, report] : node_reports) reports.Put(std::move(report), now_);
}

}  // namespace ridgeway::balancer_test
