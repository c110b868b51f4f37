#include "namespace/repairs.h"

#include <fmt/format.h>

#include "base/coverage.h"
#include "base/trash_path.h"
#include "namespace/directory_change.h"
#include "namespace/nesting.h"
#include "namespace/relative_paths.h"
#include "namespace/repartition.h"

namespace ridgeway {
namespace {

// The entry at an address, or the ancestor at which the path to it ends.
class AddressedSlot : public EntrySlot {
 public:
  AddressedSlot(const Namespace& name_space, const pb::EntryAddress& address) : id_(address.id()) {
    parent.partition = FindPartitionOfEntry(name_space, address);
    if (parent.partition == nullptr) return;
    const std::string_view full_path = address.relative_path();
    is_last_component_ = FindRelativePath(name_space.tree(), name_space.hash_seed(),
                                          parent.partition->directory_key, full_path, *this);
    relative_path_ = {full_path.begin(), key.name.end()};
    path = absolute_path_ = JoinPath(parent.partition->prefix, relative_path_);
  }
  AddressedSlot(const AddressedSlot&) = delete;
  AddressedSlot& operator=(const AddressedSlot&) = delete;

  bool is_last_component() const { return is_last_component_; }
  bool has_addressed_entry() const {
    return is_last_component_ && exists && entry.attributes.id == id_;
  }
  std::string_view relative_path() const { return relative_path_; }

 private:
  EntryId id_;
  bool is_last_component_ = false;
  std::string_view relative_path_;
  std::string absolute_path_;
};

// Erases the entry in `slot`, and returns the boundaries at and below it. Their keys are the
// remainders of their paths after that of `slot`.
BoundaryMap ExtractEntry(Namespace& name_space, const AddressedSlot& slot) {
  BoundaryMap& boundaries = slot.parent.partition->boundaries;
  BoundaryMap extracted;
  slot.parent.partition->seal_id = 0;  // The recovery then unseals the tree, and reports it.
  if (slot.is_delegated()) extracted[""] = slot.parent.partition->GetBoundary(slot.path);
  const std::string start = std::string(slot.relative_path()) + '/';
  for (auto iterator = boundaries.lower_bound(start);
       iterator != boundaries.end() && iterator->first.starts_with(start);
       iterator = boundaries.erase(iterator)) {
    extracted[iterator->first.substr(slot.relative_path().size())] = iterator->second;
  }
  name_space.EraseEntry(slot);
  return extracted;
}

// Gives the entry in `slot` an unused name in the same directory and partition.
void RenameConflictingEntry(Namespace& name_space, const AddressedSlot& slot) {
  RIDGEWAY_COVER("recovery.conflicting_entry_renamed");
  constexpr size_t kMaxStemBytes = kMaxNameBytes - 32;
  Partition& partition = *slot.parent.partition;
  const HashRange range =
      slot.key.directory == partition.directory_key ? partition.range : HashRange();
  std::string name;
  EntryKey key;
  StoredEntry existing;
  uint64_t attempt = 0;
  do {
    name = fmt::format("{}.recovered-{}", slot.key.name.substr(0, kMaxStemBytes), ++attempt);
    key = {slot.key.directory, HashName(name_space.hash_seed(), name), name};
  } while (!range.Contains(key.hash) || name_space.tree().Find(key, existing));

  std::string relative_path(slot.relative_path());
  relative_path.erase(relative_path.size() - slot.key.name.size()).append(name);
  for (auto& [remainder, boundary] : ExtractEntry(name_space, slot)) {
    partition.boundaries[relative_path + remainder] = std::move(boundary);
  }
  name_space.PutEntry(partition, key, slot.entry);
}

StoredEntry MakeDirectory(EntryId id, DirectoryKey children_key, int64_t mtime_ns) {
  StoredEntry directory{.children_key = children_key};
  directory.attributes.id = id;
  directory.attributes.type = EntryType::kDirectory;
  directory.attributes.mtime_ns = mtime_ns;
  directory.attributes.version = 1;
  return directory;
}

// Creates the missing ancestors of `address`, and passes its empty slot to `put_entry`.
void PutEntryAt(Namespace& name_space, const pb::EntryAddress& address, int64_t ancestor_mtime_ns,
                bool may_rename_others, absl::FunctionRef<void(const AddressedSlot&)> put_entry) {
  // Each iteration vacates or creates one component.
  while (true) {
    const AddressedSlot slot(name_space, address);
    if (slot.parent.partition == nullptr || slot.has_addressed_entry()) return;
    if (slot.exists) {
      if (!may_rename_others) return;
      RenameConflictingEntry(name_space, slot);
    } else if (!slot.is_last_component()) {
      RIDGEWAY_COVER("recovery.ancestor_created");
      const EntryId id = name_space.AllocateId();
      name_space.PutEntry(*slot.parent.partition, slot.key,
                          MakeDirectory(id, id, ancestor_mtime_ns));
    } else {
      return put_entry(slot);
    }
  }
}

void MoveChildren(EntryStore& store, DirectoryKey source, DirectoryKey destination) {
  constexpr size_t kBatchSize = 1024;
  std::vector<std::tuple<NameHash, std::string, StoredEntry>> children;
  do {
    children.clear();
    store.tree().Scan({source, 0}, kMaxNameHash,
                      [&](const EntryKey& key, const StoredEntry& entry) {
                        children.emplace_back(key.hash, key.name, entry);
                        return children.size() < kBatchSize;
                      });
    for (const auto& [hash, name, child] : children) {
      store.Erase({source, hash, name});
      store.Put({destination, hash, name}, child);
    }
  } while (!children.empty());
}

void PushUnraisedRange(const EntryRange& entries, pb::RecoveryState& recovery) {
  pb::GarbageRange& range = *recovery.add_unraised_ranges();
  range.set_directory_key(entries.directory);
  range.set_first_hash(entries.range.first);
  range.set_last_hash(entries.range.last);
}

}  // namespace

Partition* FindPartitionOfEntry(const Namespace& name_space, const pb::EntryAddress& entry) {
  if (entry.relative_path().empty() || !IsCanonicalPath("/" + entry.relative_path())) {
    return nullptr;
  }
  const NameHash hash = HashName(name_space.hash_seed(), GetFirstComponent(entry.relative_path()));
  return name_space.partitions().FindByDirectory(entry.directory_id(), hash);
}

void DelegateDirectoryAt(Namespace& name_space, const pb::EntryAddress& entry,
                         std::optional<uint64_t> route_version) {
  AddressedSlot slot(name_space, entry);
  if (!slot.has_addressed_entry() || !slot.is_directory() || slot.is_delegated()) return;
  // A local partition of the directory has arrived after this copy was renamed to another shard.
  if (!name_space.partitions().FindFragments(entry.id(), {}).empty()) {
    return RemoveEntryAt(name_space, entry);
  }
  Partition& partition = DelegateDirectory(name_space, slot);
  partition.version = route_version.value_or(partition.version);
}

void RemoveEntryAt(Namespace& name_space, const pb::EntryAddress& entry) {
  const AddressedSlot slot(name_space, entry);
  if (!slot.has_addressed_entry()) return;
  ExtractEntry(name_space, slot);
  name_space.RecordTrashChange(slot.path);
  if (slot.is_directory() && !slot.is_delegated()) {
    name_space.store().AddGarbage(GarbageKind::kMigrated, {slot.entry.children_key});
  }
}

void RenumberEntryAt(Namespace& name_space, const pb::EntryAddress& entry) {
  const AddressedSlot slot(name_space, entry);
  if (!slot.has_addressed_entry() || slot.is_delegated()) return;
  RIDGEWAY_COVER("recovery.entry_renumbered");
  StoredEntry renumbered = slot.entry;
  renumbered.attributes.id = name_space.AllocateId();
  if (slot.is_directory()) {
    renumbered.children_key = renumbered.attributes.id;
    MoveChildren(name_space.store(), slot.entry.children_key, renumbered.children_key);
  }
  name_space.store().Put(slot.key, renumbered);
}

void RenameEntryAt(Namespace& name_space, const pb::EntryAddress& entry) {
  const AddressedSlot slot(name_space, entry);
  if (slot.has_addressed_entry()) RenameConflictingEntry(name_space, slot);
}

void ChangeDirectoryAt(Namespace& name_space, const pb::EntryAddress& entry,
                       const pb::DirectoryChange& change) {
  AddressedSlot slot(name_space, entry);
  if (slot.has_addressed_entry() && slot.is_delegated() && entry.id() == change.directory_id() &&
      slot.entry.attributes.version <= change.update_count() + 1) {
    ChangeDirectoryEntry(name_space, slot, change);
  }
}

void AttachDirectory(Namespace& name_space, const pb::AttachDirectory& attach,
                     bool may_rename_others) {
  int64_t ancestor_mtime_ns = attach.mtime_ns();
  if (attach.entry().directory_id() == GetTrashRootId(name_space.shard())) {
    const std::string path =
        JoinPath(name_space.GetTrashRoot().prefix, attach.entry().relative_path());
    const std::optional<TrashPath> trashed = ParseTrashPath(path);
    if (!trashed || !trashed->IsInTree()) return;
    RIDGEWAY_COVER("recovery.attached_in_trash");
    // The ancestors are the tree's chain, whose time is that of the removal.
    const auto removal_time_us = static_cast<int64_t>(trashed->id.number);
    ancestor_mtime_ns = std::min(removal_time_us, INT64_MAX / 1000) * 1000;
    name_space.AllocateTrashId(removal_time_us);  // No later tree gets this number.
    name_space.RecordTrashChange(path);
  }
  const auto put_directory = [&](const AddressedSlot& slot) {
    Partition& partition = *slot.parent.partition;
    StoredEntry directory =
        MakeDirectory(attach.entry().id(), attach.directory_key(), attach.mtime_ns());
    directory.delegated = true;
    if (slot.relative_path().size() > kMaxPathBytes) {
      RecordNesting(name_space, partition, slot.path, 0);
    }
    partition.AddBoundary(slot.path, {attach.entry().id(), FragmentMap(attach.hints())});
    name_space.PutEntry(partition, slot.key, directory);
  };
  PutEntryAt(name_space, attach.entry(), ancestor_mtime_ns, may_rename_others, put_directory);
}

std::string FormatLostAndFoundPath(EntryId directory_id) {
  return fmt::format("/lost+found-{}", directory_id);
}

void SalvageEntryAt(Namespace& name_space, const pb::EntryAddress& entry,
                    EntryId& lost_and_found_id) {
  const AddressedSlot source(name_space, entry);
  if (!source.has_addressed_entry()) return;
  RIDGEWAY_COVER("recovery.entry_salvaged");
  const int64_t mtime_ns = source.entry.attributes.mtime_ns;
  if (name_space.partitions().FindByDirectory(lost_and_found_id, 0) == nullptr) {
    lost_and_found_id = name_space.AllocateId();
    name_space
        .InsertPartition({.prefix = FormatLostAndFoundPath(lost_and_found_id),
                          .directory_id = lost_and_found_id,
                          .directory_key = lost_and_found_id})
        .mtime_ns = mtime_ns;
  }
  pb::EntryAddress destination = entry;
  destination.set_directory_id(lost_and_found_id);
  *destination.mutable_relative_path() = GetOriginalPath(source.path).substr(1);
  const auto move_entry = [&](const AddressedSlot& slot) {
    Partition& partition = *slot.parent.partition;
    for (auto& [remainder, boundary] : ExtractEntry(name_space, source)) {
      partition.boundaries[std::string(slot.relative_path()) + remainder] = std::move(boundary);
    }
    RecordNesting(name_space, partition, slot.path, source.entry.nesting_bytes);
    name_space.PutEntry(partition, slot.key, source.entry);
  };
  PutEntryAt(name_space, destination, mtime_ns, /*may_rename_others=*/true, move_entry);
}

void RaiseFileVersions(Namespace& name_space, size_t max_entry_count, bool includes_directories,
                       pb::RecoveryState& recovery) {
  if (recovery.version_increment() == 0) return;
  if (recovery.unraised_ranges().empty()) {
    for (const std::string_view root : {std::string_view("/"), kTrashPath}) {
      for (const Partition* partition : name_space.partitions().FindBelow(root)) {
        PushUnraisedRange({partition->directory_key, partition->range}, recovery);
      }
    }
  }
  for (size_t cost = 0; cost < max_entry_count && !recovery.unraised_ranges().empty(); ++cost) {
    const pb::GarbageRange range = *recovery.unraised_ranges().rbegin();
    recovery.mutable_unraised_ranges()->RemoveLast();
    std::vector<std::tuple<NameHash, std::string, StoredEntry>> children;
    const auto add_child = [&](const EntryKey& key, const StoredEntry& entry) {
      // A range cannot start between two names with one hash.
      if (cost++ >= max_entry_count && key.hash != std::get<NameHash>(children.back())) {
        PushUnraisedRange({key.directory, {key.hash, range.last_hash()}}, recovery);
        return false;
      }
      children.emplace_back(key.hash, key.name, entry);
      return true;
    };
    name_space.tree().Scan({range.directory_key(), range.first_hash()}, range.last_hash(),
                           add_child);
    for (auto& [hash, name, child] : children) {
      const bool is_directory = child.attributes.is_directory();
      if (!is_directory || includes_directories) {
        child.attributes.version += recovery.version_increment();
        name_space.store().Put({range.directory_key(), hash, name}, child);
      }
      if (is_directory && !child.delegated) PushUnraisedRange({child.children_key}, recovery);
    }
  }
  if (recovery.unraised_ranges().empty()) recovery.clear_version_increment();
}

void UpdateBoundaryHints(Namespace& name_space, const pb::AttachDirectory& update,
                         bool replaces_hints, std::span<const ShardId> replaced_shards) {
  const AddressedSlot slot(name_space, update.entry());
  if (!slot.has_addressed_entry() || !slot.is_delegated()) return;
  FragmentMap& hints = slot.parent.partition->GetBoundary(slot.path).hints;
  if (replaces_hints) hints.Remove({}, UINT64_MAX);
  const FragmentMap old_hints = hints;
  for (const Fragment& hint : old_hints.fragments()) {
    if (std::ranges::count(replaced_shards, hint.shard) > 0) hints.Remove(hint.range, hint.version);
  }
  for (const pb::Route& hint : update.hints()) hints.Assign(ToFragment(hint));
}

// The remaining parts keep the version, which ranks them against the copies on other shards.
void DropRange(Namespace& name_space, Partition& partition, HashRange range) {
  const EntryId directory_id = partition.directory_id;
  const HashRange old_range = partition.range;
  const uint64_t version = partition.version;
  const auto find_part = [&](NameHash hash) -> Partition& {
    return *name_space.partitions().FindByDirectory(directory_id, hash);
  };
  if (range.first > old_range.first) {
    CutPartition(name_space, find_part(range.first), range.first);
    find_part(old_range.first).version = version;
  }
  if (range.last < old_range.last) {
    CutPartition(name_space, find_part(range.first), range.last + 1);
    find_part(old_range.last).version = version;
  }
  const Partition dropped = name_space.ExtractPartition(find_part(range.first));
  name_space.store().AddGarbage(GarbageKind::kMigrated, {dropped.directory_key, dropped.range});
}

}  // namespace ridgeway
