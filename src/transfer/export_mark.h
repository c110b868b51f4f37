#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// An export writes white space before the closing brace of each record. JSON parsers ignore it, so
// the evidence of a complete export needs no field and no further line. Each record but the last
// ends with a tab. The last has the export's number of records in binary, with a tab for 1 and a
// space for 0, and then a tab and a space. Releases up to 0.3.0 wrote only the brace there.
namespace ridgeway {

// Precedes that white space for a file whose `mtime_ns` is later than the export. A copy of the
// export has no date, so an import could otherwise take that time for a write once it has passed.
inline constexpr std::string_view kFutureMtimeMark = " ";

// Replaces that mark if the `mtime_ns` is at most kMaxClockSkew later than the export. A node whose
// clock is ahead gives such a time to a file that was just written.
inline constexpr std::string_view kNearFutureMtimeMark = "  ";

// Replaces the closing brace of each record but the last.
inline constexpr std::string_view kContinuedRecordEnd = "\t}";

// Replaces that of the last one. `record_count` includes it.
std::string FormatFinalRecordEnd(uint64_t record_count);

struct ExportMark {
  bool has_future_mtime = false;
  bool has_near_future_mtime = false;
  std::optional<uint64_t> final_record_count;  // Absent for kContinuedRecordEnd.
};

// Returns nothing if `line` has no such white space.
std::optional<ExportMark> ParseExportMark(std::string_view line);

}  // namespace ridgeway
