#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "ridgeway/status.h"
#include "runtime/file_system.h"
#include "storage/buffered_reader.h"

// A snapshot file is an opaque header and a sequence of opaque blocks, each with a checksum. All
// methods block, so after start-up they run in the background, on one thread at a time. Destructors
// only close the file.
namespace ridgeway {

inline constexpr size_t kMaxSnapshotBlockBytes = 256 << 20;

// A longer write would delay the small commits on the same disk.
inline constexpr size_t kSnapshotWriteBytes = 512 << 10;

class SnapshotWriter {
 public:
  // Creates or truncates the temporary file `name` + ".tmp". Two concurrent writers need different
  // names.
  static Result<std::unique_ptr<SnapshotWriter>> Create(FileSystem& file_system, std::string name,
                                                        std::string_view header);

  // Buffers the block, and writes in multiples of `write_bytes`. Syncs every few MiB, so that no
  // large flush stalls the log's syncs on the same disk. After a failure, only Abandon is valid.
  Status AppendBlock(std::string_view block, size_t write_bytes = kSnapshotWriteBytes);

  // Durably and atomically replaces the file `name` that was given to Create.
  Status Publish();

  // Removes the temporary file.
  Status Abandon();

  // The bytes that have left the buffer.
  uint64_t GetSizeBytes() const { return offset_; }

 private:
  SnapshotWriter(FileSystem& file_system, std::string name, std::unique_ptr<File> file);

  void AppendFrame(uint32_t length_field, std::string_view payload);
  Status WriteBuffer(size_t byte_count);

  FileSystem& file_system_;
  std::string name_;
  std::unique_ptr<File> file_;
  std::string buffer_;
  uint64_t offset_ = 0;  // Of `buffer_` in the file.
  uint64_t synced_offset_ = 0;
  uint64_t previous_checksum_ = 0;
};

class SnapshotReader {
 public:
  // Fails with not_found, corruption or version_mismatch.
  static Result<std::unique_ptr<SnapshotReader>> Open(FileSystem& file_system,
                                                      const std::string& name,
                                                      size_t min_read_bytes = 1 << 20);

  const std::string& GetHeader() const { return header_; }
  uint64_t GetSizeBytes() const { return size_bytes_; }

  // Sets `block` to the next block, which is valid until the next call. Returns false after the
  // last one. Fails with corruption if the file is damaged or truncated.
  Result<bool> ReadBlock(std::string_view& block);

 private:
  SnapshotReader(std::string name, BufferedReader file, uint64_t size_bytes);

  Status ReadPreamble();
  Status MakeCorruptionError(std::string_view cause) const;

  std::string name_;
  BufferedReader file_;
  uint64_t size_bytes_;
  std::string header_;
  uint64_t offset_ = 0;
  uint64_t previous_checksum_ = 0;
};

}  // namespace ridgeway
