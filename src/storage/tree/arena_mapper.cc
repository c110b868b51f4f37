#include "storage/tree/arena_mapper.h"

#include <sys/mman.h>

#include <cstdint>

#include "base/host_resources.h"

namespace ridgeway::tree {
namespace {

char* MapAlignedRange() {
  void* mapping =
      mmap(nullptr, 2 * kArenaBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) return nullptr;
  // The highest aligned range adjoins the previous arena, so the kernel merges their mappings.
  const size_t tail_bytes = reinterpret_cast<uintptr_t>(mapping) % kArenaBytes;
  char* arena = static_cast<char*>(mapping) + kArenaBytes - tail_bytes;
  munmap(mapping, kArenaBytes - tail_bytes);
  if (tail_bytes > 0) munmap(arena + kArenaBytes, tail_bytes);
  return arena;
}

}  // namespace

// The first fault decides the page size. If madvise fails, the system's default applies.
char* ArenaMapper::MapArena(bool is_latency_sensitive) {
  char* arena = MapAlignedRange();
  if (arena == nullptr) return nullptr;
  const bool uses_base_pages = is_latency_sensitive && has_slow_faults_;
  madvise(arena, kArenaBytes, uses_base_pages ? MADV_NOHUGEPAGE : MADV_HUGEPAGE);
  const Duration initial_cpu_time = GetThreadCpuTime();
  arena[0] = 0;
  if (GetThreadCpuTime() - initial_cpu_time > max_fault_time_) has_slow_faults_ = true;
  if (uses_base_pages) madvise(arena, kArenaBytes, MADV_HUGEPAGE);
  return arena;
}

void ArenaMapper::UnmapArena(void* arena) { munmap(arena, kArenaBytes); }

}  // namespace ridgeway::tree
