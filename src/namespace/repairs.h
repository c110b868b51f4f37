#pragma once

#include <optional>

#include "namespace/namespace.h"
#include "protocol/recovery.pb.h"

// The changes of pb::Repair that concern only the namespace. They find entries by pb::EntryAddress,
// since the prefixes of a recovered shard may contradict each other. None releases a location, and
// each does nothing if its subject is missing.
namespace ridgeway {

// Returns the partition that holds `entry`, or null.
Partition* FindPartitionOfEntry(const Namespace& name_space, const pb::EntryAddress& entry);

// The new partition gets `route_version`, or by default the next one.
void DelegateDirectoryAt(Namespace& name_space, const pb::EntryAddress& entry,
                         std::optional<uint64_t> route_version);

void RemoveEntryAt(Namespace& name_space, const pb::EntryAddress& entry);

// Gives the entry a new id, and a directory a new key too. Does nothing to a delegated directory.
void RenumberEntryAt(Namespace& name_space, const pb::EntryAddress& entry);

// Returns /lost+found-ID.
std::string FormatLostAndFoundPath(EntryId directory_id);

// Moves the entry to its path below the directory `lost_and_found_id`. If this shard has no such
// partition, creates one, without a parent entry, and sets `lost_and_found_id`.
void SalvageEntryAt(Namespace& name_space, const pb::EntryAddress& entry,
                    EntryId& lost_and_found_id);

inline constexpr uint32_t kRaisedDirectoryFeatureVersion = 7;

// Visits about `max_entry_count` entries; see pb::RecoveryState::version_increment. With
// `includes_directories`, the partitions of a boundary then lag behind its entry, until they are
// repaired like any outdated copy.
void RaiseFileVersions(Namespace& name_space, size_t max_entry_count, bool includes_directories,
                       pb::RecoveryState& recovery);

// Gives the entry the unused name NAME.recovered-N.
void RenameEntryAt(Namespace& name_space, const pb::EntryAddress& entry);

// Unless `may_rename_others`, does nothing if an entry is in the way.
void AttachDirectory(Namespace& name_space, const pb::AttachDirectory& attach,
                     bool may_rename_others);

// Unless `replaces_hints`, keeps the hints that have later versions and name none of
// `replaced_shards`.
void UpdateBoundaryHints(Namespace& name_space, const pb::AttachDirectory& update,
                         bool replaces_hints, std::span<const ShardId> replaced_shards);

// Removes the part of `partition` from the first hash of `range`, which it contains, to the last.
void DropRange(Namespace& name_space, Partition& partition, HashRange range);

// Does nothing if the entry has had a later change.
void ChangeDirectoryAt(Namespace& name_space, const pb::EntryAddress& entry,
                       const pb::DirectoryChange& change);

}  // namespace ridgeway
