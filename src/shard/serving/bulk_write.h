#pragma once

#include "protocol/frame.h"

namespace ridgeway {

// True if the client of `id` has as many unanswered writes as only an import or a loader has.
inline bool IsBulkWrite(const WriteId& id) { return id.sequence - id.lowest_sequence >= 256; }

}  // namespace ridgeway
