#pragma once

#include <optional>

#include "protocol/control.pb.h"
#include "ridgeway/status.h"
#include "routing/cluster_view.h"

namespace ridgeway {

// Returns the event to record if `request` may have taken effect. There is none for a query, nor
// for a request to the controller, which records its own.
std::optional<pb::Event> MakeAdminEvent(const pb::ControlRequest& request,
                                        const Result<pb::ControlReply>& result,
                                        const ClusterView& view);

}  // namespace ridgeway
