#include "transfer/attribute_fields.h"

#include <charconv>

#include "admin/parsing.h"
#include "base/errors.h"

namespace ridgeway {
namespace {

constexpr uint32_t kMaxModeWithType = 0177777;

Result<uint32_t> RemoveFileType(uint32_t mode, std::string_view text) {
  if (mode <= kMaxModeWithType) return mode & kMaxMode;
  return MakeArgumentError("mode {} has more than the bits of a file's mode", QuoteExcerpt(text));
}

}  // namespace

Result<uint32_t> ParseOctalMode(std::string_view text) {
  std::string_view digits = TrimSpace(text);
  if (digits.starts_with("0o")) digits.remove_prefix(2);
  uint32_t mode = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), mode, /*base=*/8);
  if (error == std::errc() && end == digits.end()) return RemoveFileType(mode, text);
  return MakeArgumentError("mode {} is not an octal number, such as 0644", QuoteExcerpt(text));
}

Result<uint32_t> ParseDecimalMode(std::string_view text) {
  RIDGEWAY_ASSIGN_OR_RETURN(mode, ParseInteger<uint32_t>("mode", text));
  return RemoveFileType(mode, text);
}

Result<uint32_t> ParseUntypedMode(std::string_view text) {
  constexpr size_t kDecimalDigitCount =
      5;  // Of a mode with a file type, which has 5 or 6 in octal.
  text = TrimSpace(text);
  if (text.starts_with('0') || text.size() > kDecimalDigitCount) return ParseOctalMode(text);
  if (text.find_first_not_of("01234567") != std::string_view::npos) return ParseDecimalMode(text);
  return MakeArgumentError(
      "mode {} may be octal or decimal; write an octal mode with a leading zero, as find's %#m "
      "does, or pass --ignore-field mode",
      QuoteExcerpt(text));
}

Status AddUserAttribute(std::string name, std::string value, UserAttributes& attributes) {
  const auto [position, is_new] = attributes.emplace(std::move(name), std::move(value));
  if (is_new) return {};
  return MakeArgumentError("user attribute {} is given twice", QuoteExcerpt(position->first));
}

}  // namespace ridgeway
