#include "shard/load/split_planner.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>

#include "base/path.h"

namespace ridgeway {
namespace {

constexpr double kMaxPieceShare = 0.8;
// A subdirectory with less than this part of a piece stays in its parent's partition.
constexpr double kMinBoundaryWeight = 0.6;

using Samples = std::vector<const WeightedKey*>;
using WeightsByHash = std::map<NameHash, double>;

double SumWeights(const Samples& samples) {
  double sum = 0;
  for (const WeightedKey* sample : samples) sum += sample->weight;
  return sum;
}

// A directory that outweighs a piece.
struct HeavyDirectory {
  std::string path;
  size_t parent_index = 0;
  Samples samples;
  WeightsByHash weights;  // Of what stays in the directory's own partitions.
};

class SplitPlanner {
 public:
  SplitPlanner(const SplitProblem& problem, Samples samples)
      : problem_(problem),
        total_weight_(SumWeights(samples)),
        piece_weight_(total_weight_ / problem.piece_count) {
    directories_.push_back({.path = problem.prefix, .samples = std::move(samples)});
  }

  // A directory precedes its subdirectories in `directories_`, so the reverse order is bottom-up.
  std::vector<pb::SplitPiece> PlanPieces() && {
    for (size_t index = 0; index < directories_.size(); ++index) DistributeSamples(index);
    for (size_t index = directories_.size(); index-- > 0;) CutDirectory(index);
    return std::move(pieces_);
  }

 private:
  void DistributeSamples(size_t index) {
    const std::string path = directories_[index].path;
    std::map<std::string_view, Samples> children;
    for (const WeightedKey* sample : std::exchange(directories_[index].samples, {})) {
      if (sample->directory.size() == path.size()) {
        directories_[index].weights[sample->hash] += sample->weight;
      } else {
        children[GetFirstComponent(GetRelativePath(sample->directory, path))].push_back(sample);
      }
    }
    for (auto& [name, samples] : children) {
      const double weight = SumWeights(samples);
      if (weight > piece_weight_) {
        directories_.push_back({JoinPath(path, name), index, std::move(samples)});
      } else {
        directories_[index].weights[HashName(problem_.hash_seed, name)] += weight;
      }
    }
  }

  void CutDirectory(size_t index) {
    const HeavyDirectory& directory = directories_[index];
    double weight = 0;
    for (const auto& [hash, child_weight] : directory.weights) weight += child_weight;
    if (index == 0) return CutRange(directory, problem_.range, weight);
    if (weight >= kMinBoundaryWeight * piece_weight_) return CutRange(directory, {}, weight);
    const NameHash hash = HashName(problem_.hash_seed, GetBaseName(directory.path));
    directories_[directory.parent_index].weights[hash] += weight;
  }

  // Cuts between two sampled hashes, where the weight so far is nearest to an even share. The cut
  // has as many trailing zero bits as possible, which a route hint leaves out.
  void CutRange(const HeavyDirectory& directory, HashRange range, double remaining_weight) {
    auto remaining_count = std::lround(remaining_weight / piece_weight_);
    double weight = 0;
    NameHash previous_hash = range.first;
    for (const auto& [hash, child_weight] : directory.weights) {
      if (remaining_count > 1 && weight > 0 &&
          weight + child_weight / 2 > remaining_weight / remaining_count) {
        const NameHash last_hash = (hash & -std::bit_floor(hash ^ previous_hash)) - 1;
        AddPiece(directory.path, {range.first, last_hash}, weight);
        range.first = last_hash + 1;
        remaining_weight -= std::exchange(weight, 0);
        --remaining_count;
      }
      weight += child_weight;
      previous_hash = hash;
    }
    AddPiece(directory.path, range, weight);
  }

  void AddPiece(const std::string& path, HashRange range, double weight) {
    pb::SplitPiece& piece = pieces_.emplace_back();
    piece.set_path(path);
    piece.set_first_hash(range.first);
    piece.set_last_hash(range.last);
    piece.set_share(weight / total_weight_);
  }

  const SplitProblem& problem_;
  const double total_weight_;
  const double piece_weight_;
  std::vector<HeavyDirectory> directories_;
  std::vector<pb::SplitPiece> pieces_;
};

}  // namespace

std::vector<pb::SplitPiece> PlanSplit(const SplitProblem& problem,
                                      const std::vector<WeightedKey>& samples) {
  if (samples.empty()) return {};
  Samples pointers;
  for (const WeightedKey& sample : samples) pointers.push_back(&sample);
  std::vector<pb::SplitPiece> pieces = SplitPlanner(problem, std::move(pointers)).PlanPieces();
  if (std::ranges::max(pieces, {}, &pb::SplitPiece::share).share() > kMaxPieceShare) return {};
  return pieces;
}

}  // namespace ridgeway
