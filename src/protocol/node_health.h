#pragma once

#include <string_view>

#include "protocol/control.pb.h"

namespace ridgeway {

// Such as "packet_loss", for logs, metrics and JSON.
constexpr std::string_view GetFaultName(pb::NodeFault fault) {
  switch (fault) {
    case pb::NODE_FAULT_PACKET_LOSS:
      return "packet_loss";
    case pb::NODE_FAULT_SLOW_DISK:
      return "slow_disk";
    case pb::NODE_FAULT_CPU_STARVATION:
      return "cpu_starvation";
    case pb::NODE_FAULT_FLAPPING:
      return "flapping";
    default:
      return "none";
  }
}

// Such a node leads no group in which another voter can.
inline bool IsUnhealthy(const pb::NodeHealth& health) {
  return health.verdict() >= pb::NodeHealth::UNHEALTHY;
}

}  // namespace ridgeway
