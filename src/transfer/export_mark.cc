#include "transfer/export_mark.h"

#include <absl/strings/ascii.h>

#include <bit>

namespace ridgeway {
namespace {

constexpr std::string_view kFinalRecordEnd = "\t }";

}  // namespace

std::string FormatFinalRecordEnd(uint64_t record_count) {
  std::string text;
  for (auto index = std::bit_width(record_count); index-- > 0;)
    text += (record_count >> index & 1) != 0 ? '\t' : ' ';
  return text.append(kFinalRecordEnd);
}

std::optional<ExportMark> ParseExportMark(std::string_view line) {
  while (!line.empty() && absl::ascii_isspace(line.back())) line.remove_suffix(1);
  const bool is_final = line.ends_with(kFinalRecordEnd);
  if (!is_final && !line.ends_with(kContinuedRecordEnd)) return std::nullopt;
  line.remove_suffix(is_final ? kFinalRecordEnd.size() : kContinuedRecordEnd.size());
  line.remove_prefix(line.find_last_not_of("\t ") + 1);
  ExportMark mark;
  mark.has_near_future_mtime = line.starts_with(kNearFutureMtimeMark);
  mark.has_future_mtime = !mark.has_near_future_mtime && line.starts_with(kFutureMtimeMark);
  if (!is_final) return mark;
  uint64_t record_count = 0;
  for (const char digit : line) record_count = 2 * record_count + (digit == '\t' ? 1 : 0);
  mark.final_record_count = record_count;
  return mark;
}

}  // namespace ridgeway
