#pragma once

#include <optional>

#include "cli/garbage/garbage_control.h"

// The delivery of garbage starts only if no location has two owners, and if every replica from
// which a recovery could continue knows of the queue.
namespace ridgeway {

// Without `delay_s`, the delay stays as it is. If the queue is off, it stays so while a node is
// down or, unless `skips_search`, while files share a location.
Status EnableGarbageQueues(Session& session, std::optional<uint64_t> delay_s, bool skips_search);

// Ends kStartSuspension, once every node is up and every voter has logged the settings.
Status EndStartSuspension(Session& session);

// Ends kSharingSuspension, unless the queue is on and files share a location. First removes the
// locations of existing files, which the deletion of their copies has queued.
Status EndSharingSuspension(Session& session);

}  // namespace ridgeway
