#pragma once

#include <string>

#include "bench/verify/checker.h"

namespace ridgeway::verify {

// The version of the entry that was created with `creation_value`, after `write_count` writes.
inline uint64_t MakeVersion(uint64_t creation_value, uint64_t write_count = 1) {
  return 1000 * creation_value + write_count;
}

inline Entry MakeFile(uint64_t creation_value, uint64_t written_value = 0,
                      uint64_t write_count = 1) {
  if (written_value == 0) written_value = creation_value;
  return {.id = 100 + creation_value,
          .size = creation_value,
          .mtime_ns = static_cast<int64_t>(written_value),
          .version = MakeVersion(creation_value, write_count),
          .locations = MakeLocations(written_value)};
}

inline Entry MakeDirectory(uint64_t value) {
  return {.id = 100 + value,
          .type = EntryType::kDirectory,
          .mtime_ns = static_cast<int64_t>(value),
          .version = MakeVersion(value)};
}

// Builds a history below the root "/r". Operations are sequential unless the test changes their
// times. Each returned reference is valid until the next operation is added.
class HistoryBuilder {
 public:
  OperationRecord& Add(OperationRecord operation, ErrorCode error = ErrorCode::kOk) {
    operation.error = error;
    operation.invoked_at = time_ += 1s;
    operation.returned_at = time_ += 1s;
    if (error != ErrorCode::kOk) operation.entry.reset();
    return history_.operations.emplace_back(std::move(operation));
  }

  OperationRecord& AddCreate(std::string path, uint64_t value, ErrorCode error = ErrorCode::kOk) {
    return Add({.kind = OperationKind::kCreate,
                .path = std::move(path),
                .value = value,
                .entry = MakeFile(value)},
               error);
  }

  OperationRecord& AddMkdir(std::string path, uint64_t value) {
    return Add({.kind = OperationKind::kMkdir,
                .path = std::move(path),
                .value = value,
                .entry = MakeDirectory(value)});
  }

  OperationRecord& AddRename(std::string path, std::string destination,
                             ErrorCode error = ErrorCode::kOk) {
    return Add({.kind = OperationKind::kRename,
                .path = std::move(path),
                .destination = std::move(destination)},
               error);
  }

  // Without `entry`, the result is not_found.
  OperationRecord& AddLookup(std::string path, const std::optional<Entry>& entry) {
    return Add({.path = std::move(path), .entry = entry},
               entry ? ErrorCode::kOk : ErrorCode::kNotFound);
  }

  OperationRecord& AddList(std::string path, EntryPage listing, ErrorCode error = ErrorCode::kOk) {
    return Add(
        {.kind = OperationKind::kList, .path = std::move(path), .listing = std::move(listing)},
        error);
  }

  const History& history() const { return history_; }
  Verdict GetVerdict() const { return CheckHistory(history_).verdict; }

 private:
  History history_{.roots = {"/r"}};
  Duration time_{0};
};

}  // namespace ridgeway::verify
