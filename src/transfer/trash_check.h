#pragma once

#include "admin/session.h"
#include "transfer/import_source.h"
#include "transfer/location_states.h"

namespace ridgeway {

// With the queue on, the purge of a trashed file frees its locations. So the locations of one that
// is not shared are hazards in `states`, unless the input updates that file. Fails if that forbids
// the import. With `is_restricted`, the credential lacks the admin role, and searches only the
// files that were below its grants.
Status CheckTrashHasNoLocation(Session& session, LocationStates& states, bool is_restricted);

// For after the last write, since a tree may have entered the trash meanwhile. `input` is the index
// of `source`.
Status CheckNoImportedFileHasTrashedLocation(Session& session, const InputIndex& input,
                                             const ImportSource& source, bool is_restricted);

}  // namespace ridgeway
