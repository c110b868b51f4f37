#include "storage/tree/page_heap.h"

#include <absl/base/config.h>

#include <algorithm>
#include <bit>
#include <new>

#include "storage/tree/arena_pool.h"

namespace ridgeway::tree {
namespace {

constexpr size_t kArenaLineCount = kArenaBytes / kCacheLineBytes;

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
constexpr size_t kMallocLimitBytes = SIZE_MAX;
#else
constexpr size_t kMallocLimitBytes = kArenaBytes;
#endif

}  // namespace

struct PageHeap::Block {
  enum class State : uint8_t { kFree, kAllocated, kMalloc };

  char* GetLineAddress(ptrdiff_t line_index) {
    return reinterpret_cast<char*>(this) + line_index * static_cast<ptrdiff_t>(kCacheLineBytes);
  }

  // Returns null at the end of the arena.
  Block* GetSuccessor() {
    char* end = GetLineAddress(line_count);
    const bool is_last = reinterpret_cast<uintptr_t>(end) % kArenaBytes == 0;
    return is_last ? nullptr : reinterpret_cast<Block*>(end);
  }

  uint16_t line_count;
  uint16_t free_predecessor_line_count;  // 0 unless the adjacent lower block is free.
  State state;

  // Free blocks only: the page overlays these links.
  Block* next;
  Block* previous;
};

void* PageHeap::Allocate(size_t page_bytes) {
  static_assert(offsetof(Block, next) == kHeaderBytes);
  const size_t block_bytes = GetBlockBytes(page_bytes);
  const size_t line_count = block_bytes / kCacheLineBytes;
  const std::lock_guard lock(mutex_);
  Block* block = nullptr;
  if (malloc_bytes_ < kMallocLimitBytes || line_count >= kFreeListCount) {
    block = new (operator new(block_bytes))
        Block{.line_count = static_cast<uint16_t>(line_count), .state = Block::State::kMalloc};
    malloc_bytes_ += block_bytes;
  } else {
    block = AllocateFromArena(line_count);
  }
  return reinterpret_cast<char*>(block) + kHeaderBytes;
}

void PageHeap::Free(void* page) {
  auto* block = reinterpret_cast<Block*>(static_cast<char*>(page) - kHeaderBytes);
  const std::lock_guard lock(mutex_);
  if (block->state == Block::State::kMalloc) {
    malloc_bytes_ -= block->line_count * kCacheLineBytes;
    operator delete(block);
  } else {
    FreeToArena(block);
  }
}

size_t PageHeap::GetArenaCount() const {
  const std::lock_guard lock(mutex_);
  return arena_count_;
}

PageHeap::Block* PageHeap::AllocateFromArena(size_t line_count) {
  if (nonempty_list_mask_ >> line_count == 0) {
    LinkFreeBlock(AcquireArena(), kArenaLineCount);
    ++arena_count_;
  }
  Block* block = free_lists_[line_count + std::countr_zero(nonempty_list_mask_ >> line_count)];
  UnlinkFreeBlock(block);
  if (block->line_count > line_count) {
    LinkFreeBlock(block->GetLineAddress(line_count), block->line_count - line_count);
  } else if (Block* successor = block->GetSuccessor()) {
    successor->free_predecessor_line_count = 0;
  }
  block->line_count = line_count;
  block->state = Block::State::kAllocated;
  return block;
}

void PageHeap::FreeToArena(Block* block) {
  size_t line_count = block->line_count;
  Block* successor = block->GetSuccessor();
  if (successor != nullptr && successor->state == Block::State::kFree) {
    UnlinkFreeBlock(successor);
    line_count += successor->line_count;
  }
  if (block->free_predecessor_line_count > 0) {
    block = reinterpret_cast<Block*>(block->GetLineAddress(-block->free_predecessor_line_count));
    UnlinkFreeBlock(block);
    line_count += block->line_count;
  }
  if (line_count < kArenaLineCount) {
    LinkFreeBlock(block, line_count);
    return;
  }
  --arena_count_;
  ReleaseArena(block);
}

void PageHeap::LinkFreeBlock(void* address, size_t line_count) {
  const size_t list_index = std::min(line_count, kFreeListCount - 1);
  auto* block = new (address) Block{.line_count = static_cast<uint16_t>(line_count),
                                    .state = Block::State::kFree,
                                    .next = free_lists_[list_index]};
  if (block->next != nullptr) block->next->previous = block;
  free_lists_[list_index] = block;
  nonempty_list_mask_ |= uint64_t{1} << list_index;
  if (Block* successor = block->GetSuccessor()) successor->free_predecessor_line_count = line_count;
}

void PageHeap::UnlinkFreeBlock(Block* block) {
  const size_t list_index = std::min<size_t>(block->line_count, kFreeListCount - 1);
  (block->previous != nullptr ? block->previous->next : free_lists_[list_index]) = block->next;
  if (block->next != nullptr) block->next->previous = block->previous;
  if (free_lists_[list_index] == nullptr) nonempty_list_mask_ &= ~(uint64_t{1} << list_index);
}

}  // namespace ridgeway::tree
