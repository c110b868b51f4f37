#pragma once

#include "admin/session.h"
#include "recovery/reconciliation.h"

namespace ridgeway {

// No shard may have a trace of a seal from the lost time, but the controller has its event. Adds
// Finding::kUnsealed for each directory of the recovered shards that such an event names, and that
// has no seal now. Requires that those shards serve.
Status AddLostSeals(Session& session, recovery::ReconciliationReport& report);

}  // namespace ridgeway
