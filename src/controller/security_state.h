#pragma once

#include "protocol/backup.pb.h"
#include "protocol/cluster_map.pb.h"

namespace ridgeway {

// The part of `settings` that a backup carries.
pb::SecurityState GetSecurityState(const pb::ClusterSettings& settings);

}  // namespace ridgeway
