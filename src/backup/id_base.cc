#include "backup/id_base.h"

#include <algorithm>

namespace ridgeway {

EntryId ChooseIdBase(const pb::IdUsage& source, const pb::IdUsage& target, uint64_t random_bits) {
  if (target.id_base() >= source.max_id() + kIdGap) return target.id_base();

  constexpr uint64_t kShardModulus = kMaxShard + 1;
  const EntryId min_id = std::max(source.max_id(), target.max_id()) + kIdGap;
  const uint64_t counter = min_id / kShardModulus + 1 + (random_bits >> 32);
  const uint64_t shard_distance =
      kSeparatedShardCount + random_bits % (kShardModulus - uint64_t{2} * kSeparatedShardCount);
  return MakeEntryId((source.id_base() + shard_distance) % kShardModulus, counter);
}

}  // namespace ridgeway
