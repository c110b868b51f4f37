#pragma once

#include <span>
#include <vector>

#include "ridgeway/client.h"
#include "transfer/import_tracker.h"
#include "transfer/importer.h"

namespace ridgeway {

// Creates the files of `records`, or with ImportOptions::update changes those that differ. Their
// directories exist. Counts or reports each record in `tracker`, except those that it returns:
// their files have a location that they cannot release yet. See ImportDeferredUpdates.
std::vector<const EntryRecord*> ImportFiles(Client& client,
                                            std::span<const EntryRecord* const> records,
                                            const ImportOptions& options, ImportTracker& tracker);

}  // namespace ridgeway
