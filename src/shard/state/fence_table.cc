#include "shard/state/fence_table.h"

#include <algorithm>

#include "base/path.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxFenceCount = 1024;

}  // namespace

void FenceTable::Add(pb::Fence fence) {
  for (auto [item, end] = fences_.equal_range(fence.end_time_us()); item != end;) {
    const pb::Fence& other = item->second;
    const bool is_adjacent = uint64_t{other.last_hash()} + 1 == fence.first_hash() ||
                             uint64_t{fence.last_hash()} + 1 == other.first_hash();
    if (!is_adjacent || other.prefix() != fence.prefix()) {
      ++item;
      continue;
    }
    fence.set_first_hash(std::min(fence.first_hash(), other.first_hash()));
    fence.set_last_hash(std::max(fence.last_hash(), other.last_hash()));
    item = fences_.erase(item);
  }
  if (fences_.size() < kMaxFenceCount) fences_.emplace(fence.end_time_us(), fence);
}

bool FenceTable::Covers(uint64_t hash_seed, const Request& write) const {
  const auto first = fences_.upper_bound(write.write_id.issued_at_us);
  if (first == fences_.end() || !write.write_id.obeys_fences) return false;
  return std::any_of(first, fences_.end(), [&](const auto& item) {
    const pb::Fence& fence = item.second;
    if (!HasPathPrefix(write.path, fence.prefix())) return false;
    const RouteKey key = GetRouteKey(hash_seed, write);
    return HasPathPrefix(key.directory, fence.prefix()) &&
           HashRange{fence.first_hash(), fence.last_hash()}.Contains(
               GetFragmentHash(hash_seed, key, fence.prefix()));
  });
}

void FenceTable::RemoveExpired(int64_t watermark_us) {
  fences_.erase(fences_.begin(), fences_.upper_bound(watermark_us));
}

}  // namespace ridgeway
