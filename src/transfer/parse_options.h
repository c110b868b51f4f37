#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace ridgeway {

// The user's decisions about import input that is ambiguous, and is refused without them.
struct ParseOptions {
  std::vector<std::string> ignored_fields;  // Keys or columns that hold no attribute.
  bool allow_unterminated_row = false;      // A last CSV row with no line terminator is complete.
  bool is_update = false;  // An absent attribute keeps its value, and `version` is a condition.

  // Called on any thread, and possibly many times with the same message.
  std::function<void(std::string_view message)> on_warning = [](std::string_view /*message*/) {};
};

}  // namespace ridgeway
