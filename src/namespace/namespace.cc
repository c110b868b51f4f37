#include "namespace/namespace.h"

#include "base/coverage.h"
#include "base/injected_bug.h"
#include "namespace/effects.h"
#include "namespace/quota.h"
#include "namespace/release_owner.h"
#include "namespace/subtree_reader.h"
#include "namespace/trash.h"

namespace ridgeway {

Namespace::Namespace(ShardId shard, uint64_t hash_seed)
    : shard_(shard), hash_seed_(hash_seed), partitions_(hash_seed) {
  InsertTrashRoot();
  if (shard == kFirstShard) {
    InsertPartition({.prefix = "/", .directory_id = kRootId, .directory_key = kRootId});
  }
}

Namespace::Namespace(ShardId shard, uint64_t hash_seed, const pb::NamespaceState& state,
                     const EntryTree& tree)
    : shard_(shard),
      hash_seed_(hash_seed),
      store_(tree, state),
      partitions_(hash_seed),
      id_base_(state.id_base()),
      id_counter_(state.id_counter()),
      version_clock_(state.version_clock()),
      last_trash_number_(state.last_trash_number()),
      trash_timestamps_(state.trash_timestamps()) {
  if (last_trash_number_ == 0) InsertTrashRoot();
  for (const pb::Partition& partition : state.partitions()) {
    partitions_.Insert(Partition::FromProto(partition));
    may_have_quota_states_ |= partition.has_quota();
  }
  for (const pb::Route& route : state.forwardings()) {
    forwardings_[route.directory_id()].Assign(ToFragment(route));
  }
}

pb::NamespaceState Namespace::SaveState() const {
  pb::NamespaceState state = SaveStateWithoutPartitions();
  for (const Partition* partition : ListSavedPartitions()) {
    *state.add_partitions() = partition->ToProto(shard_);
  }
  return state;
}

std::vector<const Partition*> Namespace::ListSavedPartitions() const {
  const std::vector<Partition*> routed = partitions_.FindBelow("/");
  std::vector<const Partition*> partitions(routed.begin(), routed.end());
  for (const Partition* partition : partitions_.FindBelow(kTrashPath)) {
    // A root that was never used is implied, as in the state of a release without the trash.
    if (last_trash_number_ == 0 && partition->directory_id == GetTrashRootId(shard_)) continue;
    partitions.push_back(partition);
  }
  return partitions;
}

pb::NamespaceState Namespace::SaveStateWithoutPartitions() const {
  pb::NamespaceState state;
  state.set_last_trash_number(last_trash_number_);
  *state.mutable_trash_timestamps() = trash_timestamps_;
  for (const auto& [directory_id, forwarding] : forwardings_) {
    for (const Fragment& fragment : forwarding.fragments()) {
      pb::Route& route = *state.add_forwardings();
      route.set_directory_id(directory_id);
      SetFragment(fragment, route);
    }
  }
  store_.SaveGarbage(state);
  state.set_id_base(id_base_);
  state.set_id_counter(id_counter_);
  state.set_version_clock(version_clock_);
  return state;
}

void Namespace::RemoveForwarding(EntryId directory_id, HashRange range, uint64_t max_version) {
  const auto found = forwardings_.find(directory_id);
  if (found == forwardings_.end()) return;
  found->second.Remove(range, max_version);
  if (found->second.fragments().empty()) forwardings_.erase(found);
}

std::string* Namespace::CountEffect(Partition& partition, bool may_start_chunk) {
  if (partition.outgoing.transaction == 0) return nullptr;
  ++partition.outgoing.effect_count;
  return effect_sink_ ? effect_sink_(partition.outgoing.transaction, may_start_chunk) : nullptr;
}

void Namespace::PutEntry(Partition& partition, const EntryKey& key, const StoredEntry& entry,
                         EntryPosition* position) {
  store_.Put(key, entry, position);
  if (std::string* effects = CountEffect(partition)) AppendPutEffect(key, entry, *effects);
}

void Namespace::EraseEntry(const EntrySlot& slot, EntryPosition* position) {
  Partition& partition = *slot.parent.partition;
  store_.Erase(slot.key, position);
  AddUsage(partition, -GetUsage(slot));
  if (slot.entry.delegated) partition.RemoveBoundary(slot.path);
  if (std::string* effects = CountEffect(partition)) AppendEraseEffect(slot.key, *effects);
  if (IsTrashPath(slot.path)) RemoveTrashChain(*this, slot.path);
}

void Namespace::DiscardChildren(Partition& partition, DirectoryKey directory, GarbageKind kind) {
  TransferUsage(tree(), {directory}, &partition, nullptr);
  store_.AddGarbage(
      kind, {directory},
      kind == GarbageKind::kReleased ? RecordReleaseOwner(*this, partition) : ReleaseOwner());
  if (std::string* effects = CountEffect(partition)) AppendDiscardEffect(directory, *effects);
}

void Namespace::DetachChildren(Partition& partition, DirectoryKey directory) {
  TransferUsage(tree(), {directory}, &partition, nullptr);
  DetachFromExport(partition, directory);
}

void Namespace::DetachFromExport(Partition& partition, DirectoryKey directory) {
  if (std::string* effects = CountEffect(partition)) {
    RIDGEWAY_COVER("namespace.tree_trashed_during_export");
    if (!IsBugInjected("import_keeps_trashed_copy")) AppendDetachEffect(directory, *effects);
  }
}

void Namespace::AdoptChildren(Partition& partition, DirectoryKey directory) {
  TransferUsage(tree(), {directory}, nullptr, &partition);
  if (partition.outgoing.transaction == 0) return;
  SubtreeReader(tree(), {directory}).Read([&](const EntryKey& key, const StoredEntry& entry) {
    if (std::string* effects = CountEffect(partition, /*may_start_chunk=*/true)) {
      AppendPutEffect(key, entry, *effects);
    }
    return true;
  });
}

void Namespace::AdvanceVersionClock(const Partition& changed_partition) {
  constexpr size_t kMaxChangeLogSize = 1024;
  change_log_.emplace_back(++version_clock_, GetPartitionKey(changed_partition));
  if (change_log_.size() <= kMaxChangeLogSize) return;
  change_log_base_version_ = change_log_.front().first;
  change_log_.pop_front();
}

std::optional<std::set<PartitionKey>> Namespace::ListPartitionChanges(uint64_t version) const {
  if (version < change_log_base_version_) return std::nullopt;
  std::set<PartitionKey> keys;
  for (auto change = change_log_.rbegin(); change != change_log_.rend() && change->first > version;
       ++change) {
    keys.insert(change->second);
  }
  return keys;
}

Partition& Namespace::InsertPartition(Partition partition, uint64_t agreed_version) {
  ObserveVersion(agreed_version);
  AdvanceVersionClock(partition);
  partition.version = agreed_version != 0 ? agreed_version : version_clock_;
  RecordTrashChange(partition.prefix);
  may_have_quota_states_ |= partition.quota.has_value();
  return partitions_.Insert(std::move(partition));
}

Partition Namespace::ExtractPartition(Partition& partition) {
  AdvanceVersionClock(partition);
  RecordTrashChange(partition.prefix);
  return partitions_.Extract(partition);
}

void Namespace::InsertTrashRoot() { partitions_.Insert(MakeTrashRoot(shard_)); }

bool Namespace::HasTrash() const {
  return partitions_.trash_size() > 1 || !store_.IsEmpty({GetTrashRootId(shard_)});
}

TrashId Namespace::AllocateTrashId(int64_t issue_time_us) {
  last_trash_number_ = std::max(static_cast<int64_t>(last_trash_number_) + 1, issue_time_us);
  return {last_trash_number_, shard_};
}

void Namespace::AddTrashTimestamp(uint64_t end_number, int64_t wall_time_us) {
  // Two timestamps in each interval cover more than the retention period.
  constexpr int64_t kIntervalUs = int64_t{3} * 60 * 1'000'000;
  constexpr int kMaxCount = 1024;
  const int count = trash_timestamps_.size();
  if (count >= 2 && wall_time_us < trash_timestamps_[count - 2].wall_time_us() + kIntervalUs) {
    trash_timestamps_.RemoveLast();
  }
  pb::GarbageTimestamp timestamp;
  timestamp.set_end_sequence(end_number);
  timestamp.set_wall_time_us(wall_time_us);
  AppendTimestamp(timestamp, kMaxCount, trash_timestamps_);
}

void Namespace::RecordTrashChange(std::string_view path) {
  if (const std::optional<TrashPath> trashed = ParseTrashPath(path)) {
    trash_changes_.insert(trashed->id);
  }
}

}  // namespace ridgeway
