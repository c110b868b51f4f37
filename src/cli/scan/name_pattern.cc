#include "cli/scan/name_pattern.h"

#include <fnmatch.h>
#include <langinfo.h>
#include <simdjson.h>

#include <clocale>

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

}  // namespace ridgeway
