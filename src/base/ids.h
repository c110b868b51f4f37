#pragma once

#include <cstdint>

namespace ridgeway {

// Assigned by the controller and never reused. A node that loses its disk gets a new id.
using NodeId = uint32_t;
inline constexpr NodeId kNoNode = 0;

// A Raft group: the controller or a shard. Shards are numbered from 1 and are never deleted.
using GroupId = uint32_t;
using ShardId = GroupId;
inline constexpr GroupId kControllerGroup = 0;
inline constexpr ShardId kFirstShard = 1;  // The initial owner of the root directory.
inline constexpr ShardId kMaxShard = 0xffff;

// The destination of a client frame that addresses the node itself and no group.
inline constexpr GroupId kNodeService = 0xffffffff;

using LogIndex = uint64_t;

// The allocating shard's counter in the high 48 bits, and its id in the low 16 bits. A restored
// cluster adds a constant (Namespace::RaiseIdBase).
using EntryId = uint64_t;
constexpr EntryId MakeEntryId(ShardId shard, uint64_t counter) { return counter << 16 | shard; }
inline constexpr EntryId kRootId = MakeEntryId(kFirstShard, 0);

}  // namespace ridgeway
