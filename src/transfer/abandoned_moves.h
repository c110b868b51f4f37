#pragma once

#include "admin/garbage/garbage_control.h"
#include "transfer/import_source.h"
#include "transfer/location_states.h"

namespace ridgeway {

// Without a suspension, the new owner of a moved location may be deleted, and a delay later a
// verification may drop that entry in favor of the old owner. The object would leak if the old
// owner then lost it as a kept location. Returns the time until which an import that starts now is
// safe from that, by the present delay. See LocationStates::SetKeepDeadline.
TimePoint ComputeKeepDeadline(const GarbageReplies& queues);

// The delay may be lowered during the import. So if an entry that is newer than the statuses
// `starts` has been due at a verification, this queues each moved location that the files of
// `source` lack and no collector has acknowledged. That frees nothing of a renamed owner, since the
// next verification finds it. Call it after all writes.
Status ReleaseAbandonedLocations(Session& session, const ImportSource& source,
                                 const LocationStates& states, const GarbageReplies& starts);

}  // namespace ridgeway
