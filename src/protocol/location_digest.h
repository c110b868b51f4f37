#pragma once

#include <cstdint>

#include "ridgeway/entry.h"

namespace ridgeway {

// Lets a credential without the admin role compare locations that it knows with those of files that
// it cannot read. A part of the protocol. It is no cryptographic hash.
uint64_t ComputeLocationDigest(const Location& location);

}  // namespace ridgeway
