#pragma once

#include <string_view>

#include "protocol/frame.h"

namespace ridgeway {

// The name of a clone's staging directory is this prefix, 8 hex digits, '-' and 16 hex digits.
inline constexpr std::string_view kCloneStagingPrefix = ".ridgeway-clone-";
inline constexpr size_t kCloneStagingNameBytes = kCloneStagingPrefix.size() + 8 + 1 + 16;

// Returns the bytes by which `path` may exceed kMaxPathBytes in `operation`. The staging name
// stands for the destination's, which may have a single byte.
inline size_t GetCloneStagingAllowance(Operation operation, std::string_view path) {
  const bool is_copy = (operation == Operation::kCreate || operation == Operation::kMkdir) &&
                       path.size() > kMaxPathBytes &&
                       path.find(kCloneStagingPrefix) != std::string_view::npos;
  return is_copy ? kCloneStagingNameBytes - 1 : 0;
}

}  // namespace ridgeway
