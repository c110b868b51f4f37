#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "backup/entry_counts.h"
#include "backup/restore_source.h"

namespace ridgeway {

using RecordVisitor = absl::FunctionRef<Status(const EntryRecord&)>;

struct VerifiedScope {
  std::unique_ptr<RestoreSource> source;  // At its end.
  EntryCounts counts;
};

// Reads each record of `scope`, which must outlive the result. With a `thread_count` above 1, it
// divides the live files of a whole backup in parts, and calls `visit_record` concurrently.
Result<VerifiedScope> VerifyScope(const BackupReader& backup, const RestoreScope& scope,
                                  size_t thread_count, RecordVisitor visit_record);

}  // namespace ridgeway
