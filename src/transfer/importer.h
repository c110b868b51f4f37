#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "base/host_resources.h"
#include "ridgeway/client_config.h"
#include "ridgeway/status.h"
#include "transfer/record_source.h"

namespace ridgeway {

class LocationStates;

struct ImportOptions {
  std::string progress_label = "import";
  // Each has a client of its own that creates files.
  size_t thread_count = std::clamp(CountCores() / 2, 2U, 8U);
  bool keep_going = false;              // Report each failed line and continue.
  bool update = false;                  // Change the files that exist, instead of comparing them.
  LocationStates* locations = nullptr;  // Required by `update`, which frees none of them.
  bool removes_absent_attributes = false;  // Without `update`, such attributes are a difference.
  // A directory that exists at this path keeps its own attributes, which are no difference.
  std::string destination_path;

  // See FindForgottenReleaseTimeNs, ImportSource::is_recent and MayHaveForgottenLocation.
  std::optional<int64_t> forgotten_release_time_ns;
  int64_t input_time_ns = 0;  // The input's mtime, or for a pipe a time after its last line.
  bool is_recent_input = false;
  bool has_export_lines = false;

  // Returns the garbage fence for the next batch of writes, which may be empty. Its argument is
  // empty, or a fence with which writes have got version_mismatch; those are repeated if the result
  // differs. Runs on any thread. The error unavailable aborts the import.
  std::function<Result<std::string>(std::string_view)> acquire_fence = [](std::string_view) {
    return std::string();
  };

  // May change each record before its import. Runs on one thread.
  std::function<void(EntryRecord&)> prepare_record = [](EntryRecord&) {};

  // Precedes each batch of files, even if none needs a write. Runs on any thread.
  std::function<void()> on_batch_start = [] {};

  // Gets the cluster's answer to the create or update of each file, on any thread.
  std::function<void(const EntryRecord&, ErrorCode)> on_write_result = [](const EntryRecord&,
                                                                          ErrorCode) {};
};

struct ImportSummary {
  Status status;                   // The counts hold after a failure too.
  bool has_stopped_early = false;  // Otherwise each record was imported or reported.
  uint64_t created_file_count = 0;
  uint64_t updated_file_count = 0;
  uint64_t existing_file_count = 0;
  uint64_t directory_count = 0;
  double elapsed_s = 0;
  std::vector<std::string> sealed_paths;  // Of the records with a seal, which no import sets.
};

// Creates the entries of `source` and their parents. A file that exists with the record's
// attributes is a success, so an interrupted import resumes when it is run again. After a bad line,
// all lines before it have been imported, and possibly some after it. The exception is an update
// that LocationStates::CanRelease forbids.
Result<ImportSummary> ImportEntries(const ClientConfig& config, RecordSource& source,
                                    const ImportOptions& options);

}  // namespace ridgeway
