#pragma once

#include "cli/garbage/garbage_control.h"

namespace ridgeway {

// Removes each location that a live or trashed file has from the garbage queues, and returns their
// number. Reads the whole namespace, and holds the backlog in memory. Suspend the delivery first.
Result<uint64_t> CancelLocationsOfExistingFiles(Session& session);

// The same for the locations before `ends`. Also removes each of those that a deletion has queued
// again since, so that it gets the whole delay.
Result<uint64_t> CancelLocationsOfExistingFiles(Session& session, const QueueEnds& ends);

}  // namespace ridgeway
