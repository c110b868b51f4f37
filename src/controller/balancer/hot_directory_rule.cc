#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <set>

#include "base/path.h"
#include "controller/balancer/planning_round.h"

// The fast path: fragments a write-hot directory over many shards while it is still small.
namespace ridgeway {
namespace {

using Partition = ClusterModel::Partition;
using Shard = ClusterModel::Shard;

constexpr size_t kMaxWatchedPatternCount = 16;
constexpr int kSplitsPerHotSibling = 3;
constexpr size_t kMinFragmentCount = 4;
constexpr Duration kWideSplitInterval = 2s;

struct HotDirectory {
  double cpu = 0;
  double writes_per_second = 0;
  double write_frames_per_second = 0;
  std::string_view sibling_pattern;
};

// Cuts `range` at the multiples of 1/`fragment_count` of the hash space.
PlanningRound::Pieces CutEvenly(const std::string& path, HashRange range, uint64_t fragment_count) {
  PlanningRound::Pieces pieces;
  for (uint64_t index = 0; index < fragment_count; ++index) {
    const HashRange cell{static_cast<NameHash>((index << 32) / fragment_count),
                         static_cast<NameHash>(((index + 1) << 32) / fragment_count - 1)};
    if (!cell.Overlaps(range)) continue;
    pb::SplitPiece& piece = *pieces.Add();
    piece.set_path(path);
    piece.set_first_hash(std::max(cell.first, range.first));
    piece.set_last_hash(std::min(cell.last, range.last));
    piece.set_share((piece.last_hash() - piece.first_hash() + 1.0) /
                    (range.last - range.first + 1.0));
  }
  return pieces;
}

// The number of fragments for a directory that is expected to reach `peak`, which is zero if
// unknown. A power of two, so that a later split into more fragments leaves no slivers.
size_t ChooseFragmentCount(PlanningRound& round, const ResourceUsage& peak) {
  const ClusterModel& model = round.model();
  if (peak.cpu == 0) return model.max_fragment_count();
  const double fragment_cpu =
      std::max(round.options().fragment_load_fraction * model.mean_node_cpu(),
               round.options().min_fragment_cpu);
  const auto needed_count = static_cast<size_t>(
      std::ceil(std::max(peak.cpu / fragment_cpu, peak.entry_count / model.size_cap())));
  return std::min(std::bit_ceil(std::max(needed_count, kMinFragmentCount)),
                  model.max_fragment_count());
}

// Gives each node an equal part of the directory's hash space, and starts with the least loaded.
class FragmentPlacer {
 public:
  explicit FragmentPlacer(PlanningRound& round) : round_(round) {}

  void AddFragment(const Shard& shard, HashRange range) {
    hash_counts_[shard.leader->id] += range.last - range.first + 1.0;
  }

  Shard& PlacePiece(const Partition& source, const pb::SplitPiece& piece) {
    const HashRange range{piece.first_hash(), piece.last_hash()};
    const auto get_rank = [&](const Shard& shard) {
      return std::tuple(hash_counts_[shard.leader->id], &shard != source.shard, shard.leader->cpu,
                        shard.usage.entry_count);
    };
    Shard* best = source.shard;
    for (Shard& shard : round_.model().shards()) {
      if (round_.CanAccept(shard, {}) && get_rank(shard) < get_rank(*best) &&
          (piece.path() != source.path() || !round_.HasRecentlyLeft(source, range, shard))) {
        best = &shard;
      }
    }
    AddFragment(*best, range);
    return *best;
  }

 private:
  PlanningRound& round_;
  absl::flat_hash_map<NodeId, double> hash_counts_;  // By the leader's node.
};

// Returns false if the directory is spread already, or cannot be split now.
bool SplitWide(PlanningRound& round, const std::string& path, double cpu, size_t fragment_count,
               const std::string& reason) {
  ClusterModel& model = round.model();
  if (fragment_count < 2 || round.history().wide_splits.contains(path) ||
      round.WasChangedManually(path, round.options().manual_change_cooldown)) {
    return false;
  }
  FragmentPlacer placer(round);
  const auto split = [&](Partition& source, HashRange range, const ResourceUsage& usage) {
    const auto place_piece = [&](const pb::SplitPiece& piece, const ResourceUsage&) -> Shard& {
      return placer.PlacePiece(source, piece);
    };
    round.PlanSplit(source, CutEvenly(path, range, fragment_count), usage,
                    PartitionOrigin::kLoadSplit, place_piece, reason);
    round.history().wide_splits[path] = round.now();
  };

  const std::span<Partition> fragments = model.FindFragments(path);
  if (fragments.empty()) {
    // This does not wait for the parent's lock: a cancelled migration is retried.
    Partition* parent = model.FindParent(path);
    if (parent == nullptr || parent->shard->leader == nullptr) return false;
    split(*parent, {}, {.cpu = cpu});
    return true;
  }
  std::set<ShardId> shards;
  for (const Partition& fragment : fragments) shards.insert(fragment.shard->id);
  if (2 * shards.size() > fragment_count || std::ranges::any_of(fragments, &Partition::is_locked)) {
    return false;
  }
  std::vector<Partition*> wide_fragments;
  for (Partition& fragment : fragments) {
    if (CutEvenly(path, fragment.range(), fragment_count).size() > 1) {
      wide_fragments.push_back(&fragment);
    } else {
      placer.AddFragment(*fragment.shard, fragment.range());
    }
  }
  for (Partition* fragment : wide_fragments) {
    split(*fragment, fragment->range(), fragment->usage());
  }
  return !wide_fragments.empty();
}

// Returns the usage that `directory` is expected to reach, or zero if no sibling preceded it.
ResourceUsage WatchSiblings(PlanningRound& round, std::string_view path,
                            const HotDirectory& directory) {
  auto& patterns = round.history().watched_patterns;
  const std::string pattern(directory.sibling_pattern);
  if (!patterns.contains(pattern) && patterns.size() == kMaxWatchedPatternCount) {
    patterns.erase(std::ranges::min_element(patterns, {},
                                            [](const auto& item) { return item.second.last_hot; }));
  }
  WatchedPattern& watch = patterns[pattern];
  if (watch.hot_path != path) {
    watch.hot_path = path;
    watch.previous_peak = std::exchange(watch.peak, {});
  }
  watch.last_hot = round.now();
  watch.remaining_split_count = kSplitsPerHotSibling;
  watch.peak.cpu = std::max(watch.peak.cpu, directory.cpu);
  watch.peak.entry_count =
      std::max(watch.peak.entry_count, CountEntries(round.model().FindFragments(path)));
  if (watch.previous_peak.cpu == 0) return {};
  return {.entry_count = watch.previous_peak.entry_count, .cpu = directory.cpu};
}

void SplitNewSibling(PlanningRound& round, const pb::HotKey& directory) {
  const auto pattern = round.history().watched_patterns.find(directory.sibling_pattern());
  if (pattern == round.history().watched_patterns.end() ||
      pattern->second.remaining_split_count == 0 ||
      !round.model().FindFragments(directory.key()).empty()) {
    return;
  }
  const std::string reason = fmt::format("it is new, and a sibling was write-hot {:.0f} s ago",
                                         ToSeconds(round.now() - pattern->second.last_hot));
  if (SplitWide(round, directory.key(), 0, ChooseFragmentCount(round, pattern->second.peak),
                reason)) {
    --pattern->second.remaining_split_count;
  }
}

}  // namespace

void SplitHotDirectories(PlanningRound& round) {
  std::erase_if(round.history().wide_splits,
                [&](const auto& item) { return round.now() - item.second > kWideSplitInterval; });
  std::erase_if(round.history().watched_patterns, [&](const auto& item) {
    return item.second.remaining_split_count == 0 ||
           round.now() - item.second.last_hot > round.options().sibling_memory;
  });

  std::map<std::string_view, HotDirectory> directories;
  for (const Shard& shard : round.model().shards()) {
    if (shard.report == nullptr) continue;
    for (const pb::HotKey& key : shard.report->new_directories()) SplitNewSibling(round, key);
    for (const pb::HotKey& key : shard.report->directories()) {
      if (key.sibling_pattern().empty()) continue;
      HotDirectory& directory = directories[key.key()];
      directory.cpu += key.cpu();
      directory.writes_per_second += key.writes_per_second();
      directory.write_frames_per_second += key.write_frames_per_second();
      directory.sibling_pattern = key.sibling_pattern();
    }
  }
  round.history().hot_directories.clear();
  for (const auto& [path, directory] : directories) {
    if (directory.write_frames_per_second < round.options().hot_write_frames_per_second) continue;
    round.history().hot_directories.emplace(path);
    const size_t fragment_count = ChooseFragmentCount(round, WatchSiblings(round, path, directory));
    SplitWide(round, std::string(path), directory.cpu, fragment_count,
              fmt::format("it took {:.0f} writes/s in {:.0f} frames/s", directory.writes_per_second,
                          directory.write_frames_per_second));
  }
}

}  // namespace ridgeway
