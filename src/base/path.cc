#include "base/path.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "ridgeway/entry.h"

namespace ridgeway {
namespace {

Status MakePathError(ErrorCode code, std::string_view path, std::string_view cause) {
  constexpr size_t kMaxQuotedBytes = 300;
  return Status(code, fmt::format("path {}{} {}", QuoteText(path.substr(0, kMaxQuotedBytes)),
                                  path.size() > kMaxQuotedBytes ? "..." : "", cause));
}

}  // namespace

Result<std::string> NormalizePath(std::string_view path) {
  if (path.size() > kMaxPathBytes) {
    return MakePathError(ErrorCode::kNameTooLong, path,
                         fmt::format("has {} bytes; the limit is {}", path.size(), kMaxPathBytes));
  }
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
  if (!path.starts_with('/') || path.find('\0') != std::string_view::npos) return false;
  if (IsRootPath(path)) return true;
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

std::string QuoteText(std::string_view text) { return fmt::format("{:?}", text); }

}  // namespace ridgeway
