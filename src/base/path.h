#pragma once

#include <cstring>
#include <string>
#include <string_view>

#include "ridgeway/status.h"

// A canonical path is "/", a sequence of "/name", or a path in the trash (trash_path.h). Every
// function but NormalizePath, HasDirectorySuffix and IsCanonicalPath requires canonical arguments.
namespace ridgeway {

// Removes repeated and trailing slashes and "." components. Fails with invalid_argument (relative
// path, "..", NUL) or name_too_long.
Result<std::string> NormalizePath(std::string_view path);

// Returns true if `path` ends in "/" or "/.", so that it can only name a directory. The canonical
// form loses this, so pass a user's path to the client as it was given.
inline bool HasDirectorySuffix(std::string_view path) {
  return path.ends_with('/') || path.ends_with("/.");
}

// Checks the form of `path` and the length of each name, but not the total length.
bool IsCanonicalPath(std::string_view path);

// The name_too_long error for a `path` that exceeds `max_bytes`.
Status MakePathLengthError(std::string_view path, size_t max_bytes);

// Returns `path`, or its deepest ancestor that has at most kMaxPathBytes.
std::string_view TruncateToPathLimit(std::string_view path);

inline bool IsRootPath(std::string_view path) { return path.size() == 1; }

inline constexpr std::string_view kTrashPath = "/..";

inline bool IsTrashPath(std::string_view path) {
  return path.starts_with("/../") || path == kTrashPath;
}

// The same as path.rfind('/'), which compares one byte at a time.
inline size_t FindLastSeparator(std::string_view path) {
  const void* separator = path.empty() ? nullptr : memrchr(path.data(), '/', path.size());
  return separator == nullptr ? std::string_view::npos
                              : static_cast<const char*>(separator) - path.data();
}

// The parent of "/" is "/".
inline std::string_view GetParentPath(std::string_view path) {
  const size_t separator = FindLastSeparator(path);
  return path.substr(0, separator == 0 ? 1 : separator);
}

// The base name of "/" is empty.
inline std::string_view GetBaseName(std::string_view path) {
  return path.substr(FindLastSeparator(path) + 1);
}

// Returns true if `path` equals `prefix` or is below it.
inline bool HasPathPrefix(std::string_view path, std::string_view prefix) {
  return path.starts_with(prefix) &&
         (path.size() == prefix.size() || IsRootPath(prefix) || path[prefix.size()] == '/');
}

// Returns the components of `path` below `prefix`, with no leading slash. Requires HasPathPrefix.
inline std::string_view GetRelativePath(std::string_view path, std::string_view prefix) {
  if (path.size() == prefix.size()) return {};
  return path.substr(IsRootPath(prefix) ? 1 : prefix.size() + 1);
}

inline std::string_view GetFirstComponent(std::string_view relative_path) {
  return relative_path.substr(0, relative_path.find('/'));
}

// The inverse of GetRelativePath.
std::string JoinPath(std::string_view prefix, std::string_view relative_path);

// Returns `text` in double quotes, with control characters and invalid UTF-8 escaped, for error
// messages and logs.
std::string QuoteText(std::string_view text);

}  // namespace ridgeway
