#pragma once

#include <string>
#include <vector>

#include "ridgeway/client.h"
#include "transfer/import_tracker.h"
#include "transfer/importer.h"
#include "transfer/input_index.h"

// An update takes a location from a file only after its new owner has it. So some file has each
// location of the input at every moment, wherever the import fails or is killed.
namespace ridgeway {

// The directory of the temporary files that own the locations of a cycle, as when two files swap
// theirs. Equal in each run with the same input, so the first that succeeds removes it.
std::string GetTemporaryOwnerDirectory(const InputIndex& input);

// Imports or reports the `records` that ImportFiles has deferred. Call it after all other records,
// even if there is none.
void ImportDeferredUpdates(Client& client, std::vector<EntryRecord> records,
                           const ImportOptions& options, ImportTracker& tracker);

}  // namespace ridgeway
