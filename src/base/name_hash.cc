#include "base/name_hash.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace ridgeway {

NameHash HashName(uint64_t seed, std::string_view name) {
  static constexpr std::string_view kIgnoredSuffixes[] = {".tmp", ".temp", ".part", ".partial",
                                                          ".incomplete"};
#pragma GCC unroll 5
  for (const std::string_view suffix : kIgnoredSuffixes) {
    if (name.ends_with(suffix)) {
      name.remove_suffix(suffix.size());
      break;
    }
  }
  return static_cast<NameHash>(XXH3_64bits_withSeed(name.data(), name.size(), seed) >> 32);
}

}  // namespace ridgeway
