#pragma once

#include <memory>
#include <string>

#include "storage/log/format.h"

namespace ridgeway::wal {

struct Segment {
  std::string GetName() const { return GetSegmentName(generation, pack_count); }
  BatchLocation GetLocation(uint64_t offset) const { return {generation, offset, pack_count}; }

  Generation generation = 0;
  uint32_t pack_count = 0;  // See BatchLocation.
  uint64_t size_bytes = 0;
  uint64_t end_offset = 0;  // After the last batch.
  FileIdentity identity;
  std::shared_ptr<File> file;      // Null once the segment is no longer written.
  bool has_large_batches = false;  // So it has little padding, and mostly compressed entries.
  bool is_damaged = false;         // So it is neither packed nor recycled.
};

// Opens the segment that holds `location`. Blocks.
Result<Segment> OpenSegment(FileSystem& file_system, BatchLocation location,
                            FileSystem::OpenMode mode = FileSystem::OpenMode::kExisting);

// Ignores a mark by change time, which the next write to `file` sets again. Blocks.
Result<FileIdentity> GetIdentityAfterWrite(File& file);

// Required before a checkpoint records the identity of `segment`, which this updates. Blocks.
Status MarkSegmentAsOriginal(Segment& segment);

// A copy of the directory that consists of hard links shares its segments with the original, and
// lacks only the later ones. So a segment gets an end block once its successor has a synced batch.
// The block is not synced: a start writes that of the newest full segment again. Each blocks.
Status WriteEndBlock(const Manifest& manifest, const Segment& segment);
Result<bool> HasEndBlock(const Manifest& manifest, const Segment& segment);

}  // namespace ridgeway::wal
