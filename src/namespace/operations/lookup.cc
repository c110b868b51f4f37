#include "namespace/operations/lookup.h"

#include <array>

#include "base/attribute_block.h"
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

Reply MakeLookupReply(const Namespace& name_space, const Request& request, const EntrySlot& slot,
                      std::string& buffer) {
  const Entry& entry = slot.entry.attributes;
  buffer.clear();
  AppendEntry(entry, buffer, name_space.GetVersionBase(entry.id));
  if (entry.attribute_block.empty() && request.extensions.flags == 0) return {.entry = buffer};

  const AttributeFields fields = AttributeFields::ParseValid(entry.attribute_block);
  if (request.accepts_attributes) {
    buffer.append(entry.attribute_block);
  } else if (entry.is_symlink() || fields.layout.kind == LayoutKind::kStripes) {
    return {.error = ErrorCode::kInvalidArgument,
            .payload =
                "the entry is a symbolic link or a striped file, which this client would "
                "misread; upgrade the client"};
  }
  const size_t entry_bytes = buffer.size();
  if (request.extensions.Has(kSealQueryExtension)) {
    // A boundary's entry may be read in its parent's partition.
    AppendVarint(fields.seal_id != 0 ? fields.seal_id : slot.parent.partition->seal_id, buffer);
  }
  const std::string_view bytes = buffer;
  return {.entry = bytes.substr(0, entry_bytes), .payload = bytes.substr(entry_bytes)};
}

}  // namespace ridgeway
