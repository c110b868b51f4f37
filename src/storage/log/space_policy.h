#pragma once

#include <cstdint>
#include <optional>

#include "base/space_level.h"

namespace ridgeway::wal {

struct DiskUsage {
  uint64_t free_bytes = 0;
  uint64_t reserve_file_bytes = 0;
  bool lacks_inodes = false;     // No snapshot or segment can be created.
  uint64_t snapshot_bytes = 0;   // The free space that new snapshots of all groups need.
  uint64_t segment_bytes = 0;    // Of all segment files.
  uint64_t unwritten_bytes = 0;  // The part of `segment_bytes` that later commits can fill.
};

// Decides which writes the disk has space for. Only a snapshot frees the log, and only a removal
// shrinks a snapshot, so other writes stop while there is still space for both.
class SpacePolicy {
 public:
  explicit SpacePolicy(uint64_t reserve_bytes) : reserve_bytes_(reserve_bytes) {}

  uint64_t GetFullReserveFileBytes() const { return reserve_bytes_ / 4; }

  // The free bytes that may be allocated without leaving SpaceLevel::kAllWrites.
  uint64_t GetSurplusBytes(const DiskUsage& usage) const;

  // True if the snapshots still fit and would free much of the log, but its growth is about to take
  // their space. All writes then wait, removals too.
  bool MustAwaitCompaction(const DiskUsage& usage) const;

  SpaceLevel UpdateLevel(const DiskUsage& usage);

 private:
  const uint64_t reserve_bytes_;

  // While the log competes with snapshots for the last free space: the size of the segments up to
  // which they take all kinds of writes.
  std::optional<uint64_t> max_segment_bytes_;
};

}  // namespace ridgeway::wal
