#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <string>

#include "admin/interrupt.h"
#include "ridgeway/status.h"
#include "transfer/record_source.h"

namespace ridgeway {

// The counts and failures of an import. Thread-safe.
class ImportTracker {
 public:
  // With `keep_going`, a failed line is printed at once and does not stop the import.
  explicit ImportTracker(bool keep_going) : keep_going_(keep_going) {}

  // Returns the next record of `source`, and adds the failures before it. Returns nothing at the
  // end of the input, or if the import should stop.
  std::optional<EntryRecord> ReadValidRecord(RecordSource& source);

  // `error` is the cluster's answer for `record`.
  void AddRecordFailure(const EntryRecord& record, const Status& error);

  // Stops the import unless `status`, which belongs to no line, is ok.
  void AddImportFailure(const Status& status);

  // The directory of `record` exists with another time, or is the root, and stays unchanged.
  void AddUnchangedDirectory(const EntryRecord& record);

  // If true, the cluster accepts no writes or the command is interrupted: discard the lines that
  // were read.
  bool should_abort() const { return should_abort_ || IsInterrupted(); }

  // If true, some lines may be neither imported nor reported.
  bool should_stop() const { return should_stop_ || IsInterrupted(); }

  // Call both after the threads have ended. The failure with the lowest line number wins.
  Status GetStatus() const;
  void PrintWarnings() const;

  std::atomic<uint64_t> created_file_count = 0;
  std::atomic<uint64_t> updated_file_count = 0;
  std::atomic<uint64_t> existing_file_count = 0;
  std::atomic<uint64_t> directory_count = 0;  // Directory records, whether they existed or not.

 private:
  // `error` has the line number in its message. Without `line_count`, all later lines have failed.
  void AddFailure(uint64_t line_number, std::optional<uint64_t> line_count, const Status& error);

  const bool keep_going_;
  std::atomic<bool> should_stop_ = false;  // The lines that were read are still imported.
  std::atomic<bool> should_abort_ = false;
  std::mutex mutex_;
  uint64_t skipped_line_count_ = 0;
  uint64_t first_error_line_number_ = 0;
  Status first_error_;
  uint64_t unapplied_time_count_ = 0;
  std::string first_unapplied_time_path_;
};

}  // namespace ridgeway
