#pragma once

#include "shard/shard_context.h"

namespace ridgeway {

// Reserves the memory for the entries that another shard's `request` brings. Returns false if a
// replica of this shard has no space for them; the leader must then not log the request. A request
// that brings no entries, such as an abort, always succeeds.
bool TryReserveMemory(const ShardContext& context, const pb::ShardRequest& request);

}  // namespace ridgeway
