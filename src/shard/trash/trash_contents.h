#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>

#include "base/trash_path.h"
#include "namespace/quota_directories.h"

namespace ridgeway {

struct TrashUsage {
  uint64_t entry_count = 0;
  uint64_t memory_bytes = 0;    // An estimate.
  uint64_t location_bytes = 0;  // A part of `memory_bytes`.
};

// Whom a tree in the trash counts for.
struct TrashOwner {
  QuotaKey quota = 0;            // The nearest one above its original path.
  uint64_t credential_hash = 0;  // Of the name of the credential that removed it.

  auto operator<=>(const TrashOwner&) const = default;  // NOLINT(modernize-use-nullptr)
};

// `trash_path` is the root of a tree in the trash, or a path below it.
TrashOwner FindTrashOwner(const QuotaDirectories& quotas, std::string_view trash_path);

// One replica's parts of the trees in the trash, oldest first, in total and by owner.
class TrashContents {
 public:
  struct Tree {
    TrashOwner owner;
    TrashUsage usage;
  };
  struct OwnedTrees {
    absl::btree_set<TrashId> ids;
    uint64_t memory_bytes = 0;
  };
  using TreeMap = absl::btree_map<TrashId, Tree>;

  // A tree keeps the owner of its first part.
  void AddPart(TrashId id, TrashOwner owner, TrashUsage usage);
  void RemoveTree(TrashId id);

  const TreeMap& trees() const { return trees_; }
  const std::map<TrashOwner, OwnedTrees>& owners() const { return owners_; }
  const TrashUsage& total() const { return total_; }

 private:
  TreeMap trees_;
  std::map<TrashOwner, OwnedTrees> owners_;
  TrashUsage total_;
};

}  // namespace ridgeway
