#include "storage/tree/arena_pool.h"

#include <sys/mman.h>

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <new>
#include <utility>
#include <vector>

namespace ridgeway::tree {
namespace {

constexpr size_t kMinSpareCount = 2;
constexpr size_t kMaxSpareCount = 3;
constexpr size_t kIdleSpareCount = 1;
constexpr std::chrono::seconds kIdleDelay{2};
constexpr size_t kBasePageBytes = 4096;

struct ArenaPool {
  std::mutex mutex;
  std::condition_variable has_changed;
  std::vector<void*> spares;
  std::vector<std::function<void()>> tasks;
  bool is_maintained = false;
};

// Never destroyed, because MaintainArenas runs until the process ends.
ArenaPool& GetPool() {
  static ArenaPool& pool = *new ArenaPool;
  return pool;
}

// Returns null on failure.
void* MapArena() {
  void* mapping =
      mmap(nullptr, 2 * kArenaBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) return nullptr;
  // The highest aligned range adjoins the previous arena, so the kernel merges their mappings.
  const size_t tail_bytes = reinterpret_cast<uintptr_t>(mapping) % kArenaBytes;
  char* arena = static_cast<char*>(mapping) + kArenaBytes - tail_bytes;
  munmap(mapping, kArenaBytes - tail_bytes);
  if (tail_bytes > 0) munmap(arena + kArenaBytes, tail_bytes);
  madvise(arena, kArenaBytes, MADV_HUGEPAGE);  // On failure, the arena uses base pages.
  return arena;
}

// MADV_POPULATE_WRITE would hold the address space's lock, and block other threads' mmap calls.
void* MapResidentArena() {
  auto* arena = static_cast<char*>(MapArena());
  for (size_t offset = 0; arena != nullptr && offset < kArenaBytes; offset += kBasePageBytes) {
    arena[offset] = 0;
  }
  return arena;
}

void* PopSpare(ArenaPool& pool) {
  void* arena = pool.spares.back();
  pool.spares.pop_back();
  return arena;
}

void RunNextTask(ArenaPool& pool, std::unique_lock<std::mutex>& lock) {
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
  void* arena = pool.spares.empty() ? nullptr : PopSpare(pool);
  lock.unlock();
  pool.has_changed.notify_one();
  if (arena == nullptr) arena = MapArena();
  if (arena == nullptr) throw std::bad_alloc();
  return arena;
}

void ReleaseArena(void* arena) {
  ArenaPool& pool = GetPool();
  std::unique_lock lock(pool.mutex);
  const bool is_kept = pool.is_maintained || pool.spares.size() < kMaxSpareCount;
  if (is_kept) pool.spares.push_back(arena);
  lock.unlock();
  if (is_kept) return pool.has_changed.notify_one();
  munmap(arena, kArenaBytes);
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
  pool.has_changed.notify_one();
}

void MaintainArenas() {
  ArenaPool& pool = GetPool();
  std::unique_lock lock(pool.mutex);
  pool.is_maintained = true;
  while (true) {
    bool is_idle = false;
    if (!pool.tasks.empty()) {
      RunNextTask(pool, lock);
    } else if (pool.spares.size() > kIdleSpareCount) {
      is_idle = pool.has_changed.wait_for(lock, kIdleDelay) == std::cv_status::timeout;
    } else {
      pool.has_changed.wait(lock);
    }
    while (!is_idle && pool.spares.size() < kMinSpareCount) {
      lock.unlock();
      void* arena = MapResidentArena();
      lock.lock();
      if (arena == nullptr) break;
      pool.spares.push_back(arena);
    }
    while (pool.spares.size() > (is_idle ? kIdleSpareCount : kMaxSpareCount)) {
      void* arena = PopSpare(pool);
      lock.unlock();
      munmap(arena, kArenaBytes);
      lock.lock();
    }
  }
}

}  // namespace ridgeway::tree
