#include "namespace/operations/lookup.h"

#include <array>

#include "base/attribute_block.h"
#include "base/check.h"
#include "base/path.h"
#include "namespace/quota.h"

namespace ridgeway {
namespace {

// Counts the last components of `slot.path` that do not exist. One partition proves them missing.
uint64_t CountMissingComponents(const Namespace& name_space, const EntrySlot& slot) {
  if (slot.parent.found()) return slot.exists ? 0 : 1;
  uint64_t missing_count = 2;
  EntrySlot ancestor;
  for (std::string_view path = GetParentPath(slot.path);; path = GetParentPath(path)) {
    name_space.ResolveParent(path, ancestor);
    if (ancestor.parent.kind != Resolution::Kind::kFailed) return missing_count;
    ++missing_count;
  }
}

// An unconfirmed restriction is no refusal: the write itself waits for the quota's shard.
bool ExceedsQuota(const Partition& partition, uint64_t new_entry_count) {
  if (!partition.quota || new_entry_count == 0) return false;
  const pb::QuotaState& quota = *partition.quota;
  return CheckQuota(partition, Usage{1, 0}) == ErrorCode::kQuotaExceeded ||
         (quota.limits().has_entry_count() &&
          std::cmp_greater(quota.usage().entry_count() + static_cast<int64_t>(new_entry_count),
                           quota.limits().entry_count()));
}

}  // namespace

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

Reply MakeWriteCheckReply(const Namespace& name_space, const EntrySlot& slot, std::string& buffer) {
  if (slot.parent.error == ErrorCode::kNotDirectory) return {.error = ErrorCode::kNotDirectory};
  if (slot.is_directory()) return {.error = ErrorCode::kIsDirectory};
  const Partition& partition = *slot.parent.partition;
  if (partition.seal_id != 0) return {.error = ErrorCode::kReadOnly};
  const uint64_t missing_count = CountMissingComponents(name_space, slot);
  if (ExceedsQuota(partition, missing_count)) return {.error = ErrorCode::kQuotaExceeded};
  buffer.clear();
  AppendVarint(missing_count, buffer);
  return {.payload = buffer};
}

}  // namespace ridgeway
