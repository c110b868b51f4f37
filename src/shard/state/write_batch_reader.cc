#include "shard/state/write_batch_reader.h"

#include "base/check.h"
#include "base/path.h"

namespace ridgeway {
namespace {

// Returns true if `operation` can change how a directory that exists is resolved.
bool MayChangeAncestors(Operation operation) {
  return operation == Operation::kRmdir || operation == Operation::kRename ||
         operation == Operation::kRemoveTree;
}

}  // namespace

std::span<const WriteBatchReader::Write> WriteBatchReader::ReadGroup(ByteReader& reader,
                                                                     const WriteBatchHeader& header,
                                                                     const ShardState& state) {
  size_t count = 0;
  while (count < kGroupSize && !reader.empty()) {
    Write& write = writes_[count++];
    write.encoded = reader.remaining();
    RIDGEWAY_CHECK(DecodeRequest(reader, write.request));
    write.encoded.remove_suffix(reader.remaining().size());
    write.slot.parent = {};
    write.destination =
        header.has_destinations ? PreparedDestination::Decode(reader) : PreparedDestination();
  }
  const std::span<Write> writes(writes_.data(), count);
  if (count == 1) return writes;
  // The writes of one client's batch have no cache misses to overlap.
  if (writes.front().request.write_id.client != writes.back().request.write_id.client) {
    for (const Write& write : writes) state.retries.Prefetch(write.request.write_id.client);
  }
  ResolveParents(writes, state.space);
  PrefetchLeaves(writes, state.space);
  bool may_be_stale = false;
  for (Write& write : writes) {
    if (may_be_stale) write.slot.parent = {};
    may_be_stale |= MayChangeAncestors(write.request.operation);
  }
  return writes;
}

void WriteBatchReader::ResolveParents(std::span<Write> writes, const Namespace& space) {
  std::array<EntrySlot*, kGroupSize> walks;
  size_t walk_count = 0;
  for (Write& write : writes) {
    EntrySlot& slot = write.slot;
    slot.path = write.request.path;
    if (IsRootPath(slot.path)) continue;
    slot.parent.partition =
        space.partitions().FindByKey(GetEntryRouteKey(space.hash_seed(), slot.path));
    if (slot.parent.partition != nullptr) walks[walk_count++] = &slot;
  }
  space.ResolveParents({walks.data(), walk_count});
}

void WriteBatchReader::PrefetchLeaves(std::span<Write> writes, const Namespace& space) {
  std::array<EntryLookup*, kGroupSize> lookups;
  size_t lookup_count = 0;
  for (Write& write : writes) {
    if (write.slot.parent.found()) lookups[lookup_count++] = &write.slot;
  }
  space.tree().PrefetchLeaves({lookups.data(), lookup_count});
}

}  // namespace ridgeway
