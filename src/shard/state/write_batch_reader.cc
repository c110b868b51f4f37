#include "shard/state/write_batch_reader.h"

#include <boost/container/static_vector.hpp>

#include "base/path.h"
#include "base/prefetch.h"

namespace ridgeway {
namespace {

// Returns true if `operation` can change how a directory that exists is resolved.
bool MayChangeAncestors(Operation operation) {
  return operation == Operation::kRmdir || operation == Operation::kRename ||
         operation == Operation::kRemoveTree;
}

size_t CountPaths(const Request& request) {
  return request.operation == Operation::kRename ? 2 : 1;
}

template <typename Element>
using Batch = boost::container::static_vector<Element, EntryTree::kMaxBatchSize>;

// Prepares `slot` for ResolveParents, and adds it to `slots` if a partition may own `path`.
void AddSlot(const Namespace& name_space, std::string_view path, EntrySlot& slot,
             Batch<EntrySlot*>& slots) {
  slot.path = path;
  slot.parent = {};
  if (IsRootPath(path)) return;
  const RouteKey key = GetEntryRouteKey(name_space.hash_seed(), path);
  const PartitionTable& partitions = name_space.partitions();
  slot.parent.partition = !slots.empty() && GetParentPath(slots.back()->path) == key.directory
                              ? partitions.FindBySibling(key, *slots.back()->parent.partition)
                              : partitions.FindByKey(key);
  if (slot.parent.partition != nullptr) slots.push_back(&slot);
}

}  // namespace

// The CPU drops most prefetches if those of a whole group's leaves are issued at once.
bool WriteBatchReader::VisitWrites(ByteReader& reader, const WriteBatchHeader& header,
                                   const ShardState& state,
                                   absl::FunctionRef<void(const Write&)> apply_write) {
  while (!reader.empty()) {
    const std::span<Write> writes = DecodeGroup(reader, header, state);
    if (writes.empty()) return false;
    PrepareWrites(writes, state);
    bool may_be_stale = false;
    size_t leaf_index = 0;
    size_t path_count = 0;
    for (Write& write : writes) {
      path_count += CountPaths(write.request);
      for (; leaf_index < std::min(path_count + 1, leaf_count_); ++leaf_index) {
        PrefetchBytes(leaves_[leaf_index].data(), leaves_[leaf_index].size());
      }
      if (may_be_stale) write.slot.parent = {};
      may_be_stale |= MayChangeAncestors(write.request.operation);
      apply_write(write);
    }
  }
  return true;
}

std::span<WriteBatchReader::Write> WriteBatchReader::DecodeGroup(ByteReader& reader,
                                                                 const WriteBatchHeader& header,
                                                                 const ShardState& state) {
  size_t count = 0;
  for (size_t path_count = 0; path_count < kMaxPathCount && !reader.empty();) {
    Write& write = writes_[count++];
    write.encoded = reader.remaining();
    if (!DecodeRequest(reader, write.request) ||
        (write.request.extensions.flags & ~kKnownExtensionFlags) != 0) {
      return {};
    }
    write.encoded.remove_suffix(reader.remaining().size());
    path_count += CountPaths(write.request);
    state.retries.PrefetchBucket(write.request.write_id.client);
    write.destination =
        header.has_destinations ? PreparedDestination::Decode(reader) : PreparedDestination();
    write.credential = header.has_credentials ? reader.ReadBytes() : std::string_view();
  }
  return {writes_.data(), count};
}

// The steps in the retry table alternate with those in the namespace, which hide their misses.
void WriteBatchReader::PrepareWrites(std::span<Write> writes, const ShardState& state) {
  const Namespace& name_space = state.name_space;
  Batch<EntrySlot*> slots;
  size_t rename_count = 0;
  for (Write& write : writes) {
    AddSlot(name_space, write.request.path, write.slot, slots);
    // The destination of the last write may exceed kMaxPathCount, and is then not prefetched.
    if (write.request.operation == Operation::kRename && slots.size() < kMaxPathCount) {
      AddSlot(name_space, write.request.destination, destination_slots_[rename_count++], slots);
    }
  }
  // The writes of one client's batch have no cache misses to overlap.
  if (writes.front().request.write_id.client == writes.back().request.write_id.client) {
    writes = writes.first(1);
  }
  for (const Write& write : writes) state.retries.PrefetchSlot(write.request.write_id.client);
  name_space.ResolveParents({slots.data(), slots.size()});

  Batch<const RetryTable::Client*> clients;
  for (const Write& write : writes) {
    if (const auto* client = state.retries.PrefetchClient(write.request.write_id.client)) {
      clients.push_back(client);
    }
  }

  Batch<EntryLookup*> lookups;
  for (EntrySlot* slot : slots) {
    if (slot->parent.found()) lookups.push_back(slot);
  }
  leaves_ = name_space.tree().PrefetchLeaves({lookups.data(), lookups.size()});
  leaf_count_ = lookups.size();
  for (const RetryTable::Client* client : clients) client->records.PrefetchNewestRecords();
}

}  // namespace ridgeway
