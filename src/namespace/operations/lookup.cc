#include "namespace/operations/lookup.h"

namespace ridgeway {

bool StartLookup(const Namespace& space, std::string_view path, EntrySlot& slot) {
  Partition* start = space.partitions().FindByKey({path, 0});
  slot.exists = false;
  if (start == nullptr) {
    slot.parent = {};
    return false;
  }
  if (start->prefix.size() == path.size()) {
    slot.parent = {.kind = Resolution::Kind::kFound, .partition = start};
    slot.exists = true;
    slot.entry.attributes = start->GetDirectoryAttributes();
    return false;
  }
  space.ResolveParent(path, slot, start);
  return slot.parent.found();
}

}  // namespace ridgeway
