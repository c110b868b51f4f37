#pragma once

#include <span>

#include "ridgeway/client.h"
#include "transfer/import_tracker.h"
#include "transfer/importer.h"

namespace ridgeway {

// Creates the files of `records`, or with ImportOptions::update changes those that differ. Their
// directories exist. Counts or reports each record in `tracker`.
void ImportFiles(Client& client, std::span<const EntryRecord* const> records,
                 const ImportOptions& options, ImportTracker& tracker);

}  // namespace ridgeway
