#pragma once

#include <memory>

#include "admin/cut/cluster_cut.h"
#include "admin/garbage/garbage_control.h"

// A file that is removed with the queue off adds no entry, so the backlog can free the data of a
// backup's file at any time, and a restore into another cluster cannot know. So a backup that is
// taken with the queue off must have no file with a location of the backlog.
namespace ridgeway {

// True if there is a backlog, and the queue is off on a shard or is being disabled.
bool NeedsBacklogSearch(const GarbageReplies& queues);

// Returns a cut of all shards whose files have no location of the backlog, and sets `positions` to
// the state of the queues before it. For that it removes such locations from the backlog. Holds the
// backlog in memory, and fails with no_space if that is too large.
Result<std::unique_ptr<ClusterCut>> BeginCutWithoutQueuedLocations(Session& session,
                                                                   pb::GarbagePositions& positions);

}  // namespace ridgeway
