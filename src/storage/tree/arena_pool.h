#pragma once

#include <cstddef>
#include <functional>

// The source of the arenas of all page heaps in the process. Thread-safe.
namespace ridgeway::tree {

// The size and alignment of an arena: one huge page.
inline constexpr size_t kArenaBytes = size_t{2} << 20;

// Throws std::bad_alloc if memory is exhausted. The content is unspecified.
void* AcquireArena();
void ReleaseArena(void* arena);

// Runs `task`, which frees pages, on the thread of MaintainArenas, or at once if there is none.
void RunOnArenaThread(std::function<void()> task);

// Never returns. Once the first arena is acquired, it keeps a few more resident, and unmaps the
// released ones. The first write to a huge page takes 0.1 ms on hardware and up to 4 ms in a
// virtual machine; without a thread in this function, the callers above pay for that.
[[noreturn]] void MaintainArenas();

}  // namespace ridgeway::tree
