#pragma once

#include <algorithm>
#include <cstdint>

namespace ridgeway {

inline constexpr uint64_t kMaxRequestQueueBytes = 8 << 20;

// The size of each queue of waiting requests on a node with `limit_bytes`, or with no limit at 0.
constexpr uint64_t GetRequestQueueBytes(uint64_t limit_bytes) {
  if (limit_bytes == 0) return kMaxRequestQueueBytes;
  return std::clamp(limit_bytes / 256, kMaxRequestQueueBytes / 16, kMaxRequestQueueBytes);
}

inline constexpr uint64_t kMaxChangeBufferBytes = 64 << 20;

// The size of each replica's buffer for the change feed, likewise.
constexpr uint64_t GetChangeBufferBytes(uint64_t limit_bytes) {
  if (limit_bytes == 0) return kMaxChangeBufferBytes;
  return std::clamp(limit_bytes / 128, kMaxChangeBufferBytes / 64, kMaxChangeBufferBytes);
}

// The bytes that may still be added to a node, or to every replica of a shard.
struct MemoryBudget {
  static constexpr uint64_t kUnlimitedBytes = uint64_t{1} << 56;

  // Each deducts `byte_count` and returns true, or changes nothing.
  bool TryReserveGrowth(uint64_t byte_count) {
    return byte_count < growth_bytes && TryReserveForRename(byte_count);
  }
  bool TryReserveForRename(uint64_t byte_count) {
    if (byte_count > rename_bytes) return false;
    Deduct(byte_count);
    reserved_bytes += byte_count;
    return true;
  }

  // For a client's write, which need not add anything. The last one may exceed `write_bytes`.
  bool TryReserveForWrite(uint64_t byte_count) {
    if (unmeasured_write_bytes + recent_write_bytes >= write_bytes) return false;
    recent_write_bytes += byte_count;
    return true;
  }

  // Starts again from a `measured` budget, which may not reflect the latest reservations yet.
  void Renew(MemoryBudget measured) {
    measured.Deduct(reserved_bytes);
    measured.unmeasured_write_bytes = recent_write_bytes;
    *this = measured;
  }

  void Deduct(uint64_t byte_count) {
    growth_bytes -= std::min(growth_bytes, byte_count);
    rename_bytes -= std::min(rename_bytes, byte_count);
    eventual_growth_bytes -= std::min(eventual_growth_bytes, byte_count);
  }

  void LimitTo(const MemoryBudget& other) {
    eventual_growth_bytes = std::min(eventual_growth_bytes, other.eventual_growth_bytes);
    growth_bytes = std::min(growth_bytes, other.growth_bytes);
    rename_bytes = std::min(rename_bytes, other.rename_bytes);
    write_bytes = std::min(write_bytes, other.write_bytes);
    awaits_garbage_delay |= other.awaits_garbage_delay;
  }

  uint64_t growth_bytes = kUnlimitedBytes;  // For creates, migrations and large renames.

  // Includes `growth_bytes` and a reserve, so that small renames go on in a full cluster.
  uint64_t rename_bytes = kUnlimitedBytes;

  uint64_t reserved_bytes = 0;  // Since the last call of Renew.

  // What `growth_bytes` can become without a delete: after a purge of the trash, or a pause in fast
  // growth. Work that fits into it waits and does not fail.
  uint64_t eventual_growth_bytes = kUnlimitedBytes;

  // One replica's share of what all writes together may add, including the updates and renames that
  // a full node accepts. At 0, only removals succeed.
  uint64_t write_bytes = kUnlimitedBytes;

  // A replica is full, and locations in a garbage queue with a long delay are a cause.
  bool awaits_garbage_delay = false;

  // The reservations from `write_bytes` since the last call of Renew, and in the interval before.
  uint64_t recent_write_bytes = 0;
  uint64_t unmeasured_write_bytes = 0;
};

}  // namespace ridgeway
