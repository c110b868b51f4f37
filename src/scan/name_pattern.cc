#include "scan/name_pattern.h"

#include <absl/strings/str_split.h>
#include <fnmatch.h>
#include <langinfo.h>
#include <simdjson.h>

#include <algorithm>
#include <clocale>
#include <vector>

namespace ridgeway {

NamePattern::NamePattern(std::string_view pattern) : pattern_(pattern) {
  std::setlocale(LC_CTYPE, "");
  is_utf8_ = nl_langinfo(CODESET) == std::string_view("UTF-8") && simdjson::validate_utf8(pattern);
}

bool NamePattern::Matches(std::string_view name) const {
  if (!is_utf8_ || !simdjson::validate_utf8(name)) {
    return fnmatch(pattern_.c_str(), std::string(name).c_str(), 0) == 0;
  }
  // If the characters do not match, glibc 2.36 tries the bytes. These prefixes match only as
  // characters.
  return fnmatch(("?/" + pattern_).c_str(), std::string("\xc3\xa9/").append(name).c_str(), 0) == 0;
}

std::string NamePattern::GetRequiredSubstring() const {
  const std::vector<std::string> literals =
      absl::StrSplit(pattern_.substr(0, pattern_.find_first_of("[\\")), absl::ByAnyChar("*?"));
  return std::ranges::max(literals, {}, &std::string::size);
}

}  // namespace ridgeway
