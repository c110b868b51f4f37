#pragma once

#include <optional>

#include "shard/shard_context.h"

namespace ridgeway {

// Reserves the memory for the entries that another shard's `request` brings. Returns the refusal if
// a replica of this shard has no space for them; the leader must then not log the request. A
// request that brings no entries, such as an abort, always succeeds.
std::optional<pb::ShardReply> ReserveMemory(const ShardContext& context,
                                            const pb::ShardRequest& request);

}  // namespace ridgeway
