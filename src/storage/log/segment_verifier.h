#pragma once

#include <memory>

#include "storage/log/reader.h"

namespace ridgeway::wal {

// Reads all that a recovery would read of one segment, which may still be written.
class SegmentVerifier {
 public:
  // `segment` has the size and the end offset that are synced.
  SegmentVerifier(FileSystem& file_system, const Manifest& manifest, const Segment& segment)
      : file_system_(file_system),
        manifest_(manifest),
        location_(segment.GetLocation(0)),
        end_offset_(segment.end_offset),
        size_bytes_(segment.size_bytes),
        identity_(segment.identity),
        written_file_(segment.file) {}

  // See FileCheck::run_step.
  Result<bool> VerifyNextRange();

 private:
  Status OpenReader();
  Status CheckIdentity(const Segment& segment) const;

  FileSystem& file_system_;
  Manifest manifest_;
  BatchLocation location_;  // Of the next read.
  uint64_t end_offset_;
  uint64_t size_bytes_;
  FileIdentity identity_;
  std::weak_ptr<File> written_file_;  // Expired unless the segment is the current one or a spare.
  std::unique_ptr<SegmentReader> reader_;
};

}  // namespace ridgeway::wal
