#pragma once

#include "cli/session.h"

namespace ridgeway {

// Removes each location that a live or trashed file has from the garbage queues, and returns their
// number. Reads the whole namespace, and holds the backlog in memory. Suspend the delivery first.
Result<uint64_t> CancelLocationsOfExistingFiles(Session& session);

}  // namespace ridgeway
