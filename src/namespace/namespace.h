#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "base/trash_path.h"
#include "namespace/entry_store.h"
#include "namespace/entry_version.h"
#include "namespace/partition_table.h"
#include "namespace/timestamp_list.h"

namespace ridgeway {

// The result of walking a path to a directory.
struct Resolution {
  enum class Kind : uint8_t {
    kFound,     // `partition` holds the directory's children with the requested hash.
    kFailed,    // `partition` proves `error`: not_found or not_directory.
    kNotOwner,  // If `partition` is set, the walk left it at `boundary_path`.
  };

  Kind kind = Kind::kNotOwner;
  ErrorCode error = ErrorCode::kOk;
  Partition* partition = nullptr;
  EntryId directory_id = 0;
  DirectoryKey directory_key = 0;
  std::string_view boundary_path;  // A prefix of the walked path.

  bool found() const { return kind == Kind::kFound; }
  bool owned() const { return kind != Kind::kNotOwner; }
};

// The position of one path among its parent's children. Reuse it to avoid allocations.
struct EntrySlot : EntryLookup {
  std::string_view path;
  Resolution parent;

  bool is_directory() const { return exists && entry.attributes.is_directory(); }
  bool is_delegated() const { return exists && entry.delegated; }

  // Why there is no entry, if the path is owned: not_found or not_directory.
  ErrorCode GetMissingError() const { return parent.found() ? ErrorCode::kNotFound : parent.error; }
};

// The part of the namespace that one shard owns. Deterministic. Knows nothing of locks: the caller
// checks them before it resolves a path, since a locked partition's prefix may be out of date.
class Namespace {
 public:
  // Returns the buffer for the effects of an export's transaction, or null to drop them. If
  // `may_start_chunk`, the effects so far leave no entry unreachable.
  using EffectSink = std::function<std::string*(uint64_t transaction, bool may_start_chunk)>;

  // The initial state: shard kFirstShard owns the root, and any other shard owns nothing.
  Namespace(ShardId shard, uint64_t hash_seed);
  Namespace(ShardId shard, uint64_t hash_seed, const pb::NamespaceState& state,
            const EntryTree& tree);

  pb::NamespaceState SaveState() const;
  // The two parts of SaveState.
  std::vector<const Partition*> ListSavedPartitions() const;
  pb::NamespaceState SaveStateWithoutPartitions() const;

  ShardId shard() const { return shard_; }
  uint64_t hash_seed() const { return hash_seed_; }
  const EntryTree& tree() const { return store_.tree(); }
  EntryStore& store() { return store_; }
  const EntryStore& store() const { return store_; }
  const PartitionTable& partitions() const { return partitions_; }

  // By directory id: where the fragments that migrated away went.
  std::map<EntryId, FragmentMap>& forwardings() { return forwardings_; }
  const std::map<EntryId, FragmentMap>& forwardings() const { return forwardings_; }
  void RemoveForwarding(EntryId directory_id, HashRange range, uint64_t max_version);

  // The key is the cluster's random hash seed: equal on all shards, and new in a restored cluster.
  uint64_t GetVersionBase(EntryId id) const { return ComputeVersionBase(hash_seed_, id); }

  Resolution Resolve(const RouteKey& key) const;

  // Sets `slot.path`, `slot.parent` and `slot.key`. `path` is not the root.
  void ResolveParent(std::string_view path, EntrySlot& slot) const;

  // Does the same for up to EntryTree::kMaxBatchSize `slots`, one level at a time, so that their
  // cache misses overlap. Each has its `path`, and as `parent.partition` the result of FindByKey.
  void ResolveParents(std::span<EntrySlot* const> slots) const;

  // Sets `slot.exists` and `slot.entry`, after ResolveParent.
  void LoadEntry(EntrySlot& slot) const {
    slot.exists = slot.parent.found() && tree().Find(slot.key, slot.entry);
  }

  // Also sets `position`, for PutEntry or EraseEntry of `slot.key`.
  void LoadEntryForWrite(EntrySlot& slot, EntryPosition& position) const {
    slot.exists = false;
    if (slot.parent.found()) tree().FindForWrite(slot, position);
  }

  void FindEntry(std::string_view path, EntrySlot& slot) const {
    ResolveParent(path, slot);
    LoadEntry(slot);
  }

  // Mutations of a live partition. They record effects while it is exported. All but PutEntry,
  // which does not know the replaced entry, also update its usage.
  void PutEntry(Partition& partition, const EntryKey& key, const StoredEntry& entry,
                EntryPosition* position = nullptr);
  // Also removes the boundary of a delegated entry, and the chain above a tree in the trash. A
  // directory's children stay in the store, and a file's locations are not released.
  void EraseEntry(const EntrySlot& slot, EntryPosition* position = nullptr);
  void DiscardChildren(Partition& partition, DirectoryKey directory, GarbageKind kind);
  // The descendants of `directory` leave `partition` for another one of this shard.
  void DetachChildren(Partition& partition, DirectoryKey directory);
  // The same without a change of the usage.
  void DetachFromExport(Partition& partition, DirectoryKey directory);
  // Adds the staged descendants of `directory`, whose entry was just put, to `partition`.
  void AdoptChildren(Partition& partition, DirectoryKey directory);

  void SetEffectSink(EffectSink sink) { effect_sink_ = std::move(sink); }

  EntryId AllocateId() { return AllocateIds(1); }
  // Returns the first of `count` ids with consecutive counters.
  EntryId AllocateIds(uint32_t count) {
    return id_base_ + MakeEntryId(shard_, std::exchange(id_counter_, id_counter_ + count) + 1);
  }
  // No id that this shard has allocated exceeds it.
  EntryId GetMaxId() const { return id_base_ + MakeEntryId(shard_, id_counter_); }

  // The base is added to each new id. It is 0 until a restore moves the ids of all shards away from
  // those of the backup's cluster. A new base must exceed GetMaxId of every shard.
  EntryId id_base() const { return id_base_; }
  void RaiseIdBase(EntryId id_base) { id_base_ = std::max(id_base_, id_base); }

  // A Lamport clock over route versions. It advances with each change of the set of routes, and
  // follows directories between shards, so the versions of a directory never decrease.
  uint64_t version_clock() const { return version_clock_; }
  void ObserveVersion(uint64_t version) { version_clock_ = std::max(version_clock_, version); }

  // Returns the keys of the partitions that were inserted or extracted after version_clock() was
  // `version`. Returns nullopt if the log of these changes, which is bounded and not persistent,
  // starts later.
  std::optional<std::set<PartitionKey>> ListPartitionChanges(uint64_t version) const;

  // Makes ListPartitionChanges return nullopt for all versions so far. A change of a route without
  // InsertPartition or ExtractPartition requires this call.
  void ClearChangeLog() {
    change_log_.clear();
    change_log_base_version_ = version_clock_ + 1;
  }

  // Gives `partition` a new version, unless it has one that was agreed with another shard.
  Partition& InsertPartition(Partition partition, uint64_t agreed_version = 0);
  Partition ExtractPartition(Partition& partition);

  // Starts to track the usage of `partition`, with an estimate of 0.
  void AddQuotaState(Partition& partition) {
    partition.quota.emplace();
    may_have_quota_states_ = true;
  }
  // False if no partition has had a quota state. Not a part of the replicated state.
  bool may_have_quota_states() const { return may_have_quota_states_; }

  QuotaDirectories& quota_directories() { return quota_directories_; }
  const QuotaDirectories& quota_directories() const { return quota_directories_; }

  // The partition /../trash-SHARD. See namespace/trash.h.
  Partition& GetTrashRoot() const {
    return *partitions_.FindByDirectory(GetTrashRootId(shard_), 0);
  }
  // Returns true if this shard stores a part of any tree in the trash.
  bool HasTrash() const;
  TrashId AllocateTrashId(int64_t issue_time_us);
  uint64_t last_trash_number() const { return last_trash_number_; }

  // Records that the trees below `end_number` were removed before `wall_time_us`.
  void AddTrashTimestamp(uint64_t end_number, int64_t wall_time_us);
  void ClearTrashTimestamps() { trash_timestamps_.Clear(); }
  const TimestampList& trash_timestamps() const { return trash_timestamps_; }

  // The trees that have entered or left the trash on this shard. Not a part of the replicated
  // state.
  void AdvanceVersionClock(const Partition& changed_partition);
  void RecordTrashChange(std::string_view path);
  std::set<TrashId> TakeTrashChanges() { return std::exchange(trash_changes_, {}); }

 private:
  void InsertTrashRoot();
  std::string* CountEffect(Partition& partition, bool may_start_chunk = false);

  ShardId shard_;
  uint64_t hash_seed_;
  EntryStore store_;
  PartitionTable partitions_;
  std::map<EntryId, FragmentMap> forwardings_;
  EntryId id_base_ = 0;
  uint64_t id_counter_ = 0;
  uint64_t version_clock_ = 0;
  uint64_t change_log_base_version_ = version_clock_;
  std::deque<std::pair<uint64_t, PartitionKey>> change_log_;  // With the clock after each change.
  uint64_t last_trash_number_ = 0;
  TimestampList trash_timestamps_;
  std::set<TrashId> trash_changes_;
  bool may_have_quota_states_ = false;
  QuotaDirectories quota_directories_;
  EffectSink effect_sink_;
};

}  // namespace ridgeway
