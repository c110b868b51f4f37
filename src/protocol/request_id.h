#pragma once

#include <cstdint>

namespace ridgeway {

// The only bits of Request::request_id that a node reads. They are 0 in a call's first attempt. An
// overloaded replica refuses the retries of listings first, so that a backlog gets only its spare
// capacity.
inline constexpr uint64_t kRequestIdAttemptMask = 0b11110;

constexpr bool IsRetryId(uint64_t request_id) { return (request_id & kRequestIdAttemptMask) != 0; }

}  // namespace ridgeway
