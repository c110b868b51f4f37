#pragma once

#include "admin/garbage/garbage_control.h"
#include "transfer/import_source.h"
#include "transfer/location_states.h"

namespace ridgeway {

// Without a suspension, the new owner of a moved location may be deleted, and a verification may
// drop that entry in favor of the old owner, which then loses the location as a kept one.
//
// So if an entry that is newer than the statuses `starts` has been due at a verification, this
// queues each moved location that the files of `source` lack and no collector has acknowledged.
// That frees nothing of a renamed owner, since the next verification finds it. Call it after all
// writes.
Status ReleaseAbandonedLocations(Session& session, const ImportSource& source,
                                 const LocationStates& states, const GarbageReplies& starts);

}  // namespace ridgeway
