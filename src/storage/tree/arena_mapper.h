#pragma once

#include <atomic>
#include <cstddef>

#include "base/time.h"

namespace ridgeway::tree {

// The size and alignment of an arena: one huge page.
inline constexpr size_t kArenaBytes = size_t{2} << 20;

// Gets arenas from the kernel, and chooses their page size. Thread-safe.
//
// The fault of a huge page takes 0.1 ms on hardware, but up to 10 ms in a virtual machine whose
// host supplies memory on demand. Many kernels do not preempt it, so on any thread it stalls the
// event loop of that core. See journal/bugs/huge-page-faults.md.
class ArenaMapper {
 public:
  explicit ArenaMapper(Duration max_fault_time = 1ms) : max_fault_time_(max_fault_time) {}

  // Returns null on failure. The arena has base pages if `is_latency_sensitive` and the fault of an
  // earlier huge page exceeded `max_fault_time`. The kernel may merge them later.
  char* MapArena(bool is_latency_sensitive);

  static void UnmapArena(void* arena);

 private:
  const Duration max_fault_time_;
  std::atomic<bool> has_slow_faults_ = false;
};

}  // namespace ridgeway::tree
