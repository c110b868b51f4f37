#include "storage/tree/page_heap.h"

#include <absl/base/config.h>

#include <algorithm>
#include <bit>
#include <new>
#include <utility>

#include "storage/tree/arena_pool.h"

namespace ridgeway::tree {
namespace {

constexpr size_t kArenaLineCount = kArenaBytes / kCacheLineBytes;

// Compaction runs while more than one arena and this share of the others are free. Random inserts
// alone leave up to 5% free, in holes that later inserts reuse.
constexpr size_t kMaxFreePercent = 7;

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
  State state : 8;
  uint32_t arena_index : 24;

  // Free blocks only: the page overlays these links.
  Block* next;
  Block* previous;
};

PageHeap::Block* PageHeap::GetBlock(void* page) {
  return reinterpret_cast<Block*>(static_cast<char*>(page) - kHeaderBytes);
}

bool PageHeap::IsEvacuating(size_t arena_index) const {
  return evacuation_cursor_ != nullptr && evacuation_cursor_->arena_index == arena_index;
}

void* PageHeap::Allocate(size_t page_bytes) {
  static_assert(offsetof(Block, next) == kHeaderBytes);
  const size_t block_bytes = GetBlockBytes(page_bytes);
  const size_t line_count = block_bytes / kCacheLineBytes;
  Block* block = nullptr;
  if ((arena_count_ == 0 && malloc_bytes_ < kMallocLimitBytes) || line_count >= kFreeListCount) {
    block = new (operator new(block_bytes))
        Block{.line_count = static_cast<uint16_t>(line_count), .state = Block::State::kMalloc};
    malloc_bytes_ += block_bytes;
  } else if (BlockCache& cache = block_caches_[line_count]; cache.count > 0) {
    block = cache.blocks[--cache.count];
    cached_line_count_ -= line_count;
  } else {
    block = AllocateFromArena(line_count);
  }
  return reinterpret_cast<char*>(block) + kHeaderBytes;
}

void PageHeap::Free(void* page) {
  FlushBlockCaches();
  FreeBlock(GetBlock(page));
}

void PageHeap::FreeBlock(Block* block) {
  if (block->state == Block::State::kMalloc) {
    malloc_bytes_ -= block->line_count * kCacheLineBytes;
    operator delete(block);
  } else {
    FreeToArena(block);
  }
}

void PageHeap::Recycle(void* page) {
  Block* block = GetBlock(page);
  if (block->state == Block::State::kMalloc || IsEvacuating(block->arena_index))
    return FreeBlock(block);
  BlockCache& cache = block_caches_[block->line_count];
  if (cache.count == cache.blocks.size()) return FreeToArena(block);
  cache.blocks[cache.count++] = block;
  cached_line_count_ += block->line_count;
}

void PageHeap::FlushBlockCaches() {
  if (cached_line_count_ == 0) return;
  for (BlockCache& cache : block_caches_) {
    while (cache.count > 0) FreeToArena(cache.blocks[--cache.count]);
  }
  cached_line_count_ = 0;
}

void* PageHeap::FindPageToEvacuate() {
  if (evacuation_cursor_ == nullptr) {
    FlushBlockCaches();
    const std::optional<size_t> arena_index = ChooseArenaToEvacuate();
    if (!arena_index) return nullptr;
    evacuation_cursor_ = reinterpret_cast<Block*>(arenas_[*arena_index].address);
    for (Block* block = evacuation_cursor_; block != nullptr; block = block->GetSuccessor()) {
      if (block->state == Block::State::kFree) UnlinkFreeBlock(block);
    }
  }
  // The arena has an allocated block, or it would have been removed.
  while (evacuation_cursor_->state == Block::State::kFree) {
    evacuation_cursor_ = evacuation_cursor_->GetSuccessor();
  }
  return reinterpret_cast<char*>(evacuation_cursor_) + kHeaderBytes;
}

// The newest arena is exempt. It receives the pages that fit no hole, so evacuating it could move
// the same pages forever.
std::optional<size_t> PageHeap::ChooseArenaToEvacuate() const {
  if (arena_count_ < 2 || 100 * allocated_line_count_ >=
                              (100 - kMaxFreePercent) * (arena_count_ - 1) * kArenaLineCount) {
    return std::nullopt;
  }
  std::optional<size_t> emptiest;
  for (size_t index = 0; index < arenas_.size(); ++index) {
    if (arenas_[index].address == nullptr || index == newest_arena_index_) continue;
    if (!emptiest ||
        arenas_[index].allocated_line_count < arenas_[*emptiest].allocated_line_count) {
      emptiest = index;
    }
  }
  return emptiest;
}

PageHeap::Block* PageHeap::AllocateFromArena(size_t line_count) {
  if (nonempty_list_mask_ >> line_count == 0) AddArena();
  Block* block = free_lists_[line_count + std::countr_zero(nonempty_list_mask_ >> line_count)];
  UnlinkFreeBlock(block);
  if (block->line_count > line_count) {
    LinkFreeBlock(block->GetLineAddress(line_count), block->line_count - line_count,
                  block->arena_index);
  } else if (Block* successor = block->GetSuccessor()) {
    successor->free_predecessor_line_count = 0;
  }
  block->line_count = line_count;
  block->state = Block::State::kAllocated;
  arenas_[block->arena_index].allocated_line_count += line_count;
  allocated_line_count_ += line_count;
  return block;
}

void PageHeap::FreeToArena(Block* block) {
  const size_t arena_index = block->arena_index;
  size_t line_count = block->line_count;
  allocated_line_count_ -= line_count;
  const bool is_empty = (arenas_[arena_index].allocated_line_count -= line_count) == 0;
  if (IsEvacuating(arena_index)) {
    block->state = Block::State::kFree;
    if (!is_empty) return;
    evacuation_cursor_ = nullptr;
    return RemoveArena(arena_index);
  }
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
  is_empty ? RemoveArena(arena_index) : LinkFreeBlock(block, line_count, arena_index);
}

void PageHeap::AddArena() {
  newest_arena_index_ = std::ranges::find(arenas_, nullptr, &Arena::address) - arenas_.begin();
  if (newest_arena_index_ == arenas_.size()) arenas_.emplace_back();
  auto* address = static_cast<char*>(AcquireArena());
  arenas_[newest_arena_index_].address = address;
  ++arena_count_;
  LinkFreeBlock(address, kArenaLineCount, newest_arena_index_);
}

void PageHeap::RemoveArena(size_t arena_index) {
  --arena_count_;
  ReleaseArena(std::exchange(arenas_[arena_index].address, nullptr));
}

void PageHeap::LinkFreeBlock(void* address, size_t line_count, size_t arena_index) {
  const size_t list_index = std::min(line_count, kFreeListCount - 1);
  auto* block = new (address) Block{.line_count = static_cast<uint16_t>(line_count),
                                    .state = Block::State::kFree,
                                    .arena_index = static_cast<uint32_t>(arena_index),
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
