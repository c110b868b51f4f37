#pragma once

#include <algorithm>

#include "protocol/garbage_messages.h"
#include "shard/garbage/location_matcher.h"
#include "shard/replica_context.h"

// What the coordinator and the participants of a verification agree on.
namespace ridgeway {

inline constexpr Duration kVerificationCallTimeout = 2s;
inline constexpr Duration kScanReplyInterval = 1s;

inline constexpr uint64_t kMaxVerifiedCount = 32 << 20;

// A scan then takes 3% of a core. See pb::VerificationRequest::Scan.
inline constexpr uint32_t kMaxPauseFactor = 32;

// What a leader on `node` may allocate for its scan.
inline uint64_t GetMaxMatcherBytes(const ReplicaContext& node) {
  return std::clamp(node.max_verification_bytes,
                    kMaxGarbagePageSize * LocationMatcher::kBytesPerLocation,
                    kMaxVerifiedCount * LocationMatcher::kBytesPerLocation);
}

}  // namespace ridgeway
