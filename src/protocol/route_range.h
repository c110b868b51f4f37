#pragma once

#include <cstddef>
#include <cstdint>

#include "base/name_hash.h"
#include "protocol/route.pb.h"

namespace ridgeway {

inline constexpr uint32_t kMaxFragmentsPerDirectory = 1024;

// True if a reply has room for `fragment_count` routes with a prefix of `prefix_bytes`. Otherwise
// it names only the fragment that the request needs.
inline bool CanListAllFragments(size_t fragment_count, size_t prefix_bytes) {
  constexpr size_t kMaxListBytes = 12 << 10;
  constexpr size_t kRouteOverheadBytes = 40;
  return fragment_count * (prefix_bytes + kRouteOverheadBytes) <= kMaxListBytes;
}

inline HashRange GetRange(const pb::Route& route) {
  return {route.first_hash(), route.last_hash()};
}

}  // namespace ridgeway
