#pragma once

#include <memory>

#include "runtime/file_system.h"

namespace ridgeway::wal {

// A file without data that holds disk space for the log, so that commits go on after another
// program has filled the disk. Its methods block, and one thread at a time may call them.
class ReserveFile {
 public:
  // Opens the file if it exists, and changes nothing.
  ReserveFile(FileSystem& file_system, uint64_t full_size_bytes);

  uint64_t GetSizeBytes() const { return size_bytes_; }

  // Each shrinks the file for a write that failed with no_space, and returns false if it is too
  // small for that. Commits leave a sixteenth of the full size, so that the node can restart.
  bool ReleaseForCommit(uint64_t byte_count) { return Shrink(byte_count, full_size_bytes_ / 16); }
  bool ReleaseForRecovery(uint64_t byte_count) { return Shrink(byte_count, 0); }

  // Makes `required_bytes` free on a disk that has `free_bytes`, unless less than a quarter of the
  // full size would remain for commits. Returns true if it has shrunk the file.
  bool ReleaseForRepair(uint64_t required_bytes, uint64_t free_bytes);

  // Restores the full size if the disk has twice that in `free_bytes`. Returns the bytes it took.
  uint64_t Refill(uint64_t free_bytes);

 private:
  // The file is allocated in parts of this size, because btrfs frees only whole extents.
  uint64_t GetExtentBytes() const { return (full_size_bytes_ + 255) / 256; }

  void Open(FileSystem::OpenMode mode);
  bool Shrink(uint64_t byte_count, uint64_t min_size_bytes);

  FileSystem& file_system_;
  const uint64_t full_size_bytes_;
  std::unique_ptr<File> file_;
  uint64_t size_bytes_ = 0;
};

}  // namespace ridgeway::wal
