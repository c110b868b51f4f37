#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "controller/balancer/planning_round.h"

// Spreads entries before any load arrives: scatters large subtrees, evens out the shards' sizes,
// and relieves nodes that are short of memory.
namespace ridgeway {
namespace {

using Node = ClusterModel::Node;
using Partition = ClusterModel::Partition;
using Shard = ClusterModel::Shard;

constexpr size_t kMaxSplitsPerRound = 256;
constexpr size_t kMaxPairsPerRound = 128;
constexpr size_t kMaxCandidateCount = 16;
constexpr size_t kMaxQueuedMovesPerShard = 16;
// A piece below this part of the size cap is not worth a move.
constexpr double kMinMovedSize = 0.1;
// Staying costs nothing, so a move must lower the concentration by this part of an even share.
constexpr double kMoveThreshold = 0.25;
// An import leaves many partitions just under the size cap, where any later write would split them.
constexpr Duration kSettledAge = 30s;
constexpr double kSettledSizeFactor = 1.25;
// Below this entry count, the fragments of a directory that is spread already stay whole.
constexpr double kMinLargeFragmentSize = 250'000;

double GetSplitEntryCount(PlanningRound& round, const Partition& partition) {
  // A new leader of the controller does not know the age of the partitions that it finds.
  const bool is_settled = partition.history->origin == PartitionOrigin::kForeign ||
                          round.now() - partition.history->first_seen >= kSettledAge;
  const double factor = is_settled ? kSettledSizeFactor : 1;
  return std::min<double>(factor * round.model().size_cap(), round.options().max_size_cap);
}

double GetLargeFragmentSize(PlanningRound& round) {
  return std::max(round.model().size_cap(), kMinLargeFragmentSize);
}

// A directory with a fragment for each node but its source gains nothing from more of them, and
// each further fragment of a checkpoint enlarges its redirects, its rename and its removal.
bool IsSplitRedundant(PlanningRound& round, const Partition& partition) {
  const double max_entry_count = partition.history->origin == PartitionOrigin::kLoadSplit
                                     ? round.options().max_size_cap
                                     : GetLargeFragmentSize(round);
  return partition.usage().entry_count <= max_entry_count &&
         round.model().FindFragments(partition.path()).size() + 1 >=
             round.model().max_fragment_count() &&
         std::ranges::all_of(partition.report->size_split(), [&](const pb::SplitPiece& piece) {
           return piece.path() == partition.path();
         });
}

// An import splits its directory by hand and then fills it, and must not wait for the cooldown.
bool WouldUndoManualChange(PlanningRound& round, const Partition& partition) {
  return round.WasChangedManually(partition.path(), round.options().manual_change_cooldown) &&
         (partition.range().IsFull() ||
          partition.usage().entry_count <= GetLargeFragmentSize(round));
}

// True if a move for the sake of size would give the load rule something to undo.
bool WouldOverload(PlanningRound& round, const Shard& destination, const ResourceUsage& usage,
                   double watermark) {
  const double limit =
      std::max(round.options().min_busy_cpu, watermark * round.model().mean_node_cpu());
  return usage.cpu > round.options().cold_cpu && destination.leader->cpu + usage.cpu > limit;
}

// Returns the shard that holds the least of the piece's directory `path` and of its ancestors.
Shard& PlaceFragment(PlanningRound& round, const Partition& source, std::string_view path,
                     const ResourceUsage& usage) {
  ClusterModel& model = round.model();
  if (usage.entry_count < kMinMovedSize * model.size_cap()) return *source.shard;
  const ClusterModel::Concentration concentration = model.ComputeConcentration(path, source.path());
  double best_score = concentration.GetScore(*source.shard, -usage.entry_count) - kMoveThreshold;
  Shard* best = source.shard;
  for (Shard& shard : model.shards()) {
    const double score = concentration.GetScore(shard, 0);
    if (score < best_score && &shard != source.shard && round.CanAccept(shard, usage) &&
        (shard.leader->cpu + usage.cpu < source.shard->leader->cpu ||
         !WouldOverload(round, shard, usage, round.options().high_watermark)) &&
        !round.HasRecentlyLeft(source, source.range(), shard)) {
      best_score = score;
      best = &shard;
    }
  }
  return *best;
}

// Returns the partition of `source` with at most `max_entry_count` entries whose move to
// `destination` improves the scattering most, or null.
Partition* FindPartitionToShed(PlanningRound& round, const Shard& source, const Shard& destination,
                               double max_entry_count, bool is_urgent = false) {
  std::vector<Partition*> candidates;
  for (Partition* partition : source.partitions) {
    const ResourceUsage& usage = partition->usage();
    if (usage.entry_count <= max_entry_count &&
        usage.entry_count >= kMinMovedSize * round.model().size_cap() &&
        round.IsMovable(*partition, is_urgent) && round.CanAccept(destination, usage) &&
        !WouldOverload(round, destination, usage, round.options().low_watermark) &&
        !round.HasRecentlyLeft(*partition, partition->range(), destination)) {
      candidates.push_back(partition);
    }
  }
  std::ranges::stable_sort(candidates, std::greater(), [](const Partition* partition) {
    return partition->usage().entry_count;
  });
  candidates.resize(std::min(candidates.size(), kMaxCandidateCount));
  Partition* best = nullptr;
  double best_gain = 0;
  for (Partition* partition : candidates) {
    const double entry_count = partition->usage().entry_count;
    const auto concentration =
        round.model().ComputeConcentration(partition->path(), partition->path());
    const double gain = entry_count * (concentration.GetScore(source, -entry_count) -
                                       concentration.GetScore(destination, 0));
    if (best == nullptr || gain > best_gain) {
      best = partition;
      best_gain = gain;
    }
  }
  return best;
}

// The shards that have a leader, in ascending order of entry count.
std::vector<Shard*> SortShardsBySize(ClusterModel& model) {
  std::vector<Shard*> shards;
  for (Shard& shard : model.shards()) {
    if (shard.leader != nullptr) shards.push_back(&shard);
  }
  std::ranges::stable_sort(shards, {}, [](const Shard* shard) { return shard->usage.entry_count; });
  return shards;
}

bool HasSpareMemory(PlanningRound& round, const Shard& shard) {
  return shard.incoming_count == 0 && round.CanAccept(shard, {}) &&
         std::ranges::all_of(shard.replicas, [&](const Node* node) {
           return node->GetMemoryFraction(round.model().size_cap()) <
                  round.options().low_memory_watermark;
         });
}

void ShedMemory(PlanningRound& round, const Node& node) {
  const std::vector<Shard*> shards = SortShardsBySize(round.model());
  const auto destination = std::ranges::find_if(
      shards, [&](const Shard* shard) { return HasSpareMemory(round, *shard); });
  if (destination == shards.end()) return;
  for (auto source = shards.rbegin(); source != shards.rend(); ++source) {
    if (std::ranges::count((*source)->replicas, &node) == 0) continue;
    if ((*source)->outgoing_count > 0) return;
    if (Partition* partition =
            FindPartitionToShed(round, **source, **destination, HUGE_VAL, /*is_urgent=*/true)) {
      return round.PlanMove(*partition, **destination,
                            fmt::format("entries took {:.0f}% of the memory limit of node {}",
                                        100 * node.GetMemoryFraction(), node.id));
    }
  }
}

}  // namespace

void SplitLargePartitions(PlanningRound& round) {
  ClusterModel& model = round.model();
  if (model.awaits_shard_sizes()) return;
  size_t split_count = 0;
  for (Partition& partition : model.partitions()) {
    const ResourceUsage usage = partition.usage();
    if (partition.is_locked || partition.report->size_split().empty() ||
        usage.entry_count <= GetSplitEntryCount(round, partition) ||
        IsSplitRedundant(round, partition) ||
        partition.shard->outgoing_count > kMaxQueuedMovesPerShard ||
        WouldUndoManualChange(round, partition)) {
      continue;
    }
    const auto place_piece = [&](const pb::SplitPiece& piece,
                                 const ResourceUsage& fragment_usage) -> Shard& {
      // Scattering prepares for readers. If they are here already, the load rule knows better.
      if (round.IsReadMostly(usage)) return *partition.shard;
      return PlaceFragment(round, partition, piece.path(), fragment_usage);
    };
    round.PlanSplit(partition, partition.report->size_split(), usage, PartitionOrigin::kSizeSplit,
                    place_piece,
                    fmt::format("it had {:.0f} entries, and the size cap was {:.0f}",
                                usage.entry_count, model.size_cap()));
    if (++split_count == kMaxSplitsPerRound) return;
  }
}

void OffloadMemory(PlanningRound& round) {
  size_t node_count = 0;
  for (const auto& [id, node] : round.model().nodes()) {
    bool& is_shedding = round.history().nodes[id].is_shedding_memory;
    is_shedding = node.GetMemoryFraction() > (is_shedding ? round.options().low_memory_watermark
                                                          : round.options().high_memory_watermark);
    if (is_shedding && node_count++ < kMaxPairsPerRound) ShedMemory(round, node);
  }
}

void BalanceSizes(PlanningRound& round) {
  ClusterModel& model = round.model();
  if (model.awaits_shard_sizes()) return;
  const double mean_count = model.mean_shard_entry_count();
  std::vector<Shard*> sources = SortShardsBySize(model);
  std::vector<Shard*> destinations = sources;
  std::erase_if(destinations, [&](const Shard* shard) { return !HasSpareMemory(round, *shard); });
  auto destination = destinations.begin();
  for (size_t count = 0;
       count < kMaxPairsPerRound && !sources.empty() && destination != destinations.end();
       ++count, sources.pop_back()) {
    const Shard& source = *sources.back();
    const double source_count = source.usage.entry_count;
    const double destination_count = (*destination)->usage.entry_count;
    const double gap = source_count - destination_count;
    const bool is_uneven = source_count > round.options().high_size_watermark * mean_count ||
                           destination_count < round.options().low_size_watermark * mean_count;
    if (!is_uneven || gap <= model.size_cap() || source_count < mean_count) return;
    if (source.outgoing_count > 0) continue;
    Partition* partition = FindPartitionToShed(round, source, **destination, 0.6 * gap);
    if (partition == nullptr) continue;
    round.PlanMove(*partition, **destination,
                   fmt::format("shard {} had {:.0f} entries, and shard {} had {:.0f}", source.id,
                               source_count, (*destination)->id, destination_count));
    ++destination;
  }
}

}  // namespace ridgeway
