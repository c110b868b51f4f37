#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/prefetch.h"

namespace ridgeway::tree {

// Allocates the variable-sized pages of one tree and its copies. Not thread-safe.
//
// Pages come from 2 MiB arenas that the kernel backs with huge pages. The allocator is best-fit and
// coalescing, because leaves grow in step and would strand memory in slabs of fixed size classes.
// An arena is released when it becomes empty. The first 2 MiB come from malloc, so that a small
// tree maps no arena; under AddressSanitizer, everything does.
//
// Compaction evacuates one arena at a time: the heap stops allocating from it, and the tree moves
// the pages that FindPageToEvacuate returns.
class PageHeap {
 public:
  // The size of the allocator's header, which precedes each page in its first cache line.
  static constexpr size_t kHeaderBytes = 8;

  PageHeap() = default;
  PageHeap(const PageHeap&) = delete;
  PageHeap& operator=(const PageHeap&) = delete;

  // Requires that every page has been freed.
  ~PageHeap() = default;

  // Returns the memory that a page of `page_bytes` occupies.
  static constexpr size_t GetBlockBytes(size_t page_bytes) {
    return (kHeaderBytes + page_bytes + kCacheLineBytes - 1) / kCacheLineBytes * kCacheLineBytes;
  }

  // The result is aligned to 8 bytes. Throws std::bad_alloc if memory is exhausted.
  void* Allocate(size_t page_bytes);
  void Free(void* page);

  // Like Free, for a page that a copy has just replaced. The next allocation of its size may get
  // its block, which is still in the CPU cache. The free lists would cost both calls several
  // dependent cache misses. Free and FindPageToEvacuate return such blocks to their arenas.
  void Recycle(void* page);

  size_t GetArenaCount() const { return arena_count_; }
  size_t GetMallocBytes() const { return malloc_bytes_; }
  size_t GetAllocatedBytes() const {
    return malloc_bytes_ + (allocated_line_count_ - cached_line_count_) * kCacheLineBytes;
  }

  // Returns a page that the caller should copy to a new allocation and free, or null if the heap is
  // compact. It returns the same page until that is freed.
  void* FindPageToEvacuate();

 private:
  struct Block;

  struct Arena {
    char* address = nullptr;  // Null if this element of `arenas_` is unused.
    size_t allocated_line_count = 0;
  };

  // A stack of recycled blocks of one size, which count as allocated in their arenas. Leaves enter
  // and leave a size at random, so one allocation in `blocks.size() + 1` finds it empty.
  struct BlockCache {
    size_t count = 0;
    std::array<Block*, 7> blocks{};
  };

  // List N holds the free blocks of N cache lines. The last list also holds all larger ones.
  static constexpr size_t kFreeListCount = 64;

  static Block* GetBlock(void* page);
  bool IsEvacuating(size_t arena_index) const;
  void FreeBlock(Block* block);
  void FlushBlockCaches();
  Block* AllocateFromArena(size_t line_count);
  void FreeToArena(Block* block);
  void AddArena();
  void RemoveArena(size_t arena_index);
  std::optional<size_t> ChooseArenaToEvacuate() const;
  void LinkFreeBlock(void* address, size_t line_count, size_t arena_index);
  void UnlinkFreeBlock(Block* block);

  uint64_t nonempty_list_mask_ = 0;
  std::array<Block*, kFreeListCount> free_lists_{};
  std::array<BlockCache, kFreeListCount> block_caches_;  // Indexed by the line count.
  size_t cached_line_count_ = 0;
  size_t malloc_bytes_ = 0;
  std::vector<Arena> arenas_;
  size_t arena_count_ = 0;
  size_t allocated_line_count_ = 0;  // In all arenas.
  size_t newest_arena_index_ = 0;

  // Null, or a block of the arena in evacuation that no allocated block precedes. The free blocks
  // of that arena are in no list and do not coalesce.
  Block* evacuation_cursor_ = nullptr;
};

}  // namespace ridgeway::tree
