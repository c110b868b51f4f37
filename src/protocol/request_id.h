#pragma once

#include <cstdint>

#include "base/time.h"

namespace ridgeway {

// The only bits of Request::request_id that a node reads. They are 0 in a call's first attempt,
// unless it is overdue.
inline constexpr uint64_t kRequestIdAttemptMask = 0b11110;

// The call has used much of its timeout. A replica serves such calls after all others, so that the
// backlog of an overload or an outage gets little more than the spare capacity.
inline constexpr uint64_t kRequestIdOverdueFlag = 0b10000;

// A write's first attempt times out after at least twice its usual latency plus this time.
inline constexpr Duration kWriteTimeoutSlack = 30ms;

// How long a replica keeps an overdue request. The client does not repeat it meanwhile.
inline constexpr Duration kMaxOverdueDelay = 400ms;

constexpr bool IsRetryId(uint64_t request_id) { return (request_id & kRequestIdAttemptMask) != 0; }

}  // namespace ridgeway
