#include "namespace/moved_entries.h"

#include "base/check.h"
#include "base/coverage.h"
#include "namespace/quota.h"
#include "namespace/subtree_reader.h"

namespace ridgeway {
namespace {

// Limits the cost of one apply to about 200 us, and a prepare message to about 100 KiB.
constexpr size_t kMaxCarriedEntryCount = 256;
constexpr size_t kMaxCarriedLocationCount = 4096;
constexpr size_t kMaxCarriedAttributeBytes = 16 << 10;

}  // namespace

void ReadCarriedChunk(SubtreeReader& reader,
                      absl::FunctionRef<void(const EntryKey&, const StoredEntry&)> visitor) {
  size_t entry_count = 0;
  size_t location_count = 0;
  size_t attribute_bytes = 0;
  reader.Read([&](const EntryKey& key, const StoredEntry& entry) {
    visitor(key, entry);
    location_count += entry.attributes.locations.size();
    attribute_bytes += entry.attributes.attribute_block.size();
    return ++entry_count <= kMaxCarriedEntryCount && location_count <= kMaxCarriedLocationCount &&
           attribute_bytes <= kMaxCarriedAttributeBytes;
  });
}

bool CanCarryDirectory(const Namespace& name_space, const EntrySlot& slot) {
  if (slot.parent.partition->HasBoundaryBelow(slot.path)) return false;
  SubtreeReader reader(name_space.tree(), {slot.entry.children_key});
  ReadCarriedChunk(reader, [](const EntryKey&, const StoredEntry&) {});
  return reader.done();
}

std::string PackMovedEntries(const Namespace& name_space, const EntrySlot& slot) {
  EntryBatchBuilder batch;
  batch.Add(slot.key, slot.entry);
  if (slot.is_directory() && !slot.is_delegated() && CanCarryDirectory(name_space, slot)) {
    SubtreeReader(name_space.tree(), {slot.entry.children_key})
        .Read([&](const EntryKey& key, const StoredEntry& entry) {
          batch.Add(key, entry);
          return true;
        });
  }
  return batch.Finish();
}

StoredEntry GetMovedEntry(std::string_view batch) {
  StoredEntry first;
  RIDGEWAY_CHECK(VisitEntryBatch(batch, [&](const EntryKey&, const StoredEntry& entry) {
                   first = entry;
                   return false;
                 }).ok());
  return first;
}

void InsertMovedEntries(Namespace& name_space, const EntrySlot& slot, std::string_view batch,
                        const FragmentMap& hints) {
  Partition& partition = *slot.parent.partition;
  absl::flat_hash_map<DirectoryKey, DirectoryKey> new_keys;
  const auto insert = [&](const EntryKey& old_key, const StoredEntry& old_entry) {
    const EntryKey key = new_keys.empty()
                             ? slot.key
                             : EntryKey{new_keys.at(old_key.directory), old_key.hash, old_key.name};
    StoredEntry entry = old_entry;
    if (entry.delegated) {
      partition.AddBoundary(slot.path, {entry.attributes.id, hints});
    } else if (entry.attributes.is_directory()) {
      RIDGEWAY_COVER("namespace.directory_carried");
      entry.children_key = new_keys[old_entry.children_key] = name_space.AllocateId();
    }
    name_space.PutEntry(partition, key, entry);
    AddUsage(partition, Usage::FromEntry(entry.attributes));
    return true;
  };
  RIDGEWAY_CHECK(VisitEntryBatch(batch, insert).ok());
}

}  // namespace ridgeway
