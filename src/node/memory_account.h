#pragma once

#include <cstdint>
#include <optional>

#include "base/memory_budget.h"

namespace ridgeway {

// The one account of a node's memory. It measures the resident size, so it counts entries, garbage,
// staged imports, snapshots, retry records and buffers alike.
//
// An allocator seldom returns freed memory to the system, so the resident size alone would keep the
// node refusing after deletes. The account remembers how large the shards' state was when the
// resident size reached the soft limit, and lets the state grow back to that size. Near the limit
// itself, each further growth of the resident size lowers that maximum to the current state.
// A node that grows so fast that it would pass the limit before its peers react refuses earlier.
class MemoryAccount {
 public:
  // A `limit_bytes` of 0 means no limit. `overhead_bytes` is the expected resident size without the
  // states. It replaces a lower measurement during a load, which precedes most buffers.
  explicit MemoryAccount(uint64_t limit_bytes, uint64_t overhead_bytes = 0)
      : limit_bytes_(limit_bytes), overhead_bytes_(overhead_bytes) {}

  // Call this at a fixed interval. While a replica `is_loading` its state, `state_bytes` lacks that
  // state, and fast growth is no sign of writes.
  void Update(uint64_t resident_bytes, uint64_t state_bytes, bool is_loading = false);

  // Its `write_bytes` are those of all replicas together.
  const MemoryBudget& GetBudget() const { return budget_; }
  bool IsExhausted() const { return budget_.growth_bytes == 0; }

  // What the state may still add, as measured, without the forecast. Negative above the soft limit.
  int64_t free_bytes() const { return free_bytes_; }

  // From the next update on, a full state may grow again as soon as it has shrunk by any amount.
  void ClearHysteresis() { is_state_full_ = false; }

  // From the next update on, the budget ignores `byte_count` of the state. `free_bytes` does not.
  void SetExemptBytes(uint64_t byte_count) { exempt_bytes_ = byte_count; }

  // From the next update on, `byte_count` of the resident size does not make the node full: they
  // are freed when a snapshot or a backup ends. Writes wait for them instead; see LimitPinnedPages.
  void SetTransientBytes(uint64_t byte_count) { transient_bytes_ = byte_count; }

  // From the next update on, growth waits unless `byte_count` more would fit below the ceiling. See
  // GroupStatus::replay_excess_bytes.
  void SetReplayExcessBytes(uint64_t byte_count) { replay_excess_bytes_ = byte_count; }

  // What the state may add by any means. Negative if it is already larger than that permits.
  int64_t state_headroom_bytes() const { return state_headroom_bytes_; }

  // The largest size of the states. Unlike the headroom, it does not shrink during a load.
  int64_t GetStateCeilingBytes() const { return static_cast<int64_t>(state_ceiling_bytes_); }

 private:
  bool IsMaxStateOutdated(double lasting_fraction, uint64_t state_bytes);
  void UpdateStateHeadroom(double resident_fraction, uint64_t state_bytes, bool is_loading);
  void ReserveReplayMemory(uint64_t state_bytes);

  const uint64_t limit_bytes_;
  const uint64_t overhead_bytes_;
  std::optional<uint64_t> max_state_bytes_;
  double next_fraction_ = 0;  // Of the limit: the resident size that lowers `max_state_bytes_`.
  uint32_t unused_memory_update_count_ = 0;  // Consecutive ones; see IsMaxStateOutdated.
  std::optional<double> previous_fraction_;
  uint64_t exempt_bytes_ = 0;
  uint64_t transient_bytes_ = 0;
  bool is_state_full_ = false;
  int64_t free_bytes_ = MemoryBudget::kUnlimitedBytes;
  MemoryBudget budget_;
  double state_ceiling_bytes_ = 0;
  uint64_t replay_excess_bytes_ = 0;
  double replay_ceiling_bytes_ = 0;
  int64_t state_headroom_bytes_ = MemoryBudget::kUnlimitedBytes;
};

}  // namespace ridgeway
