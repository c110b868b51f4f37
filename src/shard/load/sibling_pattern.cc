#include "shard/load/sibling_pattern.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/path.h"

namespace ridgeway {

std::string GetSiblingPattern(std::string_view path) {
  std::string_view name = GetBaseName(path);
  std::string pattern(path.substr(0, path.size() - name.size()));
  while (!name.empty()) {
    const auto word_length = std::ranges::find_if_not(name, absl::ascii_isalnum) - name.begin();
    const std::string_view word = name.substr(0, std::max<size_t>(word_length, 1));
    pattern += std::ranges::any_of(word, absl::ascii_isdigit) ? "#" : word;
    name.remove_prefix(word.size());
  }
  return pattern;
}

}  // namespace ridgeway
