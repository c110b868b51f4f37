#include "shard/load/partition_sizer.h"

#include <algorithm>
#include <cmath>
#include <memory>

#include "base/coverage.h"
#include "protocol/garbage_messages.h"
#include "shard/load/partition_walk.h"

namespace ridgeway {
namespace {

// The pause after a walk keeps the scan thread under about a fifth of a core.
constexpr Duration kPausePerEntry = 250ns;
constexpr double kMaxDriftFraction = 0.25;
constexpr double kMinDriftEntryCount = 256;
constexpr double kMaxShardErrorFraction = 0.05;
constexpr Duration kMinRefreshInterval = 5s;
// Each pass walks the oldest of the measurements again, until the sizes add up.
constexpr size_t kRefreshPassCount = 16;
constexpr size_t kMaxPieceCount = 32;
constexpr size_t kPartitionsPerSlice = 128;

uint64_t ComputeShape(const Partition& partition) {
  uint64_t shape = partition.version;
  for (const auto& [path, boundary] : partition.boundaries) {
    shape = shape * 0x9e3779b97f4a7c15 + boundary.directory_id;
  }
  return shape;
}

}  // namespace

PartitionSizer::PartitionSizer(const ShardContext& context)
    : context_(context),
      timer_(context.loop),
      planning_job_(context.loop.GetScheduler(), WorkClass::kBackground, context.state.shard(),
                    [this] { return pass_ && PlanNextPage(); }) {}

void PartitionSizer::Update(uint64_t max_entry_count) {
  max_entry_count_ = max_entry_count;
  if (max_entry_count == 0) {
    measurements_.clear();
    pass_.reset();
  }
  planned_walks_ = {};
  StartNextWalk();
}

void PartitionSizer::AddGrowth(const Partition& partition, double entry_count) {
  const PartitionKey key = GetPartitionKey(partition);
  if (key == walked_partition_) growth_during_walk_ += entry_count;
  const auto found = measurements_.find(key);
  if (found != measurements_.end()) found->second.growth += entry_count;
}

uint64_t PartitionSizer::EstimateBytes(const Partition& partition) const {
  const Measurement* measurement = FindMeasurement(partition);
  const EntryStore& store = context_.state.name_space.store();
  if (measurement == nullptr || store.GetEntryCount() == 0) return 0;
  const double fraction = std::min(measurement->EstimateEntryCount() / store.GetEntryCount(), 1.0);
  const uint64_t tree_bytes = store.tree().GetMemoryBytes();
  const uint64_t queue_bytes =
      (store.garbage_queue().header().location_count() + store.candidate_queue().location_count()) *
      kTypicalGarbageLocationBytes;
  return std::llround(fraction * (tree_bytes - std::min(tree_bytes, queue_bytes)));
}

void PartitionSizer::DescribePartition(const Partition& partition, pb::PartitionLoad& load) const {
  const Measurement* measurement = FindMeasurement(partition);
  if (measurement == nullptr) return;
  load.set_entry_count(std::llround(measurement->EstimateEntryCount()));
  load.mutable_size_split()->Assign(measurement->split.begin(), measurement->split.end());
}

const PartitionSizer::Measurement* PartitionSizer::FindMeasurement(
    const Partition& partition) const {
  const auto found = measurements_.find(GetPartitionKey(partition));
  if (found == measurements_.end() || found->second.shape != ComputeShape(partition))
    return nullptr;
  return &found->second;
}

// Returns 0 if the estimate is good enough.
double PartitionSizer::GetWalkUrgency(const Partition& partition) const {
  if (partition.outgoing.transaction != 0) return 0;
  const Measurement* measurement = FindMeasurement(partition);
  if (measurement == nullptr) return 2;
  const Duration age = context_.loop.Now() - measurement->time;
  const double fullness = measurement->EstimateEntryCount() / max_entry_count_;
  if (fullness > 1 && measurement->split.empty() &&
      (measurement->growth > kMinDriftEntryCount || age > kMinRefreshInterval ||
       measurement->limit > 2 * max_entry_count_)) {
    return 1 + fullness;
  }
  // Sampled growth counts failed writes too, so it is an error bound and not only an estimate.
  const double max_drift = age > kMinRefreshInterval ? 0 : kMinDriftEntryCount;
  return std::abs(measurement->growth) > max_drift + kMaxDriftFraction * measurement->entry_count;
}

bool PartitionSizer::PlanNextPage() {
  const PartitionTable& partitions = context_.state.name_space.partitions();
  PlanningPass& pass = *pass_;
  const std::vector<const Partition*> page =
      partitions.ListAfter(pass.last_key, kPartitionsPerSlice);
  for (const Partition* partition : page) {
    const PartitionKey key = GetPartitionKey(*partition);
    // The partitions between two consecutive keys no longer exist.
    measurements_.erase(measurements_.upper_bound(pass.last_key), measurements_.lower_bound(key));
    pass.last_key = key;
    if (const double urgency = GetWalkUrgency(*partition); urgency > 0) {
      pass.walks.emplace(urgency, key);
    }
    const Measurement* measurement = FindMeasurement(*partition);
    if (measurement == nullptr) continue;
    pass.estimated_entry_count += measurement->EstimateEntryCount();
    if (context_.loop.Now() - measurement->time > kMinRefreshInterval) {
      pass.refreshable.emplace_back(measurement->time, key);
    }
  }
  if (page.size() == kPartitionsPerSlice) {
    RIDGEWAY_COVER("sizer.planning_continued");
    return true;
  }
  measurements_.erase(measurements_.upper_bound(pass.last_key), measurements_.end());
  if (pass.walks.empty()) PlanRefresh(pass);
  planned_walks_ = std::move(pass.walks);
  pass_.reset();
  StartPlannedWalk();
  return false;
}

void PartitionSizer::PlanRefresh(PlanningPass& pass) const {
  const ShardState& state = context_.state;
  const double estimated_count = pass.estimated_entry_count + context_.count_trash_entries();
  // Samples miss remove_tree and incoming renames, but the shard's exact count reveals them.
  const auto exact_count = static_cast<double>(state.name_space.store().GetEntryCount());
  const bool is_comparable =
      !state.name_space.store().HasGarbage() && state.intents.import() == nullptr;
  const bool is_wrong =
      std::abs(estimated_count - exact_count) > kMaxShardErrorFraction * exact_count + 0.5;
  if (!is_comparable || !is_wrong) return;
  const size_t walk_count = (pass.refreshable.size() + kRefreshPassCount - 1) / kRefreshPassCount;
  std::ranges::nth_element(pass.refreshable, pass.refreshable.begin() + walk_count);
  pass.refreshable.resize(walk_count);
  for (const auto& [time, key] : pass.refreshable) pass.walks.emplace(1, key);
}

const Partition* PartitionSizer::TakePartitionToWalk() {
  while (!planned_walks_.empty()) {
    const Partition* partition =
        context_.state.name_space.partitions().FindRouted(planned_walks_.top().second);
    planned_walks_.pop();
    if (partition != nullptr && partition->outgoing.transaction == 0) return partition;
  }
  return nullptr;
}

void PartitionSizer::StartNextWalk() {
  if (max_entry_count_ == 0 || walked_partition_ || pass_ || timer_.IsRunning()) return;
  if (StartPlannedWalk()) return;
  pass_ = PlanningPass();
  if (PlanNextPage()) planning_job_.Wake();
}

bool PartitionSizer::StartPlannedWalk() {
  const Partition* partition = TakePartitionToWalk();
  if (partition == nullptr) return false;
  walked_partition_ = GetPartitionKey(*partition);
  growth_during_walk_ = 0;
  const Namespace& name_space = context_.state.name_space;
  auto result = std::make_shared<Measurement>(Measurement{
      .shape = ComputeShape(*partition), .limit = max_entry_count_, .time = context_.loop.Now()});
  context_.loop.RunInBackground(
      BackgroundExecutor::kScan,
      [result, tree = name_space.tree(), directory = partition->directory_key,
       problem =
           SplitProblem{name_space.hash_seed(), partition->prefix, partition->range}]() mutable {
        const PartitionWalk walk = WalkPartition(tree, {directory, problem.range}, problem.prefix);
        result->entry_count = walk.entry_count;
        if (walk.entry_count <= result->limit) return;
        // Pieces of half the limit leave room for growth.
        problem.piece_count = std::min(2 * walk.entry_count / result->limit, kMaxPieceCount);
        result->split = PlanSplit(problem, walk.samples);
      },
      guard_.Wrap([this, result, key = *walked_partition_] { FinishWalk(key, *result); }));
  return true;
}

void PartitionSizer::FinishWalk(PartitionKey key, Measurement measurement) {
  walked_partition_.reset();
  measurement.growth = growth_during_walk_;
  timer_.Start(kPausePerEntry * measurement.entry_count, [this] { StartNextWalk(); });
  const bool has_split = !measurement.split.empty();
  measurements_[key] = std::move(measurement);
  if (has_split) context_.node.request_report();
}

}  // namespace ridgeway
