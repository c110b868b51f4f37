#pragma once

#include <algorithm>

#include "protocol/garbage_messages.h"
#include "shard/garbage/location_matcher.h"
#include "shard/replica_context.h"

// What the coordinator and the participants of a verification agree on.
namespace ridgeway {

inline constexpr Duration kVerificationCallTimeout = 2s;
inline constexpr Duration kScanReplyInterval = 1s;

inline constexpr uint64_t kMaxVerifiedCount = 1 << 20;

// The number of locations, of all shards together, for which a leader on `node` has memory.
inline uint64_t GetMaxVerifiedCount(const ReplicaContext& node) {
  return std::clamp<uint64_t>(node.verification_bytes / LocationMatcher::kBytesPerLocation,
                              kMaxGarbagePageSize, kMaxVerifiedCount);
}

}  // namespace ridgeway
