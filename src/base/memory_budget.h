#pragma once

#include <algorithm>
#include <cstdint>

namespace ridgeway {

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

  // Starts again from a `measured` budget, which may not reflect the latest reservations yet.
  void Renew(MemoryBudget measured) {
    measured.Deduct(reserved_bytes);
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
  }

  uint64_t growth_bytes = kUnlimitedBytes;  // For creates, migrations and large renames.

  // Includes `growth_bytes` and a reserve, so that small renames go on in a full cluster.
  uint64_t rename_bytes = kUnlimitedBytes;

  uint64_t reserved_bytes = 0;  // Since the last call of Renew.

  // What `growth_bytes` can become without a delete: after a purge of the trash, or a pause in fast
  // growth. Work that fits into it waits and does not fail.
  uint64_t eventual_growth_bytes = kUnlimitedBytes;
};

}  // namespace ridgeway
