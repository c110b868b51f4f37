#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <deque>
#include <vector>

#include "base/ids.h"
#include "protocol/controller.pb.h"

namespace ridgeway {

// What the dashboard shows. The event loop only copies it, and any thread may read it.
struct ClusterSnapshot {
  NodeId node = kNoNode;
  int64_t wall_time_us = 0;
  pb::StatusReply status;
  std::vector<pb::Route> routes;
  std::vector<pb::NodeReport> reports;
  std::deque<pb::Event> events;  // Oldest first.
};

using SnapshotCallback = absl::AnyInvocable<void(ClusterSnapshot)>;

}  // namespace ridgeway
