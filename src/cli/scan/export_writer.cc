#include "cli/scan/export_writer.h"

#include <climits>
#include <utility>

#include "base/check.h"
#include "cli/json_string.h"
#include "cli/output.h"
#include "cli/transfer/entry_record.h"

namespace ridgeway {

Status ExportWriter::WriteLines(std::string_view lines) {
  has_root_ = true;
  const std::string buffer = std::exchange(unwritten_text_, {}).append(lines);
  std::string_view text = buffer;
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
  if (result.ok()) return WriteOutput(unwritten_text_);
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
