#include "shard/load/fragment_planner.h"

#include <algorithm>
#include <cmath>

namespace ridgeway {
namespace {

constexpr double kHashCount = kMaxNameHash + 1.0;
constexpr size_t kMinFragmentCount = 4;
// Of a destination's spare capacity. Its node also applies the writes of two other fragments.
constexpr double kSpareCapacityFraction = 1.0 / 8;

double CountHashes(HashRange range) { return range.last - range.first + 1.0; }

// Each owner gets the part of the other shards that corresponds to its part of the hashes, so
// fragments that split at the same time use different destinations.
std::vector<ShardId> SelectDestinations(const FragmentProblem& problem, double local_hash_count,
                                        const pb::HotDirectoryHints& hints) {
  std::vector<ShardId> shards(hints.destinations().begin(), hints.destinations().end());
  if (shards.empty()) return {};
  std::rotate(shards.begin(), shards.begin() + problem.path_hash % shards.size(), shards.end());
  std::erase_if(shards, [&](ShardId shard) { return problem.owners.contains(shard); });
  // Unless every owner gets a destination, the busiest one stays as busy. The others may have taken
  // theirs already, so half a destination counts as one.
  if (local_hash_count * shards.size() < kHashCount / 2) return {};
  const auto get_position = [&](double hash) {
    return shards.begin() + std::llround(hash / kHashCount * shards.size());
  };
  const double first_hash = problem.local_ranges[0].first;
  const auto begin = std::min(get_position(first_hash), shards.end() - 1);
  return {begin, std::max(get_position(first_hash + local_hash_count), begin + 1)};
}

size_t ChooseFragmentCount(const FragmentProblem& problem, double local_hash_count,
                           const pb::HotDirectoryHints& hints) {
  const double spare_rate = std::max<double>(hints.spare_writes_per_second(), 1);
  const double count = problem.writes_per_second
                           ? *problem.writes_per_second / (kSpareCapacityFraction * spare_rate)
                           : kMaxFragmentsPerSplit * local_hash_count / kHashCount;
  return std::clamp<double>(std::ceil(count), kMinFragmentCount, kMaxFragmentsPerSplit);
}

std::vector<HashRange> CutRanges(const std::vector<HashRange>& ranges, double hashes_per_fragment) {
  std::vector<HashRange> pieces;
  for (const HashRange range : ranges) {
    const auto hash_count = static_cast<uint64_t>(CountHashes(range));
    const uint64_t piece_count =
        std::clamp<uint64_t>(std::llround(hash_count / hashes_per_fragment), 1, hash_count);
    const auto get_cut = [&](uint64_t index) {
      return static_cast<NameHash>(range.first + index * hash_count / piece_count);
    };
    for (uint64_t index = 0; index < piece_count; ++index) {
      pieces.push_back({get_cut(index), get_cut(index + 1) - 1});
    }
  }
  return pieces;
}

}  // namespace

FragmentPlan PlanFragments(const FragmentProblem& problem, const pb::HotDirectoryHints& hints) {
  if (problem.local_ranges.empty()) return {};
  double hash_count = 0;
  for (const HashRange range : problem.local_ranges) hash_count += CountHashes(range);
  const std::vector<ShardId> destinations = SelectDestinations(problem, hash_count, hints);
  // After the first split the source must redirect most clients once. The writes of a fragment that
  // it kept would wait in the same queue.
  const size_t kept_count =
      problem.local_ranges[0].IsFull() && destinations.size() >= kMinFragmentCount ? 0 : 1;
  const size_t count =
      std::min(ChooseFragmentCount(problem, hash_count, hints), destinations.size() + kept_count);

  FragmentPlan plan;
  const std::vector<HashRange> pieces = CutRanges(problem.local_ranges, hash_count / count);
  for (size_t index = 0; index < pieces.size() && plan.fragments.size() < kMaxFragmentsPerSplit;
       ++index) {
    if (index % count < kept_count) continue;
    plan.fragments.push_back({pieces[index], destinations[index % count - kept_count]});
  }
  plan.fallback_destinations.assign(destinations.begin() + (count - kept_count),
                                    destinations.end());
  return plan;
}

}  // namespace ridgeway
