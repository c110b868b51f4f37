#include "base/path.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <boost/locale/utf.hpp>

#include "base/trash_path.h"
#include "ridgeway/entry.h"

namespace ridgeway {
namespace {

Status MakePathError(ErrorCode code, std::string_view path, std::string_view cause) {
  constexpr size_t kMaxQuotedBytes = 300;
  return Status(code, fmt::format("path {}{} {}", QuoteText(path.substr(0, kMaxQuotedBytes)),
                                  path.size() > kMaxQuotedBytes ? "..." : "", cause));
}

// Control characters, the no-break space, zero-width characters, line separators and the controls
// of bidirectional text.
bool IsInvisible(uint32_t code_point) {
  return code_point < 0x20 || (code_point >= 0x7f && code_point <= 0xa0) ||
         (code_point >= 0x200b && code_point <= 0x200f) ||
         (code_point >= 0x2028 && code_point <= 0x202f) ||
         (code_point >= 0x2060 && code_point <= 0x206f) || code_point == 0xfeff;
}

using ByteVector = char __attribute__((vector_size(16)));
using WordVector = uint64_t __attribute__((vector_size(16)));

// Returns true if `path` has no NUL byte, and no slash that precedes a slash or a dot. Requires
// more bytes than one vector has.
bool HasOnlyPlainNames(std::string_view path) {
  const size_t last_offset = path.size() - sizeof(ByteVector) - 1;
  ByteVector defects{};
  for (size_t offset = 0; offset < path.size() - 1; offset += sizeof(ByteVector)) {
    ByteVector bytes;
    ByteVector successors;
    std::memcpy(&bytes, &path[std::min(offset, last_offset)], sizeof(bytes));
    std::memcpy(&successors, &path[std::min(offset, last_offset) + 1], sizeof(successors));
    defects |=
        (successors == '\0') | ((bytes == '/') & ((successors == '/') | (successors == '.')));
  }
  const auto words = reinterpret_cast<WordVector>(defects);
  return (words[0] | words[1]) == 0;
}

}  // namespace

Status MakePathLengthError(std::string_view path, size_t max_bytes) {
  return MakePathError(ErrorCode::kNameTooLong, path,
                       fmt::format("has {} bytes; the limit is {}", path.size(), max_bytes));
}

std::string_view TruncateToPathLimit(std::string_view path) {
  return path.size() <= kMaxPathBytes ? path : GetParentPath(path.substr(0, kMaxPathBytes + 1));
}

Result<std::string> NormalizePath(std::string_view path) {
  if (GetOriginalPath(path).size() > kMaxPathBytes) return MakePathLengthError(path, kMaxPathBytes);
  if (IsCanonicalPath(path)) return std::string(path);
  if (!path.starts_with('/')) {
    return MakePathError(ErrorCode::kInvalidArgument, path, "is not absolute");
  }
  if (path.find('\0') != std::string_view::npos) {
    return MakePathError(ErrorCode::kInvalidArgument, path, "contains a NUL byte");
  }
  std::string canonical_path;
  for (const absl::string_view name :
       absl::StrSplit(absl::string_view(path.data(), path.size()), '/', absl::SkipEmpty())) {
    if (name == "..") return MakePathError(ErrorCode::kInvalidArgument, path, "contains \"..\"");
    if (name.size() > kMaxNameBytes) {
      return MakePathError(
          ErrorCode::kNameTooLong, path,
          fmt::format("has a name of {} bytes; the limit is {}", name.size(), kMaxNameBytes));
    }
    if (name != ".") canonical_path.append("/").append(name.data(), name.size());
  }
  return canonical_path.empty() ? std::string("/") : canonical_path;
}

bool IsCanonicalPath(std::string_view path) {
  if (!path.starts_with('/')) return false;
  if (path.size() > sizeof(ByteVector) && path.size() <= kMaxNameBytes && HasOnlyPlainNames(path)) {
    return !path.ends_with('/');
  }
  if (path.find('\0') != std::string_view::npos) return false;
  if (IsRootPath(path)) return true;
  if (const std::optional<TrashPath> trashed = ParseTrashPath(path)) {
    path.remove_prefix(trashed->root_path.size());
  }
  while (!path.empty()) {
    const std::string_view name = GetFirstComponent(path.substr(1));
    if (name.empty() || name.size() > kMaxNameBytes || name == "." || name == "..") return false;
    path.remove_prefix(name.size() + 1);
  }
  return true;
}

std::string JoinPath(std::string_view prefix, std::string_view relative_path) {
  std::string path;
  path.reserve(prefix.size() + 1 + relative_path.size());
  path.append(prefix);
  if (!relative_path.empty() && !IsRootPath(prefix)) path.push_back('/');
  path.append(relative_path);
  return path;
}

// The "{:?}" format of fmt 9.1 decodes invalid UTF-8 wrongly, and can fail an assertion on it.
std::string QuoteText(std::string_view text) {
  namespace utf = boost::locale::utf;
  constexpr std::string_view kEscapedCharacters = "\"\\\n\r\t";
  constexpr std::string_view kEscapeLetters = "\"\\nrt";
  std::string quoted_text = "\"";
  quoted_text.reserve(text.size() + 2);
  const auto is_plain = [](char byte) {
    return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\';
  };
  const size_t plain_byte_count = std::ranges::find_if_not(text, is_plain) - text.begin();
  quoted_text += text.substr(0, plain_byte_count);
  text.remove_prefix(plain_byte_count);
  while (!text.empty()) {
    const char* next = text.data();
    const utf::code_point code_point =
        utf::utf_traits<char>::decode(next, text.data() + text.size());
    const bool is_valid = utf::is_valid_codepoint(code_point);
    const size_t byte_count = is_valid ? next - text.data() : 1;
    if (const size_t index = kEscapedCharacters.find(text[0]); index != std::string_view::npos) {
      quoted_text += {'\\', kEscapeLetters[index]};
    } else if (is_valid && !IsInvisible(code_point)) {
      quoted_text += text.substr(0, byte_count);
    } else if (byte_count == 1) {
      quoted_text += fmt::format("\\x{:02x}", static_cast<uint8_t>(text[0]));
    } else {
      quoted_text += fmt::format("\\u{:04x}", code_point);
    }
    text.remove_prefix(byte_count);
  }
  quoted_text += '"';
  return quoted_text;
}

}  // namespace ridgeway
