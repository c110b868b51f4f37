#include <algorithm>

#include "base/check.h"
#include "base/coverage.h"
#include "base/injected_bug.h"
#include "namespace/directory_change.h"
#include "namespace/moved_entries.h"
#include "namespace/nesting.h"
#include "namespace/quota.h"
#include "namespace/shared_files.h"
#include "namespace/trash.h"
#include "shard/garbage/release_tracker.h"
#include "shard/state/apply_command.h"
#include "shard/state/change_recording.h"
#include "shard/state/quota_ceiling.h"

// The commit and abort of each kind of intent.
namespace ridgeway {
namespace {

bool DestroysPartitions(const pb::Intent* intent) {
  return intent->subtree().action() == pb::SubtreeIntent::DESTROY ||
         intent->subtree().action() == pb::SubtreeIntent::DESTROY_IF_EMPTY;
}

void CommitSource(Namespace& name_space, const pb::SourceIntent& source) {
  EntrySlot slot;
  name_space.FindEntry(source.path(), slot);
  RIDGEWAY_CHECK(slot.exists);
  if (source.has_change()) return ChangeDirectoryEntry(name_space, slot, source.change());
  if (!source.trash_path().empty()) {
    RIDGEWAY_COVER("shard.tree_trashed_by_transaction");
    return MoveEntryToTrash(name_space, slot, source.trash_path(), source.removed_at_ns());
  }
  name_space.EraseEntry(slot);
  if (slot.is_directory() && !slot.is_delegated()) {
    // A rename has copied the children. A transaction that removes a tree delegates it first.
    name_space.DiscardChildren(
        *slot.parent.partition, slot.entry.children_key,
        IsBugInjected("rename_releases_source") ? GarbageKind::kReleased : GarbageKind::kRemoved);
  }
}

void CommitDestination(ShardState& state, const pb::DestinationIntent& destination,
                       bool queues_garbage) {
  Namespace& name_space = state.name_space;
  EntrySlot slot;
  name_space.FindEntry(destination.path(), slot);
  RIDGEWAY_CHECK(slot.parent.found());
  if (slot.exists) name_space.EraseEntry(slot);
  if (slot.exists && queues_garbage && !IsBugInjected("rename_leaks_replaced_locations")) {
    RIDGEWAY_COVER("garbage.released_by_transaction");
    const ReleaseTracker releases(state);
    name_space.store().QueueLocations(slot.entry.attributes,
                                      GetMovedEntry(destination.entries()).attributes.locations);
    if (const Partition& partition = *slot.parent.partition; partition.quota) {
      releases.AttributeReleases(RecordReleaseOwner(name_space, partition));
    }
  }
  name_space.ObserveVersion(destination.version_clock());
  if (destination.has_moved_ceiling()) {
    MoveCeilings(state, *slot.parent.partition, destination.source_path(),
                 Usage::FromProto(destination.moved_ceiling()) - GetUsage(slot));
  }
  if (destination.records_nesting()) {
    RecordNesting(name_space, *slot.parent.partition, slot.path,
                  GetMovedEntry(destination.entries()).nesting_bytes);
  }
  if (slot.exists && slot.entry.attributes.is_shared()) {
    StoredEntry file = GetMovedEntry(destination.entries());
    if (InheritSharedFlag(slot.entry.attributes, file.attributes)) {
      name_space.PutEntry(*slot.parent.partition, slot.key, file);
      if (state.changes.is_enabled()) RecordImplicitUpdate(state, slot.path, file.attributes);
      return AddUsage(*slot.parent.partition, Usage::FromEntry(file.attributes));
    }
  }
  if (!destination.has_stream()) {
    return InsertMovedEntries(name_space, slot, destination.entries(),
                              FragmentMap(destination.hints()));
  }
  RIDGEWAY_COVER("shard.directory_streamed");
  StoredEntry directory = GetMovedEntry(destination.entries());
  directory.children_key = destination.staged().root().directory_key();
  name_space.PutEntry(*slot.parent.partition, slot.key, directory);
  AddUsage(*slot.parent.partition, Usage::FromEntry(directory.attributes));
  name_space.AdoptChildren(*slot.parent.partition, directory.children_key);
}

void CommitImport(ShardState& state, ShardId source, const pb::ImportIntent& staged) {
  Namespace& name_space = state.name_space;
  RIDGEWAY_CHECK(staged.has_prepared());
  if (staged.has_inline_entries()) {
    RIDGEWAY_COVER("shard.inline_import_committed");
    name_space.RaiseIdBase(staged.id_base());
    name_space.store().garbage_queue().Configure(staged.garbage_settings());
    name_space.store().PutBatch(staged.inline_entries());
  }
  Partition partition = Partition::FromProto(staged.prepared());
  ApplyBoundaryChanges(staged.boundary_changes(), partition.boundaries);
  partition.outgoing = {};
  state.handovers.RecordHandover(partition, source, state.shard(), /*is_import=*/true,
                                 staged.prepared().counted_usage());
  name_space.RemoveForwarding(partition.directory_id, partition.range, UINT64_MAX);
  name_space.ObserveVersion(staged.version_clock());
  const uint64_t version = partition.version + 1;
  name_space.InsertPartition(std::move(partition), version);
  // After a conflict, BoundaryMerger tries again.
  if (staged.merges_into_parent()) {
    ApplyMergeRenamedDirectory(state, staged.prepared().route().directory_id());
  }
}

// The trash below `prefix` then counts for the quota above it. Otherwise each former path of a
// renamed quota would have a share of its own.
void RemoveQuotaDirectories(QuotaDirectories& directories, std::string_view prefix) {
  std::vector<std::string> paths = directories.ListPaths();
  if (std::erase_if(paths, [&](const auto& path) { return HasPathPrefix(path, prefix); }) == 0)
    return;
  directories = {};
  for (const std::string& path : paths) directories.RecordQuota(path, path);
}

void CommitIntent(ShardState& state, const pb::Intent& intent) {
  Namespace& name_space = state.name_space;
  const bool queues_garbage = intent.has_queues_garbage()
                                  ? intent.queues_garbage()
                                  : name_space.store().garbage_queue().is_enabled();
  if (intent.has_source()) return CommitSource(name_space, intent.source());
  if (intent.has_destination())
    return CommitDestination(state, intent.destination(), queues_garbage);
  if (intent.has_staged())
    return CommitImport(state, intent.transaction().coordinator(), intent.staged());
  const std::string_view prefix = intent.subtree().prefix();
  if (const size_t path_bytes = intent.subtree().quota_path_bytes(); path_bytes != 0) {
    name_space.quota_directories().RecordQuota(GetParentPath(prefix), prefix.substr(0, path_bytes));
  }
  if (DestroysPartitions(&intent))
    return DestroyPartitions(name_space, intent.subtree().prefix(), queues_garbage);
  if (intent.subtree().action() == pb::SubtreeIntent::CHANGE) {
    return ChangePartitions(name_space, intent.subtree().prefix(), intent.subtree().change());
  }
  if (intent.subtree().action() == pb::SubtreeIntent::RENAME) {
    if (!IsTrashPath(intent.subtree().new_prefix()))
      RemoveQuotaDirectories(name_space.quota_directories(), prefix);
    RenamePartitions(name_space, intent.subtree().prefix(), intent.subtree().new_prefix());
    // The trash keeps the restriction of the root's quota, but nothing updates it there.
    if (IsTrashPath(intent.subtree().prefix()) &&
        state.feature_version >= kQuotaCeilingFeatureVersion) {
      name_space.partitions().VisitBelow(intent.subtree().new_prefix(), [](Partition& partition) {
        if (partition.quota) SetRestriction(*partition.quota, "/", {});
      });
    }
    InheritRestrictions(name_space, intent.subtree().new_prefix(),
                        intent.subtree().inherited_restrictions());
  }
}

void AbortIntent(Namespace& name_space, const pb::Intent& intent) {
  const pb::ImportIntent& staged = GetStaging(intent);
  // An import that a delayed duplicate opened gets no chunk, and its root may be live here.
  if (staged.chunk_count() == 0) return;
  RIDGEWAY_COVER("shard.staged_entries_discarded");
  const pb::GarbageRange& root = staged.root();
  name_space.store().AddGarbage(
      intent.has_staged() ? GarbageKind::kMigrated : GarbageKind::kRemoved,
      {root.directory_key(), {root.first_hash(), root.last_hash()}});
}

}  // namespace

void ApplyResolve(ShardState& state, const pb::Resolve& resolve) {
  if (state.changes.is_enabled()) RecordResolution(state, resolve);
  std::vector<const pb::Intent*> intents = state.intents.FindByTransaction(resolve.transaction());
  // A replaced directory's partitions must go before the renamed ones take their prefix.
  std::stable_partition(intents.begin(), intents.end(), DestroysPartitions);
  for (const pb::Intent* stored : intents) {
    if (resolve.keeps_prepared_imports() && stored->staged().has_prepared()) continue;
    const pb::Intent intent = state.intents.Remove(stored->id());
    const auto& committed_ids = resolve.committed_intent_ids();
    if (std::find(committed_ids.begin(), committed_ids.end(), intent.id()) != committed_ids.end()) {
      CommitIntent(state, intent);
    } else {
      AbortIntent(state.name_space, intent);
    }
  }
}

}  // namespace ridgeway
