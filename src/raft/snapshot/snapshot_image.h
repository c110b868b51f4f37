#pragma once

#include <atomic>
#include <memory>
#include <string_view>

#include "raft/snapshot/snapshot_header.h"
#include "raft/state_machine.h"
#include "storage/snapshot_file.h"

namespace ridgeway::raft {

// One snapshot on its way into its file, into a loader, or both. All methods block, and run in the
// background.
class SnapshotImage {
 public:
  // `loader` may be null.
  SnapshotImage(FileSystem& file_system, SnapshotHeader header,
                std::unique_ptr<SnapshotLoader> loader)
      : file_system_(file_system), header_(std::move(header)), loader_(std::move(loader)) {}

  const SnapshotHeader& GetHeader() const { return header_; }
  bool HasLoader() const { return loader_ != nullptr; }
  SnapshotLoader& GetLoader() { return *loader_; }

  // Of the file that is read, or of what has been written so far. Any thread may call it.
  uint64_t GetSizeBytes() const { return size_bytes_; }

  // Passes the next block of the group's file to the loader. The first call also replaces the
  // header with that of the file. Returns false after the last block.
  Result<bool> LoadNextBlock();

  // See SnapshotWriter::AppendBlock. The event loop may call it between two steps.
  void SetWriteBytes(size_t write_bytes) { write_bytes_ = write_bytes; }

  // These three write a new file, which replaces the group's file in Publish. After a failure
  // of AppendBlock, the first two return that error.
  Status AppendBlock(std::string_view block);
  Status Publish();
  void Abandon();

 private:
  Status OpenReader();
  Status OpenWriter();
  Status StoreBlock(std::string_view block);

  FileSystem& file_system_;
  SnapshotHeader header_;
  std::unique_ptr<SnapshotLoader> loader_;
  std::unique_ptr<SnapshotReader> reader_;
  std::unique_ptr<SnapshotWriter> writer_;
  size_t write_bytes_ = kSnapshotWriteBytes;
  Status append_status_;
  std::atomic<uint64_t> size_bytes_ = 0;
};

}  // namespace ridgeway::raft
