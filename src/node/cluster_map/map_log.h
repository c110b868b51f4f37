#pragma once

#include <memory>
#include <span>

#include "controller/cluster_map.h"
#include "runtime/file_system.h"

// The file with the deltas that follow the stored cluster map. See docs/formats.md. All functions
// block.
namespace ridgeway {

// Applies the deltas that follow `map` in the file, up to the first torn or damaged one. A file
// that belongs to another map has none.
void ReplayMapLog(FileSystem& file_system, ClusterMap& map);

// One thread at a time may use it.
class MapLog {
 public:
  explicit MapLog(FileSystem& file_system) : file_system_(file_system) {}

  // Removes the file, once `map` has been stored as a whole.
  void Reset(const ClusterMap& map);

  // Durably adds `deltas`, which follow the earlier ones. Requires a Reset, and another after a
  // failure.
  Status Append(std::span<const pb::MapDelta> deltas);

  // Fails unless the disk has everything that was appended since the last Reset.
  Status Verify() const;

 private:
  FileSystem& file_system_;
  std::unique_ptr<File> file_;
  uint64_t checksum_seed_ = 0;
  uint64_t size_bytes_ = 0;
};

}  // namespace ridgeway
