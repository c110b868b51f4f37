#pragma once

#include <cstdint>

#include "base/name_hash.h"
#include "protocol/route.pb.h"

namespace ridgeway {

inline constexpr uint32_t kMaxFragmentsPerDirectory = 1024;

inline HashRange GetRange(const pb::Route& route) {
  return {route.first_hash(), route.last_hash()};
}

}  // namespace ridgeway
