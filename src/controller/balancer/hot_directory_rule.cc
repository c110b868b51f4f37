#include <fmt/format.h>

#include <algorithm>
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

// Gives each shard an equal part of the directory's hash space, and starts with the least loaded.
class FragmentPlacer {
 public:
  explicit FragmentPlacer(PlanningRound& round)
      : round_(round), hash_counts_(round.model().shards().size() + kFirstShard) {}

  void AddFragment(const Shard& shard, HashRange range) {
    hash_counts_[shard.id] += range.last - range.first + 1.0;
  }

  Shard& PlacePiece(const Partition& source, const pb::SplitPiece& piece) {
    const HashRange range{piece.first_hash(), piece.last_hash()};
    const auto get_rank = [&](const Shard& shard) {
      return std::tuple(hash_counts_[shard.id], &shard != source.shard, shard.leader->cpu);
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
  std::vector<double> hash_counts_;  // By shard id.
};

// Returns false if the directory is spread already, or cannot be split now.
bool SplitWide(PlanningRound& round, const std::string& path, double cpu,
               const std::string& reason) {
  ClusterModel& model = round.model();
  const size_t fragment_count = std::min(model.shards().size(), round.options().max_fragment_count);
  if (fragment_count < 2 || round.history().wide_splits.contains(path)) return false;
  FragmentPlacer placer(round);
  const auto split = [&](Partition& source, HashRange range, const Footprint& footprint) {
    const auto place_piece = [&](const pb::SplitPiece& piece, const Footprint&) -> Shard& {
      return placer.PlacePiece(source, piece);
    };
    round.PlanSplit(source, CutEvenly(path, range, fragment_count), footprint,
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
    split(*fragment, fragment->range(), fragment->footprint());
  }
  return !wide_fragments.empty();
}

void WatchSiblings(PlanningRound& round, std::string_view pattern) {
  auto& patterns = round.history().watched_patterns;
  patterns[std::string(pattern)] = {round.now(), kSplitsPerHotSibling};
  if (patterns.size() <= kMaxWatchedPatternCount) return;
  patterns.erase(std::ranges::min_element(patterns, {},
                                          [](const auto& item) { return item.second.last_hot; }));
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
  if (SplitWide(round, directory.key(), 0, reason)) --pattern->second.remaining_split_count;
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
    WatchSiblings(round, directory.sibling_pattern);
    SplitWide(round, std::string(path), directory.cpu,
              fmt::format("it took {:.0f} writes/s in {:.0f} frames/s", directory.writes_per_second,
                          directory.write_frames_per_second));
  }
}

}  // namespace ridgeway
