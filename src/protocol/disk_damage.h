#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/scrub.pb.h"

namespace ridgeway {

// Returns a message for each kind of problem in `damage` that is not repaired.
std::vector<std::string> DescribeDiskDamage(NodeId node, const pb::DiskDamage& damage);

}  // namespace ridgeway
