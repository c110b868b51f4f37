#include "admin/json_string.h"

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <charconv>
#include <iterator>
#include <optional>

#include "base/errors.h"

namespace ridgeway {
namespace {

namespace utf = boost::locale::utf;
using Utf8 = utf::utf_traits<char>;

constexpr utf::code_point kEscapedByteBase = 0xdc00;

bool IsPlainAscii(char character) {
  return character >= ' ' && character <= '~' && character != '"' && character != '\\';
}

// Consumes "\uXXXX".
std::optional<char16_t> ConsumeCodeUnit(std::string_view& text) {
  constexpr size_t kEscapeBytes = 6;
  if (!text.starts_with("\\u") || text.size() < kEscapeBytes) return std::nullopt;
  uint16_t code_unit = 0;
  const char* end = text.data() + kEscapeBytes;
  if (std::from_chars(text.data() + 2, end, code_unit, 16).ptr != end) return std::nullopt;
  text.remove_prefix(kEscapeBytes);
  return code_unit;
}

// Consumes the escape sequence at the start of `text`. Returns false if it is malformed.
bool ConsumeEscape(std::string_view& text, std::string& bytes) {
  constexpr std::string_view kEscapeLetters = "\"\\/bfnrt";
  constexpr std::string_view kEscapedCharacters = "\"\\/\b\f\n\r\t";
  if (text.size() < 2) return false;
  if (const size_t index = kEscapeLetters.find(text[1]); index != std::string_view::npos) {
    bytes.push_back(kEscapedCharacters[index]);
    text.remove_prefix(2);
    return true;
  }
  const std::optional<char16_t> first = ConsumeCodeUnit(text);
  if (!first) return false;
  if (*first >= kEscapedByteBase + 0x80 && *first <= kEscapedByteBase + 0xff) {
    bytes.push_back(static_cast<char>(*first - kEscapedByteBase));
    return true;
  }
  using Utf16 = utf::utf_traits<char16_t>;
  const char16_t code_units[] = {
      *first, Utf16::is_first_surrogate(*first) ? ConsumeCodeUnit(text).value_or(0) : u'\0'};
  const char16_t* cursor = code_units;
  const utf::code_point code_point = Utf16::decode(cursor, std::end(code_units));
  if (!utf::is_valid_codepoint(code_point)) return false;
  Utf8::encode(code_point, std::back_inserter(bytes));
  return true;
}

}  // namespace

void AppendJsonString(std::string_view bytes, std::string& output) {
  output.push_back('"');
  const char* cursor = bytes.data();
  const char* const end = cursor + bytes.size();
  while (true) {
    const char* const special =
        std::find_if_not(cursor, end, [](char character) { return IsPlainAscii(character); });
    output.append(cursor, special);
    if (special == end) break;
    cursor = special;
    const utf::code_point code_point = Utf8::decode(cursor, end);
    if (!utf::is_valid_codepoint(code_point)) {
      cursor = special + 1;
      output += fmt::format("\\u{:04x}", kEscapedByteBase + static_cast<uint8_t>(*special));
    } else if (code_point == '"' || code_point == '\\') {
      output += {'\\', *special};
    } else if (code_point < 0xa0 || code_point == 0x2028 || code_point == 0x2029) {
      // Some readers split lines at U+2028 and U+2029.
      output += fmt::format("\\u{:04x}", code_point);
    } else {
      output.append(special, cursor);
    }
  }
  output.push_back('"');
}

std::string FormatJsonString(std::string_view bytes) {
  std::string output;
  AppendJsonString(bytes, output);
  return output;
}

Result<std::string> UnescapeJsonString(std::string_view text) {
  std::string bytes;
  while (true) {
    const size_t backslash = text.find('\\');
    bytes.append(text.substr(0, backslash));
    if (backslash == std::string_view::npos) return bytes;
    text.remove_prefix(backslash);
    const std::string_view escape = text.substr(0, 6);
    if (!ConsumeEscape(text, bytes)) {
      return MakeArgumentError("a JSON string has an invalid escape at {}", QuoteExcerpt(escape));
    }
  }
}

}  // namespace ridgeway
