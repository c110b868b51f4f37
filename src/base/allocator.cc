#include "base/allocator.h"

#include <fmt/format.h>
#include <sys/types.h>

// Null in a program without jemalloc.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size,
                                     void* new_value, size_t new_size);

namespace ridgeway {
namespace {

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

bool SetAllocatorDecayTime(std::optional<std::chrono::milliseconds> decay_time) {
  if (mallctl == nullptr) return false;
  SetDecayTime(decay_time ? decay_time->count() : -1);
  return true;
}

void ResetAllocatorDecayTime() {
  if (mallctl != nullptr) SetDecayTime(ReadSetting<ssize_t>("opt.dirty_decay_ms"));
}

void UseExclusiveAllocatorArena() {
  if (mallctl == nullptr) return;
  auto index = ReadSetting<unsigned>("arenas.create");
  mallctl("thread.arena", nullptr, nullptr, &index, sizeof(index));
}

void RestartAllocatorThreads() {
  if (mallctl == nullptr || !ReadSetting<bool>("background_thread")) return;
  for (bool is_enabled : {false, true}) {
    mallctl("background_thread", nullptr, nullptr, &is_enabled, sizeof(is_enabled));
  }
}

}  // namespace ridgeway
