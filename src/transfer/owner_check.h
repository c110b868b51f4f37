#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string_view>

#include "admin/session.h"
#include "transfer/import_source.h"
#include "transfer/input_index.h"

namespace ridgeway {

// Returns one of the locations that is in danger, if any is.
using LocationFinder = absl::FunctionRef<std::optional<Location>(std::span<const Location>)>;

using RecordSelector = absl::FunctionRef<bool(std::span<const Location>)>;

using ImportedFileVisitor = absl::FunctionRef<Status(const std::string& path, const Entry& file)>;

// Reads `source` again, and looks up the paths of the records whose locations `select` accepts.
// Visits those that exist, until the first error.
Status VisitImportedFiles(Client& client, const ImportSource& source, RecordSelector select,
                          ImportedFileVisitor visit);

// VisitImportedFiles, and then all temporary owners that a failed import of `input` has left.
Status VisitImportedAndTemporaryFiles(Client& client, const ImportSource& source,
                                      const InputIndex& input, RecordSelector select,
                                      ImportedFileVisitor visit);

// Fails with exists if a record and the file at its path both have such a location.
// `danger` continues "PATH has the location L, ".
Status CheckNoImportedFileHasLocation(Session& session, const ImportSource& source,
                                      LocationFinder find_location, std::string_view danger);

}  // namespace ridgeway
