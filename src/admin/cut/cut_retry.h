#pragma once

#include <absl/functional/function_ref.h>

#include "admin/session.h"

namespace ridgeway {

// A replica that moves or restarts loses its cuts. So this repeats `read_new_cut` a few times, as
// long as it fails with unavailable, and the voters of a shard or the process of a node have
// changed since it started.
Status RetryIfReplicasMove(Session& session, absl::FunctionRef<Status()> read_new_cut);

}  // namespace ridgeway
