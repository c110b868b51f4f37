#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string_view>

#include "admin/session.h"
#include "transfer/import_source.h"

namespace ridgeway {

// Returns one of the locations that is in danger, if any is.
using LocationFinder = absl::FunctionRef<std::optional<Location>(std::span<const Location>)>;

using ImportedFileVisitor = absl::FunctionRef<Status(const std::string& path, const Entry& file)>;

// Reads `source` again, and looks up the paths of the records in which `find_location` finds one.
// Visits those that exist, until the first error.
Status VisitImportedFiles(Client& client, const ImportSource& source, LocationFinder find_location,
                          ImportedFileVisitor visit);

// Fails with exists if a file of VisitImportedFiles has such a location now.
// `danger` continues "PATH has the location L, ".
Status CheckNoImportedFileHasLocation(Session& session, const ImportSource& source,
                                      LocationFinder find_location, std::string_view danger);

}  // namespace ridgeway
