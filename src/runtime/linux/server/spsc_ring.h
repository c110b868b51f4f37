#pragma once

#include <array>
#include <atomic>
#include <cstddef>

#include "base/prefetch.h"

namespace ridgeway {

// A bounded queue without locks, for one producing and one consuming thread. Both use the slots in
// place, so a slot keeps its buffers, and its old content until the producer replaces it.
template <typename Slot, size_t kCapacity>
class SpscRing {
 public:
  // For the producer. Returns the slot that Push publishes, or null if the ring is full.
  Slot* FindFreeSlot() {
    const size_t push_count = push_count_.load(std::memory_order_relaxed);
    if (push_count - pop_count_.load(std::memory_order_acquire) == kCapacity) return nullptr;
    return &slots_[push_count % kCapacity].slot;
  }

  void Push() { Increment(push_count_); }

  // For the consumer. Returns the slot that Pop frees, or null if the ring is empty.
  const Slot* FindOldestSlot() const {
    const size_t pop_count = pop_count_.load(std::memory_order_relaxed);
    if (pop_count == push_count_.load(std::memory_order_acquire)) return nullptr;
    return &slots_[pop_count % kCapacity].slot;
  }

  void Pop() { Increment(pop_count_); }

  // For any thread.
  bool IsEmpty() const { return pop_count_.load() == push_count_.load(); }

 private:
  struct alignas(kCacheLineBytes) AlignedSlot {
    Slot slot;
  };

  // Each counter has one writer, so it needs no locked instruction.
  static void Increment(std::atomic<size_t>& count) {
    count.store(count.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  }

  std::array<AlignedSlot, kCapacity> slots_;
  alignas(kCacheLineBytes) std::atomic<size_t> push_count_ = 0;
  alignas(kCacheLineBytes) std::atomic<size_t> pop_count_ = 0;
};

}  // namespace ridgeway
