#include <fmt/format.h>

#include <algorithm>

#include "base/path.h"
#include "controller/balancer/cost_function.h"
#include "controller/balancer/planning_round.h"
#include "controller/events.h"

// Removes the partitions that no longer pay for their routes.
namespace ridgeway {
namespace {

using Partition = ClusterModel::Partition;
using Shard = ClusterModel::Shard;

constexpr size_t kMinRunningMergeCount = 2;
// The destination copies them one after another.
constexpr size_t kMaxJoinedCount = 32;
constexpr Duration kMinColdDuration = 30s;
// The reason for a boundary that the balancer did not make is unknown, and may recur.
constexpr int kForeignHorizonDivisor = 6;
// Parts of the size cap. A split leaves pieces of about half, so neither undoes the other.
constexpr double kSmallSize = 0.125;
constexpr double kMaxMergedSize = 0.75;
// Up to this part, a directory merges into a parent of any size, which may then split. Otherwise a
// large parent would keep a partition for each child that was ever write-hot.
constexpr double kNegligibleSize = 1.0 / 64;

// A partition is expected to stay cold as long again as it has been.
bool IsCold(PlanningRound& round, const Partition& partition, bool is_empty) {
  const Duration duration = round.now() - partition.history->last_warm;
  if (duration < kMinColdDuration) return false;
  if (partition.history->origin == PartitionOrigin::kForeign) {
    return EvaluateMerge(partition, duration / kForeignHorizonDivisor) > 0;
  }
  return is_empty || EvaluateMerge(partition, duration) > 0;
}

// A split by size may leave a small remainder. Merging it would move data in an idle cluster.
bool IsNeededForSize(std::span<const Partition> fragments) {
  double peak_entry_count = 0;
  for (const Partition& fragment : fragments) {
    if (fragment.history->origin != PartitionOrigin::kSizeSplit) return false;
    peak_entry_count += fragment.history->peak_entry_count;
  }
  return CountEntries(fragments) >= peak_entry_count / 2;
}

// Merges must keep up with a series of hot directories, and an empty one has no data to move.
bool MayReturn(const Partition& fragment, double merged_entry_count) {
  return merged_entry_count == 0 || HasExcessRoutes(*fragment.shard);
}

bool CanGather(PlanningRound& round, std::span<const Partition> fragments,
               const Shard& destination) {
  const double entry_count = CountEntries(fragments);
  // Shards that are full of partitions, or of entries too, have no other way to get rid of some.
  const bool has_space = HasExcessRoutes(destination) ? destination.CanStoreEntries()
                                                      : round.CanAccept(destination, {entry_count});
  if (!has_space || IsNeededForSize(fragments)) return false;
  for (size_t index = 0; index < fragments.size(); ++index) {
    const Partition& fragment = fragments[index];
    if ((index > 0 && fragments[index - 1].range().last + 1 != fragment.range().first) ||
        !IsCold(round, fragment, entry_count == 0) || !fragment.IsMovable() ||
        (!MayReturn(fragment, entry_count) &&
         round.HasRecentlyLeft(fragment, fragment.range(), destination))) {
      return false;
    }
  }
  return true;
}

void StartMerge(PlanningRound& round, std::span<Partition> fragments, const Shard& destination,
                Partition* parent) {
  const MergeAction merge{fragments[0].path(),
                          {fragments[0].range().first, fragments.back().range().last},
                          destination.id,
                          parent != nullptr};
  TimePoint last_warm = TimePoint::min();
  for (Partition& fragment : fragments) {
    last_warm = std::max(last_warm, fragment.history->last_warm);
    fragment.is_locked = true;
  }
  BalancerAction action{
      .change = merge,
      .description = fmt::format("{} {}on shard {}", FormatPartition(merge.path, merge.range),
                                 merge.into_parent ? "into its parent " : "", destination.id),
      .reason = fmt::format("it had {:.0f} entries in {} partitions, and was cold for {:.0f} s",
                            CountEntries(fragments), fragments.size(),
                            ToSeconds(round.now() - last_warm))};
  if (parent != nullptr && fragments.size() == 1 &&
      !MayReturn(fragments[0], CountEntries(fragments))) {
    const EntryId directory_id = fragments[0].route->directory_id();
    action.departures = ListDepartures(round, fragments[0]);
    action.merged_directory =
        MakeMergedDirectory(round.input().hash_seed, merge.path, directory_id, *parent->route);
    if (fragments[0].shard != &destination) {
      RecordDeparture(round.history(), directory_id,
                      {merge.range, fragments[0].shard->id, round.now()});
    }
    RecordMerge(round.history(), *action.merged_directory);
  }
  const uint64_t action_id = round.AddAction(std::move(action));
  std::vector<std::string>& locked_paths = round.history().running_merges[action_id];
  locked_paths.push_back(merge.path);
  if (parent == nullptr) return;
  parent->is_locked = true;
  locked_paths.push_back(parent->path());
}

bool MergeIntoParent(PlanningRound& round, std::span<Partition> fragments) {
  const double size_cap = round.model().size_cap();
  const double entry_count = CountEntries(fragments);
  if (fragments[0].history->has_quota || entry_count > kSmallSize * size_cap ||
      fragments[0].range().first != 0 || fragments.back().range().last != kMaxNameHash ||
      !IsCold(round, fragments[0], entry_count == 0)) {
    return false;
  }
  Partition* parent = round.model().FindParent(fragments[0].path());
  if (parent == nullptr || parent->is_locked || !parent->history->is_measured ||
      (entry_count > kNegligibleSize * size_cap &&
       parent->usage().entry_count + entry_count > kMaxMergedSize * size_cap) ||
      !CanGather(round, fragments, *parent->shard)) {
    return false;
  }
  StartMerge(round, fragments, *parent->shard, parent);
  return true;
}

// Joins the first run of cold fragments that are small together, on the largest one's shard.
void JoinNeighbors(PlanningRound& round, std::span<Partition> fragments) {
  for (size_t max_count = kMaxJoinedCount; fragments.size() > 1; fragments = fragments.subspan(1)) {
    size_t count = 0;
    for (double entry_count = 0; count < std::min(fragments.size(), max_count); ++count) {
      entry_count += fragments[count].usage().entry_count;
      if (entry_count > kSmallSize * round.model().size_cap() ||
          !IsCold(round, fragments[count], entry_count == 0) || !fragments[count].IsMovable()) {
        break;
      }
    }
    // After a run that cannot be gathered, only pairs are tried, which keeps the time linear.
    if (count > 2) max_count = 2;
    for (const size_t joined_count : {count, std::min<size_t>(count, 2)}) {
      if (joined_count < 2) break;
      const std::span<Partition> run = fragments.first(joined_count);
      const Shard& destination = *std::ranges::max_element(run, {}, [](const Partition& fragment) {
                                    return fragment.usage().entry_count;
                                  })->shard;
      if (CanGather(round, run, destination)) return StartMerge(round, run, destination, nullptr);
    }
  }
}

}  // namespace

void MergeColdPartitions(PlanningRound& round) {
  std::span<Partition> remaining = round.model().partitions();
  const size_t max_count = std::max(kMinRunningMergeCount, round.model().shards().size() / 4);
  while (!remaining.empty() && round.history().running_merges.size() < max_count) {
    const auto end = std::ranges::find_if(remaining, [&](const Partition& partition) {
      return partition.route->directory_id() != remaining[0].route->directory_id();
    });
    const std::span<Partition> fragments(remaining.begin(), end);
    remaining = remaining.subspan(fragments.size());
    if (round.WasChangedManually(fragments[0], round.options().foreign_merge_delay) ||
        MergeIntoParent(round, fragments)) {
      continue;
    }
    // The fragments of an empty directory wait, to merge into the parent in one step.
    if (CountEntries(fragments) > 0 || IsRootPath(fragments[0].path()) ||
        fragments[0].history->has_quota) {
      JoinNeighbors(round, fragments);
    }
  }
}

}  // namespace ridgeway
