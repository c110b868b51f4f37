#pragma once

#include <optional>

#include "shard/shard_context.h"

namespace ridgeway {

// Reserves the memory for the entries that another shard's `request` brings. Returns the refusal if
// a replica of this shard has no space for them; the leader must then not log the request. A
// request that brings no entries, such as an abort, always succeeds.
std::optional<pb::ShardReply> ReserveMemory(const ShardContext& context,
                                            const pb::ShardRequest& request);

// Returns false if a client's `request` of `encoded_bytes` must wait for memory, behind
// `unapplied_count` others that change entries of about `entry_bytes`. A write that fails with
// no_space needs none, and so returns true.
bool TryReserveWriteMemory(const ShardContext& context, const Request& request,
                           size_t encoded_bytes, size_t unapplied_count, size_t entry_bytes);

// Reserves the memory that each node of the cluster needs for `prefix_bytes` more in the prefixes
// of all routes.
bool TryReserveRouteMemory(const ReplicaContext& node, uint64_t prefix_bytes);

}  // namespace ridgeway
