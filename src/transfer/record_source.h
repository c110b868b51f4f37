#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <string>

#include "ridgeway/status.h"
#include "transfer/entry_record.h"

namespace ridgeway {

using DirectoryTimes = absl::flat_hash_map<std::string, int64_t>;

// What the importer reads: a text file or a backup. For one thread, except as noted.
class RecordSource {
 public:
  virtual ~RecordSource() = default;

  // These four have the contracts of RecordReader's methods.
  virtual Result<std::optional<EntryRecord>> ReadRecord() = 0;
  virtual uint64_t record_line_number() const = 0;
  virtual std::optional<uint64_t> failed_line_count() const = 0;
  virtual uint64_t consumed_bytes() const = 0;

  // 0 if it is unknown.
  virtual uint64_t size_bytes() const = 0;

  // Returns the `mtime_ns` of the directories whose records may follow those of their descendants.
  // Thread-safe.
  virtual DirectoryTimes ScanDirectoryTimes() const = 0;
};

}  // namespace ridgeway
