#include "namespace/repartition.h"

#include "base/check.h"
#include "base/injected_bug.h"
#include "base/path.h"
#include "namespace/nesting.h"
#include "namespace/quota.h"
#include "namespace/release_owner.h"

namespace ridgeway {

Partition* FindRenamedPartition(const Namespace& name_space, EntryId directory_id) {
  Partition* partition = name_space.partitions().FindByDirectory(directory_id, 0);
  return partition != nullptr && partition->created_by_rename ? partition : nullptr;
}

void KeepBoundary(Namespace& name_space, EntryId directory_id) {
  if (Partition* partition = FindRenamedPartition(name_space, directory_id)) {
    partition->created_by_rename = false;
    partition->outgoing = {};
  }
}

Partition& DelegateDirectory(Namespace& name_space, EntrySlot& slot, bool keeps_export) {
  Partition& parent = *slot.parent.partition;
  if (!keeps_export) parent.outgoing = {};
  name_space.DetachFromExport(parent, slot.entry.children_key);
  Partition child{.prefix = std::string(slot.path),
                  .directory_id = slot.entry.attributes.id,
                  .directory_key = slot.entry.children_key,
                  .mtime_ns = slot.entry.attributes.mtime_ns,
                  .nesting_bytes = std::exchange(slot.entry.nesting_bytes, 0),
                  .directory_update_count = slot.entry.attributes.version - 1,
                  .directory_attribute_block = slot.entry.attributes.attribute_block,
                  .seal_id = IsBugInjected("split_drops_seal") ? 0 : parent.seal_id};
  child.quota = SplitQuotaState(name_space.tree(), parent, {child.directory_key});
  const std::string start = std::string(GetRelativePath(slot.path, parent.prefix)) + '/';
  for (auto iterator = parent.boundaries.lower_bound(start);
       iterator != parent.boundaries.end() && iterator->first.starts_with(start);
       iterator = parent.boundaries.erase(iterator)) {
    child.boundaries.emplace(iterator->first.substr(start.size()), std::move(iterator->second));
  }
  Partition& inserted = name_space.InsertPartition(std::move(child));
  Boundary boundary{inserted.directory_id};
  boundary.hints.Assign({inserted.range, name_space.shard(), inserted.version});
  parent.AddBoundary(slot.path, std::move(boundary));
  slot.entry.delegated = true;
  name_space.PutEntry(parent, slot.key, slot.entry);
  return inserted;
}

void CutPartition(Namespace& name_space, Partition& partition, NameHash hash) {
  RIDGEWAY_CHECK(partition.range.first < hash && hash <= partition.range.last);
  Partition low = name_space.ExtractPartition(partition);
  auto high_quota =
      SplitQuotaState(name_space.tree(), low, {low.directory_key, {hash, low.range.last}});
  BoundaryMap boundaries = std::exchange(low.boundaries, {});
  low.outgoing = {};
  low.created_by_rename = false;
  Partition high = low;
  low.range.last = hash - 1;
  high.range.first = hash;
  high.quota = std::move(high_quota);
  for (auto& [relative_path, boundary] : boundaries) {
    const bool is_low = HashName(name_space.hash_seed(), GetFirstComponent(relative_path)) < hash;
    (is_low ? low : high).boundaries.emplace(relative_path, std::move(boundary));
  }
  name_space.InsertPartition(std::move(low));
  name_space.InsertPartition(std::move(high));
}

Partition& JoinFragments(Namespace& name_space, Partition& low, Partition& high) {
  RIDGEWAY_CHECK(low.directory_id == high.directory_id && low.range.last + 1 == high.range.first);
  Partition joined = name_space.ExtractPartition(low);
  Partition absorbed = name_space.ExtractPartition(high);
  joined.range.last = absorbed.range.last;
  joined.boundaries.merge(absorbed.boundaries);
  joined.nesting_bytes = std::max(joined.nesting_bytes, absorbed.nesting_bytes);
  MergeQuotaState(joined, absorbed);
  joined.outgoing = {};
  return name_space.InsertPartition(std::move(joined));
}

void MergeIntoParent(Namespace& name_space, Partition& partition, EntrySlot& slot) {
  RIDGEWAY_CHECK(partition.range.IsFull() && slot.entry.attributes.id == partition.directory_id);
  Partition& parent = *slot.parent.partition;
  parent.outgoing = {};
  MergeQuotaState(parent, partition);
  parent.RemoveBoundary(slot.path);
  slot.entry.delegated = false;
  slot.entry.nesting_bytes = partition.nesting_bytes;
  name_space.PutEntry(parent, slot.key, slot.entry);
  if (partition.nesting_bytes > 0)
    RecordNesting(name_space, parent, slot.path, partition.nesting_bytes);
  // `slot` may point into the prefix of `partition`, so this comes last.
  Partition child = name_space.ExtractPartition(partition);
  for (auto& [relative_path, boundary] : child.boundaries) {
    parent.AddBoundary(JoinPath(child.prefix, relative_path), std::move(boundary));
  }
}

void RenamePartitions(Namespace& name_space, std::string_view old_prefix,
                      std::string_view new_prefix) {
  for (Partition* partition : name_space.partitions().FindBelow(old_prefix)) {
    Partition renamed = name_space.ExtractPartition(*partition);
    RenameRestrictions(renamed, old_prefix, new_prefix);
    renamed.prefix = JoinPath(new_prefix, GetRelativePath(renamed.prefix, old_prefix));
    if (IsTrashPath(new_prefix)) renamed.outgoing = {};
    name_space.InsertPartition(std::move(renamed));
  }
}

void DestroyPartitions(Namespace& name_space, std::string_view prefix, bool queues_garbage) {
  const ReleaseOwner owner = FindReleaseOwner(name_space, prefix);
  for (Partition* partition : name_space.partitions().FindBelow(prefix)) {
    name_space.store().AddGarbage(
        !queues_garbage || IsBugInjected("destroyed_partition_leaks_locations")
            ? GarbageKind::kRemoved
            : GarbageKind::kReleased,
        {partition->directory_key, partition->range}, owner);
    name_space.ExtractPartition(*partition);
  }
}

}  // namespace ridgeway
