#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <vector>

#include "protocol/garbage.pb.h"
#include "ridgeway/entry.h"
#include "ridgeway/status.h"

namespace ridgeway {

// One read, acknowledgement or cancellation covers at most this many sequence numbers of a shard.
inline constexpr uint32_t kMaxGarbagePageSize = 16384;
// In one cancellation. Each range rewrites a record of the queue.
inline constexpr int kMaxGarbageRangeCount = 256;
// A shard keeps this many acknowledged locations.
inline constexpr size_t kMaxFreedLocationCount = 32768;
// The memory of a queued location with a 64-bit object id.
inline constexpr uint64_t kTypicalGarbageLocationBytes = 9;
inline constexpr uint64_t kMaxGarbageDelaySeconds = 1'000'000'000;

inline Status GetReplyStatus(const pb::GarbageReply& reply) {
  if (reply.error() == 0) return {};
  return Status(static_cast<ErrorCode>(reply.error()),
                fmt::format("shard {}: {}", reply.shard(), reply.message()));
}

inline void AppendLocations(std::span<const Location> locations, pb::LocationList& list) {
  for (const Location& location : locations) {
    list.add_servers(location.server);
    list.add_objects(location.object);
  }
}

inline std::vector<Location> ToLocations(const pb::LocationList& list) {
  const int count = std::min(list.servers_size(), list.objects_size());
  std::vector<Location> locations;
  locations.reserve(count);
  for (int index = 0; index < count; ++index) {
    locations.push_back({list.servers(index), list.objects(index)});
  }
  return locations;
}

}  // namespace ridgeway
