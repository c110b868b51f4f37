#pragma once

#include <string_view>

#include "protocol/frame.h"

namespace ridgeway {

// The name of a clone's staging directory is this prefix, 8 hex digits, '-' and 16 hex digits.
inline constexpr std::string_view kCloneStagingPrefix = ".ridgeway-clone-";
inline constexpr size_t kCloneStagingNameBytes = kCloneStagingPrefix.size() + 8 + 1 + 16;

inline bool IsCloneStagingName(std::string_view name) {
  constexpr std::string_view kHexDigits = "0123456789abcdef";
  if (name.size() != kCloneStagingNameBytes || !name.starts_with(kCloneStagingPrefix)) return false;
  name.remove_prefix(kCloneStagingPrefix.size());
  return name.find_first_not_of(kHexDigits) == 8 && name[8] == '-' &&
         name.find_first_not_of(kHexDigits, 9) == std::string_view::npos;
}

inline bool IsBelowCloneStagingDirectory(std::string_view path) {
  for (size_t end = path.find('/'); end != std::string_view::npos; end = path.find('/')) {
    if (IsCloneStagingName(path.substr(0, end))) return true;
    path.remove_prefix(end + 1);
  }
  return false;
}

// Returns the bytes by which `path` may exceed kMaxPathBytes in `operation`. The staging name
// stands for the destination's, which may have a single byte.
inline size_t GetCloneStagingAllowance(Operation operation, std::string_view path) {
  const bool is_copy = (operation == Operation::kCreate || operation == Operation::kMkdir) &&
                       path.size() > kMaxPathBytes && IsBelowCloneStagingDirectory(path);
  return is_copy ? kCloneStagingNameBytes - 1 : 0;
}

}  // namespace ridgeway
