#pragma once

#include <vector>

#include "protocol/controller.pb.h"

namespace ridgeway {

// Sums the load that the replicas report, and lists the hottest directories, shards and clients.
pb::TopReply BuildTopReply(const std::vector<pb::NodeReport>& reports);

}  // namespace ridgeway
