#include "node/daemon/allocator_policy.h"

#include <fmt/format.h>
#include <sys/types.h>

#include "storage/tree/arena_pool.h"

// Null in a program without jemalloc.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size,
                                     void* new_value, size_t new_size);

namespace ridgeway {
namespace {

constexpr uint64_t kMinFreeBytes = 64 << 20;
constexpr uint64_t kResumeFreeBytes = 80 << 20;

template <typename Value>
Value ReadSetting(const char* name) {
  Value value{};
  size_t size = sizeof(value);
  mallctl(name, &value, &size, nullptr, 0);
  return value;
}

// The first call sets the default of the arenas that are not in use yet, for which the others fail.
void SetDecayTime(ssize_t decay_ms) {
  mallctl("arenas.dirty_decay_ms", nullptr, nullptr, &decay_ms, sizeof(decay_ms));
  for (unsigned index = 0; index < ReadSetting<unsigned>("arenas.narenas"); ++index) {
    mallctl(fmt::format("arena.{}.dirty_decay_ms", index).c_str(), nullptr, nullptr, &decay_ms,
            sizeof(decay_ms));
  }
}

}  // namespace

void AllocatorPolicy::Update(uint64_t resident_bytes, uint64_t limit_bytes) {
  const bool is_near_limit =
      resident_bytes + (is_near_limit_ ? kResumeFreeBytes : kMinFreeBytes) > limit_bytes;
  if (is_near_limit == is_near_limit_) return;
  is_near_limit_ = is_near_limit;
  tree::SetSpareArenasEnabled(!is_near_limit);
  if (mallctl == nullptr) return;
  SetDecayTime(is_near_limit ? 0 : ReadSetting<ssize_t>("opt.dirty_decay_ms"));
}

}  // namespace ridgeway
