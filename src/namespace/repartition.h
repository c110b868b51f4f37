#pragma once

#include <string_view>

#include "namespace/namespace.h"

// Changes of the partitions of one shard. None moves an entry. Each cancels the export of a
// partition whose contents it changes.
namespace ridgeway {

// Bounds the route table, and the state that a snapshot copies on the event loop.
inline constexpr size_t kMaxPartitionsPerShard = 4096;

// Only renames and removals may exceed that limit, by this count. So splits cannot block them.
inline constexpr size_t kReservedPartitionCount = 256;

// Beyond this many partitions in the trash on one shard, the oldest trees are purged. At twice the
// count, further removals wait for that.
inline constexpr size_t kMaxTrashPartitionCount = 4096;

// Returns the partition of `directory_id` if it is created_by_rename, or null.
Partition* FindRenamedPartition(const Namespace& name_space, EntryId directory_id);

// Makes such a partition permanent, and cancels its migration to its parent.
void KeepBoundary(Namespace& name_space, EntryId directory_id);

// Makes the directory in `slot`, which is not delegated, a boundary. Updates `slot.entry`.
// Unless `keeps_export`, cancels the migration of the parent partition.
Partition& DelegateDirectory(Namespace& name_space, EntrySlot& slot, bool keeps_export = false);

// Cuts `partition` so that a new fragment starts at `hash`, which is above its first hash.
void CutPartition(Namespace& name_space, Partition& partition, NameHash hash);

// Joins two adjacent fragments of one directory.
Partition& JoinFragments(Namespace& name_space, Partition& low, Partition& high);

// Undoes DelegateDirectory. `partition` has the full range, and `slot` holds its entry.
void MergeIntoParent(Namespace& name_space, Partition& partition, EntrySlot& slot);

// Replaces `old_prefix` in the prefix of each partition at or below it.
void RenamePartitions(Namespace& name_space, std::string_view old_prefix,
                      std::string_view new_prefix);

// Removes each partition at or below `prefix`, and releases its entries.
void DestroyPartitions(Namespace& name_space, std::string_view prefix, bool queues_garbage);

}  // namespace ridgeway
