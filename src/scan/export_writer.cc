#include "scan/export_writer.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <climits>
#include <cstdio>
#include <utility>

#include "admin/errors.h"
#include "admin/json_string.h"
#include "admin/output.h"
#include "base/check.h"
#include "runtime/cluster_time.h"
#include "transfer/entry_json.h"
#include "transfer/entry_record.h"
#include "transfer/export_mark.h"
#include "transfer/export_mtime.h"

namespace ridgeway {
namespace {

// Returns false if standard output is no regular file, or if standard error is the same file.
bool HasOutputFileSize(off_t size_bytes) {
  struct stat output = {};
  struct stat errors = {};
  return fstat(STDOUT_FILENO, &output) == 0 && S_ISREG(output.st_mode) &&
         output.st_size == size_bytes &&
         (fstat(STDERR_FILENO, &errors) != 0 || errors.st_dev != output.st_dev ||
          errors.st_ino != output.st_ino);
}

// Only the file's owner may do so, and some file systems refuse it. The export is valid anyway.
void SetOutputFileMtime(int64_t mtime_ns) {
  const timespec mtime = {.tv_sec = mtime_ns / 1'000'000'000, .tv_nsec = mtime_ns % 1'000'000'000};
  const timespec times[] = {{.tv_sec = 0, .tv_nsec = UTIME_OMIT}, mtime};
  if (futimens(STDOUT_FILENO, times) == 0) return;
  const Status error = MakeFileError("set the modification time of", "/dev/stdout", errno);
  PrintMessage(fmt::format("warning: {}", error.message()));
}

constexpr std::string_view kRecordEnd = "}\n";

void AppendLine(std::string_view line, std::string_view record_end, std::string& output) {
  if (line.empty()) return;
  line.remove_suffix(kRecordEnd.size());
  output.append(line).append(record_end).push_back('\n');
}

}  // namespace

Status ExportWriter::Begin() {
  has_only_opening_brace_ = HasOutputFileSize(0) && (fcntl(STDOUT_FILENO, F_GETFL) & O_APPEND) == 0;
  if (!has_only_opening_brace_) return Status();
  RIDGEWAY_RETURN_IF_ERROR(WriteOutput("{"));
  return FlushOutput();
}

Status ExportWriter::RecordStartTime(Session& session) {
  RIDGEWAY_ASSIGN_OR_RETURN(clock, FetchExportClock(session));
  // An import compares `mtime_ns` with release times, which are by the cluster's clock.
  const int64_t local_time_ns = std::chrono::system_clock::now().time_since_epoch() / 1ns;
  max_present_mtime_ns_ = clock.issue_time_ns.value_or(local_time_ns);
  struct stat output = {};
  if (fstat(STDOUT_FILENO, &output) != 0 || !S_ISREG(output.st_mode) || !clock.issue_time_ns)
    return Status();
  const int64_t time_ns = clock.MakeExportMtimeNs(*clock.issue_time_ns);
  const int64_t mtime_ns = output.st_mtim.tv_sec * 1'000'000'000 + output.st_mtim.tv_nsec;
  if (has_only_opening_brace_ || output.st_size == 0) {
    start_time_ns_ = time_ns;
  } else if (clock.IsExportMtime(mtime_ns)) {
    start_time_ns_ = std::min(time_ns, mtime_ns);
  }
  return Status();
}

void ExportWriter::FormatEntry(std::string_view path, const Entry& entry,
                               std::string& output) const {
  AppendEntryJson(path, entry, EntryDetail::kImportable, output);
  if (!entry.locations.empty() && entry.mtime_ns > max_present_mtime_ns_) {
    const bool is_near_future = entry.mtime_ns - kMaxClockSkew / 1ns <= max_present_mtime_ns_;
    output.insert(output.size() - 1, is_near_future ? kNearFutureMtimeMark : kFutureMtimeMark);
  }
  output += '\n';
}

Status ExportWriter::WriteLines(std::string_view lines) {
  has_root_ = true;
  std::string text;
  text.reserve(lines.size() + lines.size() / 16);
  while (!lines.empty()) {
    const std::string_view line = lines.substr(0, lines.find('\n') + 1);
    RIDGEWAY_CHECK(line.ends_with(kRecordEnd));
    lines.remove_prefix(line.size());
    ++line_count_;
    const bool is_greatest = line > withheld_line_;
    AppendLine(is_greatest ? withheld_line_ : line, kContinuedRecordEnd, text);
    if (is_greatest) withheld_line_ = line;
  }
  return WriteText(text);
}

Status ExportWriter::WriteText(std::string_view text) {
  if (!text.empty() && std::exchange(has_only_opening_brace_, false)) text.remove_prefix(1);
  const std::string buffer = std::exchange(unwritten_text_, {}).append(text);
  text = buffer;
  // A pipe takes PIPE_BUF bytes entirely or not at all.
  while (const size_t byte_count = text.find_last_not_of("}\n", PIPE_BUF - 1) + 1) {
    RIDGEWAY_RETURN_IF_ERROR(WriteOutput(text.substr(0, byte_count)));
    RIDGEWAY_RETURN_IF_ERROR(FlushOutput());
    text.remove_prefix(byte_count);
  }
  unwritten_text_ = text;
  return Status();
}

Status ExportWriter::Finish(std::string_view root_path, const Status& result) {
  std::string last_line;
  AppendLine(withheld_line_,
             result.ok() ? FormatFinalRecordEnd(line_count_) : std::string(kContinuedRecordEnd),
             last_line);
  const Status write_status = WriteText(last_line);
  if (!write_status.ok()) return result.ok() ? write_status : result;
  if (has_only_opening_brace_ && HasOutputFileSize(1) &&
      (ftruncate(STDOUT_FILENO, 0) != 0 || std::fseek(stdout, 0, SEEK_SET) != 0)) {
    return MakeFileError("truncate", "/dev/stdout", errno);
  }
  if (result.ok()) {
    RIDGEWAY_RETURN_IF_ERROR(WriteOutput(unwritten_text_));
    RIDGEWAY_RETURN_IF_ERROR(FlushOutput());
    if (start_time_ns_) SetOutputFileMtime(*start_time_ns_);
    return Status();
  }
  const bool is_root_missing = result.code() == ErrorCode::kNotFound ||
                               result.code() == ErrorCode::kNotDirectory ||
                               result.code() == ErrorCode::kInvalidArgument;
  if (is_root_missing && !has_root_) return result;
  (void)WriteOutput(fmt::format(R"({}{{"path": {}, "type": "{}", "error": {}}})"
                                "\n",
                                unwritten_text_, FormatJsonString(root_path), kIncompleteExportType,
                                FormatJsonString(result.ToString())));
  return result;
}

}  // namespace ridgeway
