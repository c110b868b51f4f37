#pragma once

#include <absl/functional/any_invocable.h>

#include <vector>

#include "node/cluster_map/map_copy.h"
#include "protocol/controller.pb.h"
#include "runtime/event_loop.h"

namespace ridgeway {

// Sums the load that the replicas report, and lists the hottest directories, shards and clients.
// `status` is the result of BuildClusterStatus for `reports`.
pb::TopReply BuildTopReply(const pb::StatusReply& status,
                           const std::vector<pb::NodeReport>& reports);

// Also lists the hottest partitions. That takes time in proportion to the routes, so it runs on a
// background thread, with its own copy of the map.
void BuildTopReplyInBackground(EventLoop& loop, const MapCopy& copy,
                               std::vector<pb::NodeReport> reports,
                               absl::AnyInvocable<void(pb::ControlReply)> done);

}  // namespace ridgeway
