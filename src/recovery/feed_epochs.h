#pragma once

#include "recovery/cluster_access.h"

namespace ridgeway::recovery {

// Raises each shard's epoch of the change feed to the highest one. A recovered shard may have lost
// the entry that raised it, or never have had one, and a cut with unequal epochs has no cursor.
// Needs a leader for every shard.
Status AlignFeedEpochs(ClusterAccess& cluster);

}  // namespace ridgeway::recovery
