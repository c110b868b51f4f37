#pragma once

#include "shard/transaction/coordinator.h"

namespace ridgeway {

// Starts the purges that a node's TrashLimiter asks of this shard's leader. Skips each tree that is
// gone or locked; the node asks again while it stores a part of the tree.
void PurgeTrash(const ShardContext& context, CommandRunner& commands, Coordinator& coordinator,
                pb::PurgeTrashRequest request, ShardReplyCallback respond);

}  // namespace ridgeway
