#pragma once

#include <optional>

#include "protocol/control.pb.h"

namespace ridgeway {

// Returns the event to record if `request` succeeds. There is none for a query, nor for a request
// to the controller, which records its own.
std::optional<pb::Event> MakeAdminEvent(const pb::ControlRequest& request);

}  // namespace ridgeway
