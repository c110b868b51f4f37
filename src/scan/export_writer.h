#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "admin/session.h"
#include "ridgeway/entry.h"
#include "ridgeway/status.h"

namespace ridgeway {

// Writes the lines of an export to standard output, so that an import refuses them unless the
// export has succeeded. Until Finish, the output ends inside a JSON object, in case the process is
// killed. See also export_mark.h.
class ExportWriter {
 public:
  // If the output is an empty regular file, writes the start of the first object, which Finish
  // removes if there is none. A pipe cannot take it back.
  Status Begin();

  // Call it before the scan. Asks the cluster for its time.
  // A file with contents keeps the start time of its first export, or gets none.
  Status RecordStartTime(Session& session);

  // Appends a line for WriteLines. May run on any thread, after RecordStartTime.
  void FormatEntry(std::string_view path, const Entry& entry, std::string& output) const;

  // Call it, if only with no lines, as soon as the root is found.
  Status WriteLines(std::string_view lines);

  // If `result` is an error, adds a last line with the type kIncompleteExportType, unless there was
  // no root to export. Returns `result`, or else the error of a write. After a success, a regular
  // file has the start time as its mtime, which an import compares with the times of releases.
  Status Finish(std::string_view root_path, const Status& result);

 private:
  Status WriteText(std::string_view text);

  // The greatest line so far, which ends the output. So equal trees give equal sets of lines, and
  // a directory still precedes its children, whose lines are greater.
  std::string withheld_line_;
  uint64_t line_count_ = 0;
  std::optional<int64_t> start_time_ns_;
  int64_t max_present_mtime_ns_ = INT64_MAX;
  bool has_root_ = false;
  bool has_only_opening_brace_ = false;
  std::string unwritten_text_;
};

}  // namespace ridgeway
