#include "node/daemon/allocator_policy.h"

#include "base/allocator.h"
#include "storage/tree/arena_pool.h"

namespace ridgeway {
namespace {

constexpr uint64_t kMinFreeBytes = 64 << 20;
constexpr uint64_t kResumeFreeBytes = 80 << 20;

}  // namespace

void AllocatorPolicy::Update(uint64_t resident_bytes, uint64_t limit_bytes) {
  const bool is_near_limit =
      resident_bytes + (is_near_limit_ ? kResumeFreeBytes : kMinFreeBytes) > limit_bytes;
  if (is_near_limit == is_near_limit_) return;
  is_near_limit_ = is_near_limit;
  tree::SetSpareArenasEnabled(!is_near_limit);
  if (!is_near_limit) return ResetAllocatorDecayTime();
  SetAllocatorDecayTime(std::chrono::milliseconds::zero());
}

}  // namespace ridgeway
