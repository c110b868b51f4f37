#include "namespace/operations/lookup.h"

#include <array>

#include "base/check.h"

namespace ridgeway {

void LookUpPaths(const Namespace& name_space, std::span<EntrySlot* const> slots) {
  RIDGEWAY_CHECK(slots.size() <= EntryTree::kMaxBatchSize);
  std::array<EntrySlot*, EntryTree::kMaxBatchSize> walks;
  size_t walk_count = 0;
  for (EntrySlot* slot : slots) {
    Partition* start = name_space.partitions().FindByKey({slot->path, 0});
    slot->parent = {.partition = start};
    slot->exists = start != nullptr && start->prefix.size() == slot->path.size();
    if (slot->exists) {
      slot->parent.kind = Resolution::Kind::kFound;
      slot->entry.attributes = start->GetDirectoryAttributes();
    } else if (start != nullptr) {
      walks[walk_count++] = slot;
    }
  }
  name_space.ResolveParents({walks.data(), walk_count});

  std::array<EntryLookup*, EntryTree::kMaxBatchSize> entries;
  size_t entry_count = 0;
  for (EntrySlot* slot : std::span(walks.data(), walk_count)) {
    slot->exists = false;
    if (slot->parent.found()) entries[entry_count++] = slot;
  }
  name_space.tree().FindMany({entries.data(), entry_count});
}

}  // namespace ridgeway
