#include "base/config_file.h"

#include <fmt/format.h>

#include <cerrno>
#include <fstream>
#include <system_error>

namespace ridgeway {
namespace {

// The TOML parser recurses once for each dot of a dotted key, without a limit.
constexpr size_t kMaxUnquotedDotCount = 256;

// Returns the size of the TOML string at the start of `text`, with its quotes.
size_t MeasureString(std::string_view text) {
  const char quote = text[0];
  const size_t quote_count = text.starts_with(std::string(3, quote)) ? 3 : 1;
  const std::string_view delimiter = text.substr(0, quote_count);
  size_t size = quote_count;
  while (size < text.size() && !text.substr(size).starts_with(delimiter)) {
    size += quote == '"' && text[size] == '\\' ? 2 : 1;
  }
  return text.find_first_not_of(quote, size);
}

size_t CountUnquotedDots(std::string_view text) {
  size_t dot_count = 0;
  while (!text.empty()) {
    size_t token_bytes = 1;
    if (text[0] == '.') ++dot_count;
    if (text[0] == '#') token_bytes = text.find('\n');
    if (text[0] == '"' || text[0] == '\'') token_bytes = MeasureString(text);
    text.remove_prefix(std::min(token_bytes, text.size()));
  }
  return dot_count;
}

}  // namespace

Result<std::string> ReadConfigFile(const std::string& path) {
  constexpr std::streamsize kMaxFileBytes = 1 << 20;
  constexpr std::streamsize kChunkBytes = 4096;
  std::ifstream file(path, std::ios::binary);
  std::string text;
  for (char chunk[kChunkBytes]; file && std::ssize(text) <= kMaxFileBytes;) {
    text.append(chunk, file.read(chunk, kChunkBytes).gcount());
  }
  if (!file.is_open() || file.bad()) {
    const int error_number = errno;
    return Status(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError,
                  std::generic_category().message(error_number));
  }
  if (std::ssize(text) > kMaxFileBytes) {
    return Status(ErrorCode::kInvalidArgument, "it is larger than 1 MiB");
  }
  if (const size_t dot_count = CountUnquotedDots(text); dot_count > kMaxUnquotedDotCount) {
    return Status(ErrorCode::kInvalidArgument,
                  fmt::format("it has {} dots outside of strings and comments; the limit is {}",
                              dot_count, kMaxUnquotedDotCount));
  }
  return text;
}

}  // namespace ridgeway
