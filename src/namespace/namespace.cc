#include "namespace/namespace.h"

#include "namespace/effects.h"
#include "namespace/subtree_reader.h"

namespace ridgeway {

Namespace::Namespace(ShardId shard, uint64_t hash_seed)
    : shard_(shard), hash_seed_(hash_seed), partitions_(hash_seed) {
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
      version_clock_(state.version_clock()) {
  for (const pb::Partition& partition : state.partitions()) {
    partitions_.Insert(Partition::FromProto(partition));
  }
  for (const pb::Route& route : state.forwardings()) {
    forwardings_[route.directory_id()].Assign(ToFragment(route));
  }
}

pb::NamespaceState Namespace::SaveState() const {
  pb::NamespaceState state;
  for (const Partition* partition : partitions_.FindBelow("/")) {
    *state.add_partitions() = partition->ToProto(shard_);
  }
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

void Namespace::PutEntry(Partition& partition, const EntryKey& key, const StoredEntry& entry) {
  store_.Put(key, entry);
  if (std::string* effects = CountEffect(partition)) AppendPutEffect(key, entry, *effects);
}

void Namespace::EraseEntry(const EntrySlot& slot) {
  Partition& partition = *slot.parent.partition;
  store_.Erase(slot.key);
  if (slot.entry.delegated) partition.RemoveBoundary(slot.path);
  if (std::string* effects = CountEffect(partition)) AppendEraseEffect(slot.key, *effects);
}

void Namespace::DiscardChildren(Partition& partition, DirectoryKey directory, GarbageKind kind) {
  store_.AddGarbage(kind, {directory});
  if (std::string* effects = CountEffect(partition)) AppendDiscardEffect(directory, *effects);
}

void Namespace::AdoptChildren(Partition& partition, DirectoryKey directory) {
  if (partition.outgoing.transaction == 0) return;
  SubtreeReader(tree(), {directory}).Read([&](const EntryKey& key, const StoredEntry& entry) {
    if (std::string* effects = CountEffect(partition, /*may_start_chunk=*/true)) {
      AppendPutEffect(key, entry, *effects);
    }
    return true;
  });
}

Partition& Namespace::InsertPartition(Partition partition, uint64_t agreed_version) {
  ObserveVersion(agreed_version);
  ++version_clock_;
  partition.version = agreed_version != 0 ? agreed_version : version_clock_;
  return partitions_.Insert(std::move(partition));
}

Partition Namespace::ExtractPartition(Partition& partition) {
  ++version_clock_;
  return partitions_.Extract(partition);
}

}  // namespace ridgeway
