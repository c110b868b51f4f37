#pragma once

#include "admin/session.h"
#include "transfer/import_source.h"
#include "transfer/importer.h"
#include "transfer/input_index.h"

namespace ridgeway {

// The garbage guard of a credential without the admin role, which can neither suspend the delivery
// nor cancel a location. Each location of `input`, the index of `source`, that a file has released
// is a hazard in `options.locations`. Unless that forbids the import, calls `write_entries` with
// `options`, and marks each file that has a location of a shared file. Fails afterwards if a file
// of the input has a location that was released meanwhile. `accepts_freed_data` accepts the
// locations that have left the queue.
Status RunUnderReadOnlyGuard(Session& session, const InputIndex& input, const ImportSource& source,
                             bool accepts_freed_data, ImportOptions options,
                             absl::FunctionRef<Status(const ImportOptions&)> write_entries);

}  // namespace ridgeway
