#pragma once

#include "protocol/frame.h"

namespace ridgeway {

// True if the client of `id` has as many unanswered writes, or sends as large a batch, as only an
// import or a loader does. `batch_bytes` is the size of the write's frame, or 0 if it has no other.
inline bool IsBulkWrite(const WriteId& id, size_t batch_bytes) {
  return id.sequence - id.lowest_sequence >= 256 || batch_bytes > kMaxDatagramFrameBytes;
}

}  // namespace ridgeway
