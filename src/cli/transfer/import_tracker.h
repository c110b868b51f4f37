#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

#include "cli/transfer/entry_record.h"
#include "ridgeway/status.h"

namespace ridgeway {

// The counts and failures of an import. Thread-safe.
class ImportTracker {
 public:
  // With `keep_going`, a failed line is printed at once and does not stop the import.
  explicit ImportTracker(bool keep_going) : keep_going_(keep_going) {}

  // `error` has the line number in its message.
  void AddFailure(uint64_t line_number, const Status& error);

  // `error` is the cluster's answer for `record`.
  void AddRecordFailure(const EntryRecord& record, const Status& error);

  // If true, read no more input. The lines that were read are still imported.
  bool should_stop() const { return should_stop_; }

  // If true, the cluster accepts no writes: discard the lines that were read.
  bool should_abort() const { return should_abort_; }

  // Call after the threads have ended. The failure with the lowest line number wins.
  Status GetStatus() const;

  std::atomic<uint64_t> created_file_count = 0;
  std::atomic<uint64_t> existing_file_count = 0;
  std::atomic<uint64_t> directory_count = 0;  // Directory records, whether they existed or not.

 private:
  const bool keep_going_;
  std::atomic<bool> should_stop_ = false;
  std::atomic<bool> should_abort_ = false;
  std::mutex mutex_;
  uint64_t skipped_line_count_ = 0;
  uint64_t first_error_line_number_ = 0;
  Status first_error_;
};

}  // namespace ridgeway
