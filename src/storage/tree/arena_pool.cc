#include "storage/tree/arena_pool.h"

#include <chrono>
#include <mutex>
#include <new>
#include <utility>
#include <vector>

#include "base/priority_mutex.h"

namespace ridgeway::tree {
namespace {

constexpr size_t kMinSpareCount = 2;
constexpr size_t kMaxSpareCount = 3;
constexpr size_t kIdleSpareCount = 1;
constexpr std::chrono::seconds kIdleDelay{2};
constexpr size_t kBasePageBytes = 4096;

struct ArenaPool {
  PriorityMutex mutex;
  NonblockingCondition has_changed;
  std::vector<void*> spares;
  std::vector<std::function<void()>> tasks;
  bool is_maintained = false;
  bool keeps_spares = true;
  std::function<bool()> is_latency_sensitive = [] { return false; };
  ArenaMapper mapper;  // Needs no lock.
};

// Never destroyed, because MaintainArenas runs until the process ends.
ArenaPool& GetPool() {
  static ArenaPool& pool = *new ArenaPool;
  return pool;
}

// Releases `lock`. Returns null on failure.
char* MapArena(ArenaPool& pool, std::unique_lock<PriorityMutex>& lock) {
  const bool is_latency_sensitive = pool.is_latency_sensitive();
  lock.unlock();
  return pool.mapper.MapArena(is_latency_sensitive);
}

// MADV_POPULATE_WRITE would hold the address space's lock, and block other threads' mmap calls.
void* MapResidentArena(ArenaPool& pool, std::unique_lock<PriorityMutex>& lock) {
  char* arena = MapArena(pool, lock);
  for (size_t offset = 0; arena != nullptr && offset < kArenaBytes; offset += kBasePageBytes) {
    arena[offset] = 0;
  }
  lock.lock();
  return arena;
}

void* PopSpare(ArenaPool& pool) {
  void* arena = pool.spares.back();
  pool.spares.pop_back();
  return arena;
}

void RunNextTask(ArenaPool& pool, std::unique_lock<PriorityMutex>& lock) {
  std::function<void()> task = std::move(pool.tasks.back());
  pool.tasks.pop_back();
  lock.unlock();
  std::exchange(task, nullptr)();
  lock.lock();
}

}  // namespace

void* AcquireArena() {
  ArenaPool& pool = GetPool();
  std::unique_lock lock(pool.mutex);
  pool.has_changed.NotifyAll();
  void* arena = pool.spares.empty() ? MapArena(pool, lock) : PopSpare(pool);
  if (arena == nullptr) throw std::bad_alloc();
  return arena;
}

void ReleaseArena(void* arena) {
  ArenaPool& pool = GetPool();
  std::unique_lock lock(pool.mutex);
  const bool is_kept = pool.is_maintained || pool.spares.size() < kMaxSpareCount;
  if (is_kept) pool.spares.push_back(arena);
  lock.unlock();
  if (is_kept) return pool.has_changed.NotifyAll();
  ArenaMapper::UnmapArena(arena);
}

void SetSpareArenasEnabled(bool is_enabled) {
  ArenaPool& pool = GetPool();
  const std::lock_guard lock(pool.mutex);
  pool.keeps_spares = is_enabled;
  if (!is_enabled) pool.has_changed.NotifyAll();
}

void RunOnArenaThread(std::function<void()> task) {
  ArenaPool& pool = GetPool();
  std::unique_lock lock(pool.mutex);
  if (!pool.is_maintained) {
    lock.unlock();
    return task();
  }
  pool.tasks.push_back(std::move(task));
  lock.unlock();
  pool.has_changed.NotifyAll();
}

void MaintainArenas(std::function<bool()> is_latency_sensitive) {
  ArenaPool& pool = GetPool();
  std::unique_lock lock(pool.mutex);
  pool.is_maintained = true;
  pool.is_latency_sensitive = std::move(is_latency_sensitive);
  while (true) {
    bool is_idle = false;
    if (!pool.tasks.empty()) {
      RunNextTask(pool, lock);
    } else if (pool.spares.size() > kIdleSpareCount) {
      is_idle = !pool.has_changed.Wait(lock, kIdleDelay);
    } else {
      pool.has_changed.Wait(lock);
    }
    while (pool.keeps_spares && !is_idle && pool.spares.size() < kMinSpareCount) {
      void* arena = MapResidentArena(pool, lock);
      if (arena == nullptr) break;
      pool.spares.push_back(arena);
    }
    const size_t max_spare_count = is_idle ? kIdleSpareCount : kMaxSpareCount;
    while (pool.spares.size() > (pool.keeps_spares ? max_spare_count : 0)) {
      void* arena = PopSpare(pool);
      lock.unlock();
      ArenaMapper::UnmapArena(arena);
      lock.lock();
    }
  }
}

}  // namespace ridgeway::tree
