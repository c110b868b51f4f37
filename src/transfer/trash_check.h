#pragma once

#include "admin/session.h"
#include "transfer/import_source.h"
#include "transfer/input_index.h"

namespace ridgeway {

// With the queue on, the purge of a trashed file frees its locations. So this fails if one that is
// not shared has a location of `input`, unless the input updates that file. With `is_restricted`,
// the credential lacks the admin role, and searches only the files that were below its grants.
Status CheckTrashHasNoLocation(Session& session, const InputIndex& input, bool is_restricted);

// For after the last write, since a tree may have entered the trash meanwhile. `input` is the index
// of `source`.
Status CheckNoImportedFileHasTrashedLocation(Session& session, const InputIndex& input,
                                             const ImportSource& source, bool is_restricted);

}  // namespace ridgeway
