#pragma once

#include <functional>

#include "storage/tree/arena_mapper.h"

// The source of the arenas of all page heaps in the process. Thread-safe.
namespace ridgeway::tree {

// Throws std::bad_alloc if memory is exhausted. The content is unspecified.
void* AcquireArena();
void ReleaseArena(void* arena);

// Unless `is_enabled`, MaintainArenas keeps no unused arena resident. The default is true.
void SetSpareArenasEnabled(bool is_enabled);

// Runs `task`, which frees pages, on the thread of MaintainArenas, or at once if there is none.
void RunOnArenaThread(std::function<void()> task);

// Never returns. Once the first arena is acquired, it keeps a few more resident, and unmaps the
// released ones. Without a thread in this function, the callers above wait for the page faults.
// Any thread may call `is_latency_sensitive`; see ArenaMapper::MapArena.
[[noreturn]] void MaintainArenas(std::function<bool()> is_latency_sensitive);

}  // namespace ridgeway::tree
