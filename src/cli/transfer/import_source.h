#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <cstdio>
#include <memory>
#include <string>

#include "cli/transfer/record_reader.h"
#include "ridgeway/status.h"

namespace ridgeway {

using DirectoryTimes = absl::flat_hash_map<std::string, int64_t>;

// The input of an import: a file, or standard input for the path "-".
class ImportSource {
 public:
  static Result<ImportSource> Open(const std::string& path);

  // The reader warns once about each key or column that it ignores. It must not outlive the source.
  RecordReader CreateReader() const;

  // Returns the `mtime_ns` of each directory record, from a separate pass over the input. Empty if
  // the input cannot be read twice. Thread-safe.
  DirectoryTimes ScanDirectoryTimes() const;

  // 0 unless the input is a regular file.
  uint64_t size_bytes() const { return size_bytes_; }

 private:
  using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

  ImportSource(File file, uint64_t size_bytes) : file_(std::move(file)), size_bytes_(size_bytes) {}

  File file_;
  uint64_t size_bytes_;
};

}  // namespace ridgeway
