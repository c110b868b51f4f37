#pragma once

#include <string>
#include <string_view>

namespace ridgeway {

// Returns `path` with '#' in place of each word of its base name that contains a digit. A job's
// directories, such as "/run/step-100" and "/run/step-200", share a pattern that their unrelated
// siblings do not have.
std::string GetSiblingPattern(std::string_view path);

}  // namespace ridgeway
