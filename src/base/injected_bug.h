#pragma once

#include <cstdlib>
#include <string_view>

namespace ridgeway {

// Returns true if the environment variable RIDGEWAY_BUG equals `name`. Only the inject-bugs preset
// reads the variable; in every other build the result is constant and the bug is not compiled.
#ifdef RIDGEWAY_INJECT_BUGS
inline bool IsBugInjected(std::string_view name) {
  static const char* const selected_name = std::getenv("RIDGEWAY_BUG");
  return selected_name != nullptr && name == selected_name;
}
#else
constexpr bool IsBugInjected(std::string_view /*name*/) { return false; }
#endif

}  // namespace ridgeway
