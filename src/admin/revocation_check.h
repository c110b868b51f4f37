#pragma once

#include "admin/session.h"

namespace ridgeway {

// Sends a `request` that takes access away, and waits up to about 6 s until each node has applied
// it. Names the others on standard error, or fails with outcome_unknown if they are a shard's
// majority.
Status SendAndConfirmRevocation(Session& session, const pb::ControlRequest& request);

// Asks the controller, or else the node with the newest cluster map.
Result<pb::SecurityState> FetchNewestSecurityState(Session& session);

}  // namespace ridgeway
