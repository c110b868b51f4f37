#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "ridgeway/operations.h"
#include "ridgeway/status.h"

namespace ridgeway {

// Writes to the buffered standard output.
Status WriteOutput(std::string_view text);
Status FlushOutput();

// Writes one line to standard error, over the progress bar if there is one. Replaces control
// characters other than line feeds.
void PrintMessage(std::string_view text);

// Returns `text` itself if it is printable, and otherwise QuoteText(text).
std::string QuoteIfNeeded(std::string_view text);

// A name for standard output: QuoteIfNeeded on a terminal, and otherwise the exact bytes.
std::string FormatName(std::string_view name);

// Such as "1.5 GiB".
std::string FormatByteCount(ByteTotal byte_count);

// Such as "2030-01-31T12:00:00Z".
std::string FormatUtcTime(int64_t unix_time_s);

// A table cell: `value`, or "-" unless `is_known`.
template <typename Value>
std::string FormatCell(bool is_known, const Value& value) {
  return is_known ? fmt::to_string(value) : "-";
}

// Aligns the columns. The first row is the header.
std::string FormatTable(const std::vector<std::vector<std::string>>& rows);

}  // namespace ridgeway
