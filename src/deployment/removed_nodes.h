#pragma once

#include <vector>

#include "admin/session.h"
#include "deployment/node_directory.h"

namespace ridgeway {

// Erases those of the running `nodes` that were removed from the cluster, and so never appear in
// `status`. Prints a warning for each. Keeps a node whose removal it cannot confirm yet.
void ExcludeRemovedNodes(Session& session, const pb::StatusReply& status,
                         std::vector<NodeDirectory>& nodes);

}  // namespace ridgeway
