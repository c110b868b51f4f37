#pragma once

#include <string>
#include <string_view>

namespace ridgeway {

// A shell pattern, which matches the characters of the user's locale.
class NamePattern {
 public:
  // Sets LC_CTYPE of the process, so no other thread may run.
  explicit NamePattern(std::string_view pattern);

  bool Matches(std::string_view name) const;

  // Returns text that each matching name contains.
  std::string GetRequiredSubstring() const;

 private:
  std::string pattern_;
  bool is_utf8_ = false;  // Both the locale and the pattern.
};

}  // namespace ridgeway
