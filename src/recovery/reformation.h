#pragma once

#include <set>
#include <vector>

#include "recovery/cluster_access.h"

namespace ridgeway::recovery {

inline constexpr std::string_view kControllerLossWarning =
    "a recovered controller lacks what only the lost nodes knew; repeat each revocation of "
    "credentials, retirement of ticket keys, drain and change of the balancer since the remaining "
    "nodes were last in contact with them";

// Gives each of `groups` that has no leader a new incarnation, after revoking its lost nodes, and
// waits for the leaders. A shard is then offline until Reconcile. Returns the executed requests.
// Changes nothing if SelectSurvivor refuses a group, or if the controller has no leader and is not
// among `groups`. Unless `accepts_freed_data`, it also refuses a survivor for which the delivery of
// garbage has not waited.
Result<std::vector<pb::ReformGroupRequest>> ReformGroups(ClusterAccess& cluster,
                                                         const std::set<GroupId>& groups,
                                                         bool allows_empty,
                                                         bool accepts_freed_data = false);

}  // namespace ridgeway::recovery
