#pragma once

#include <string_view>

#include "namespace/namespace.h"

// A boundary directory's own lookup goes to its first fragment, and a listing of its parent reads
// its entry. So the entry and each fragment store its time, version and attributes, and one
// transaction changes them all.
//
// A sealed directory is a boundary with the seal's id among those attributes. Each partition at or
// below it has that id too, so a write finds the seal without a look at its ancestors.
namespace ridgeway {

pb::DirectoryChange DescribeDirectory(const Entry& directory);
Entry GetChangedDirectory(const pb::DirectoryChange& change);

// `slot` holds the directory's entry.
void ChangeDirectoryEntry(Namespace& name_space, EntrySlot& slot,
                          const pb::DirectoryChange& change);

// Gives `partition` a new route version, so that no migration of its earlier state commits.
void ChangePartition(Namespace& name_space, Partition& partition,
                     const pb::DirectoryChange& change);

// Changes the local partitions that `change` of the directory `path` concerns.
void ChangePartitions(Namespace& name_space, std::string_view path,
                      const pb::DirectoryChange& change);

// Returns true if a local partition at or below `path` has a seal.
bool HasSealedPartition(const Namespace& name_space, std::string_view path);

}  // namespace ridgeway
