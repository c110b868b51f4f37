#include "transfer/import_tracker.h"

#include "admin/output.h"
#include "base/errors.h"

namespace ridgeway {

std::optional<EntryRecord> ImportTracker::ReadValidRecord(RecordSource& source) {
  while (!should_stop()) {
    Result<std::optional<EntryRecord>> result = source.ReadRecord();
    if (result.ok()) return *std::move(result);
    AddFailure(source.record_line_number(), source.failed_line_count(), result.status());
  }
  return std::nullopt;
}

void ImportTracker::AddFailure(uint64_t line_number, std::optional<uint64_t> line_count,
                               const Status& error) {
  const bool is_cluster_failure = error.code() == ErrorCode::kUnavailable ||
                                  error.code() == ErrorCode::kOutcomeUnknown ||
                                  error.code() == ErrorCode::kNoSpace;
  const std::lock_guard lock(mutex_);
  if (keep_going_ && !is_cluster_failure && line_count) {
    skipped_line_count_ += *line_count;
    PrintMessage(error.ToString());
    return;
  }
  should_stop_ = true;
  if (is_cluster_failure) should_abort_ = true;
  if (first_error_.ok() || line_number < first_error_line_number_) {
    first_error_line_number_ = line_number;
    first_error_ = error;
  }
}

void ImportTracker::AddRecordFailure(const EntryRecord& record, const Status& error) {
  AddFailure(record.line_number, /*line_count=*/1,
             AddContext(fmt::format("line {}", record.line_number), error));
}

void ImportTracker::AddImportFailure(const Status& status) {
  if (!status.ok()) AddFailure(UINT64_MAX, /*line_count=*/std::nullopt, status);
}

void ImportTracker::AddUnchangedDirectory(const EntryRecord& record) {
  const std::lock_guard lock(mutex_);
  if (unapplied_time_count_++ == 0) first_unapplied_time_path_ = record.path;
}

void ImportTracker::PrintWarnings() const {
  if (unapplied_time_count_ == 0) return;
  PrintMessage(
      fmt::format("warning: mtime_ns was not applied to {} directories that already existed, such "
                  "as {}",
                  unapplied_time_count_, QuoteExcerpt(first_unapplied_time_path_)));
}

Status ImportTracker::GetStatus() const {
  if (IsInterrupted()) return Status(ErrorCode::kUnavailable, "a signal has interrupted it");
  if (keep_going_ && !first_error_.ok()) {
    return Status(
        first_error_.code(),
        first_error_.message() +
            "; --keep-going cannot continue after this, so any later line may be missing");
  }
  if (skipped_line_count_ == 0) return first_error_;
  if (skipped_line_count_ == 1) return MakeArgumentError("1 line was not imported");
  return MakeArgumentError("{} lines were not imported", skipped_line_count_);
}

}  // namespace ridgeway
