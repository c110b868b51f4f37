#include "protocol/location_digest.h"

#include <xxhash.h>

#include <array>

namespace ridgeway {

uint64_t ComputeLocationDigest(const Location& location) {
  const std::array<uint64_t, 2> words = {location.server, location.object};
  return XXH3_64bits(words.data(), sizeof(words));
}

}  // namespace ridgeway
