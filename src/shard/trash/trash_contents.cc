#include "shard/trash/trash_contents.h"

#include <algorithm>

namespace ridgeway {

TrashOwner FindTrashOwner(const QuotaDirectories& quotas, std::string_view trash_path) {
  const TrashPath parsed = ParseTrashPath(trash_path).value();
  std::string_view directory = parsed.original_path;
  for (size_t depth = std::ranges::count(directory, '/'); depth > 0 && depth >= parsed.tree_depth;
       --depth) {
    directory = GetParentPath(directory);
  }
  return {quotas.FindKey(directory), std::hash<std::string_view>()(parsed.escaped_credential)};
}

void TrashContents::AddPart(TrashId id, TrashOwner owner, TrashUsage usage) {
  Tree& tree = trees_.insert({id, {.owner = owner}}).first->second;
  for (TrashUsage* sum : {&tree.usage, &total_}) {
    sum->entry_count += usage.entry_count;
    sum->memory_bytes += usage.memory_bytes;
    sum->location_bytes += usage.location_bytes;
  }
  OwnedTrees& owned = owners_[tree.owner];
  owned.ids.insert(id);
  owned.memory_bytes += usage.memory_bytes;
}

void TrashContents::RemoveTree(TrashId id) {
  const auto node = trees_.extract(id);
  if (node.empty()) return;
  const auto& [owner, usage] = node.mapped();
  total_.entry_count -= usage.entry_count;
  total_.memory_bytes -= usage.memory_bytes;
  total_.location_bytes -= usage.location_bytes;
  OwnedTrees& owned = owners_.at(owner);
  owned.memory_bytes -= usage.memory_bytes;
  owned.ids.erase(id);
  if (owned.ids.empty()) owners_.erase(owner);
}

}  // namespace ridgeway
