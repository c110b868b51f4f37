#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/scrub.pb.h"

namespace ridgeway {

// Starts the last error of a node that stops before its files are verified and repaired.
inline constexpr const char* kAbandonedRepairMessage = "a restart may lose the data of this node";

// Returns a message for each kind of problem in `damage` that is not repaired.
std::vector<std::string> DescribeDiskDamage(NodeId node, const pb::DiskDamage& damage);

}  // namespace ridgeway
