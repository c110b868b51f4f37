#pragma once

#include <string>
#include <vector>

#include "base/name_hash.h"
#include "protocol/load.pb.h"

namespace ridgeway {

// A sampled entry or request: the child of `directory` with the name hash `hash`.
struct WeightedKey {
  std::string directory;
  NameHash hash = 0;
  double weight = 1;
};

struct SplitProblem {
  uint64_t hash_seed = 0;
  std::string prefix;  // With `range`, the partition. It holds every sample.
  HashRange range;
  size_t piece_count = 2;
};

// Divides a partition into about `piece_count` pieces of similar weight. It cuts the hash ranges of
// the highest directories that it can: a subdirectory becomes a boundary only if it outweighs a
// piece. The result includes what remains of the partition itself. It is empty if the largest piece
// would keep most of the weight, as with a single hot file.
std::vector<pb::SplitPiece> PlanSplit(const SplitProblem& problem,
                                      const std::vector<WeightedKey>& samples);

}  // namespace ridgeway
