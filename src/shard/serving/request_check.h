#pragma once

#include "protocol/frame.h"
#include "runtime/principal.h"

namespace ridgeway {

// Decodes the next request of a frame of writes, or of reads. A failure empties `reader`.
Status DecodeShardRequest(ByteReader& reader, bool is_write, Request& request);

// Checks the form of the paths of `request`, and that `principal` may access them.
Status CheckRequest(const Principal& principal, const Request& request);

}  // namespace ridgeway
