#pragma once

#include <cstdint>
#include <utility>

#include "storage/entry_tree.h"

namespace ridgeway {

// Estimates the memory that a copy of a tree pins. While a copy exists, each write duplicates its
// page, so even deletes take memory. Create the meter together with the copy.
class PinnedPageMeter {
 public:
  // `live_tree` must outlive the calls of ExceedsLimit.
  explicit PinnedPageMeter(const EntryTree& live_tree)
      : live_tree_(live_tree), initial_overhead_bytes_(GetOverheadBytes()) {}

  bool ExceedsLimit(uint64_t max_bytes) const {
    return std::cmp_greater(GetOverheadBytes() - initial_overhead_bytes_, max_bytes);
  }

 private:
  // The memory of the shared heap that the live tree does not use.
  int64_t GetOverheadBytes() const {
    return static_cast<int64_t>(live_tree_.GetHeapBytes() - live_tree_.GetMemoryBytes());
  }

  const EntryTree& live_tree_;
  const int64_t initial_overhead_bytes_;
};

}  // namespace ridgeway
