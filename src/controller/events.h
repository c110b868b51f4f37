#pragma once

#include "protocol/control.pb.h"

namespace ridgeway {

// Returns true for the removal, restore or purge of a tree. Any client can cause many of these.
inline bool IsTreeEvent(const pb::Event& event) { return event.kind().starts_with("tree_"); }

// Writes `event` to the process's log.
void LogEvent(const pb::Event& event);

}  // namespace ridgeway
