#include "admin/output.h"

#include <absl/strings/ascii.h>
#include <fmt/chrono.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>

#include "admin/environment.h"
#include "admin/errors.h"
#include "base/path.h"

namespace ridgeway {

Status WriteOutput(std::string_view text) {
  if (GetEnvironment().WriteStandardOutput(text)) return Status();
  return MakeFileError("write to", "/dev/stdout", errno);
}

Status FlushOutput() {
  if (std::fflush(stdout) == 0) return Status();
  return MakeFileError("write to", "/dev/stdout", errno);
}

void PrintMessage(std::string_view text) {
  std::string line(text);
  std::ranges::replace_if(
      line, [](char character) { return absl::ascii_iscntrl(character) && character != '\n'; },
      '?');
  if (isatty(STDERR_FILENO) != 0) line.insert(0, "\r\x1b[K");
  line.push_back('\n');
  GetEnvironment().WriteStandardError(line);
}

std::string QuoteIfNeeded(std::string_view text) {
  std::string quoted_text = QuoteText(text);
  return quoted_text.size() == text.size() + 2 ? std::string(text) : quoted_text;
}

std::string FormatName(std::string_view name) {
  static const bool kIsTerminal = isatty(STDOUT_FILENO) != 0;
  return kIsTerminal ? QuoteIfNeeded(name) : std::string(name);
}

std::string FormatByteCount(ByteTotal byte_count) {
  constexpr std::array kUnits = {"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB", "ZiB", "YiB"};
  auto value = static_cast<double>(byte_count);
  size_t unit_index = 0;
  for (; value >= 1024 && unit_index + 1 < kUnits.size(); value /= 1024) ++unit_index;
  return fmt::format("{:.{}f} {}", value, unit_index == 0 ? 0 : 1, kUnits[unit_index]);
}

std::string FormatUtcTime(int64_t unix_time_s) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(static_cast<std::time_t>(unix_time_s)));
}

std::string FormatTable(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  std::string table;
  for (const auto& row : rows) {
    for (size_t index = 0; index + 1 < row.size(); ++index) {
      table += fmt::format("{:<{}}  ", row[index], widths[index]);
    }
    table += row.back() + '\n';
  }
  return table;
}

}  // namespace ridgeway
