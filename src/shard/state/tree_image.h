#pragma once

#include <optional>
#include <span>
#include <vector>

#include "namespace/namespace.h"
#include "shard/state/path_list.h"

namespace ridgeway {

// What the pages of a scan need of a shard: a copy of its tree, and the roots of some partitions.
// It is made and destroyed on the event loop, and may be read on any one thread.
class TreeImage {
 public:
  struct PartitionRoot {
    EntryId directory_id = 0;
    EntryRange children;
    uint64_t version = 0;
    uint32_t prefix_index = 0;
  };

  // The part of a directory that one partition stores.
  struct Directory {
    EntryId id = 0;
    EntryRange children;
  };

  TreeImage(const Namespace& name_space, std::span<const Partition* const> partitions);

  // In the order of the constructor's `partitions`.
  const std::vector<PartitionRoot>& roots() const { return roots_; }
  // The indexes of `roots`, in the order of their prefixes.
  const std::vector<uint32_t>& sorted_indexes() const { return sorted_indexes_; }
  std::string GetPrefix(const PartitionRoot& root) const {
    return prefixes_.GetPath(root.prefix_index);
  }

  // Returns nothing unless one of the partitions stores the children of `key`.
  std::optional<Directory> FindDirectory(const RouteKey& key) const;

  uint64_t GetRootBytes() const;  // The memory without the pages of `tree`.

  const ShardId shard;
  const uint64_t hash_seed;
  const EntryTree tree;

 private:
  const PartitionRoot* FindRoot(std::string_view prefix, const RouteKey& key) const;

  std::vector<PartitionRoot> roots_;
  std::vector<uint32_t> sorted_indexes_;
  PathList prefixes_;
};

// Returns the partitions that store the subtree `path`. That of "/" includes the trash.
std::vector<const Partition*> ListSubtreePartitions(const Namespace& name_space,
                                                    std::string_view path);

}  // namespace ridgeway
