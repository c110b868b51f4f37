#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <deque>
#include <vector>

#include "base/ids.h"
#include "protocol/controller.pb.h"

namespace ridgeway {

// The most that the dashboard's routes take, both in a snapshot and as JSON. A `memory_limit_bytes`
// of 0 means no limit.
constexpr uint64_t GetMaxPartitionListBytes(uint64_t memory_limit_bytes) {
  return memory_limit_bytes == 0 ? UINT64_MAX : memory_limit_bytes / 64;
}

// The approximate size of one route without its prefix, in either form.
inline constexpr size_t kPartitionRowBytes = 128;

// What the dashboard shows. The event loop only copies it, and any thread may read it.
struct ClusterSnapshot {
  NodeId node = kNoNode;
  int64_t wall_time_us = 0;
  pb::StatusReply status;
  std::vector<pb::Route> routes;
  size_t route_count = 0;  // Including those that `routes` omits.
  std::vector<pb::NodeReport> reports;
  std::deque<pb::Event> events;  // Oldest first.
};

using SnapshotCallback = absl::AnyInvocable<void(ClusterSnapshot)>;

}  // namespace ridgeway
