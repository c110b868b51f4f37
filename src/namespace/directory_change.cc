#include "namespace/directory_change.h"

#include "base/check.h"
#include "base/injected_bug.h"
#include "namespace/repartition.h"

namespace ridgeway {

pb::DirectoryChange DescribeDirectory(const Entry& directory) {
  pb::DirectoryChange change;
  change.set_directory_id(directory.id);
  change.set_mtime_ns(directory.mtime_ns);
  change.set_update_count(directory.version - 1);
  change.set_attribute_block(directory.attribute_block);
  return change;
}

Entry GetChangedDirectory(const pb::DirectoryChange& change) {
  return {.id = change.directory_id(),
          .type = EntryType::kDirectory,
          .mtime_ns = change.mtime_ns(),
          .version = change.update_count() + 1,
          .attribute_block = change.attribute_block()};
}

void ChangeDirectoryEntry(Namespace& name_space, EntrySlot& slot,
                          const pb::DirectoryChange& change) {
  RIDGEWAY_CHECK(slot.is_directory() && slot.entry.attributes.id == change.directory_id());
  slot.entry.attributes = GetChangedDirectory(change);
  name_space.PutEntry(*slot.parent.partition, slot.key, slot.entry);
}

void ChangePartition(Namespace& name_space, Partition& partition,
                     const pb::DirectoryChange& change) {
  Partition changed = name_space.ExtractPartition(partition);
  if (changed.directory_id == change.directory_id()) {
    changed.mtime_ns = change.mtime_ns();
    changed.directory_update_count = change.update_count();
    changed.directory_attribute_block = change.attribute_block();
  }
  if (change.has_seal_id()) changed.seal_id = change.seal_id();
  name_space.InsertPartition(std::move(changed));
}

void ChangePartitions(Namespace& name_space, std::string_view path,
                      const pb::DirectoryChange& change) {
  if (change.seal_id() != 0) KeepBoundary(name_space, change.directory_id());
  for (Partition* partition : name_space.partitions().FindBelow(path)) {
    if (partition->directory_id == change.directory_id() ||
        (change.has_seal_id() && !IsBugInjected("seal_skips_nested_partitions"))) {
      ChangePartition(name_space, *partition, change);
    }
  }
}

bool HasSealedPartition(const Namespace& name_space, std::string_view path) {
  bool is_found = false;
  name_space.partitions().VisitBelow(
      path, [&](const Partition& partition) { is_found |= partition.seal_id != 0; });
  return is_found;
}

}  // namespace ridgeway
