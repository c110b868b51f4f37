#pragma once

#include <array>
#include <span>
#include <string_view>

#include "protocol/frame.h"
#include "shard/state/log_entry.h"
#include "shard/state/prepared_destination.h"
#include "shard/state/shard_state.h"

namespace ridgeway {

// Decodes the writes of a log entry in groups. It resolves the parents of a group and prefetches
// their leaves together, so that their cache misses overlap.
class WriteBatchReader {
 public:
  struct Write {
    Request request;
    std::string_view encoded;
    // If `slot.parent` is found, it and `slot.key` are valid after the earlier writes are applied.
    EntrySlot slot;
    PreparedDestination destination;
    std::string_view credential;  // Empty while the change feed is off.
  };

  // Consumes the next writes of `reader`. The result is valid until the next call. It is empty if
  // this release cannot decode one of them.
  std::span<const Write> ReadGroup(ByteReader& reader, const WriteBatchHeader& header,
                                   const ShardState& state);

 private:
  // Of the paths of a group. A rename has two.
  static constexpr size_t kMaxPathCount = EntryTree::kMaxBatchSize;

  void PrepareWrites(std::span<Write> writes, const ShardState& state);

  std::array<Write, kMaxPathCount> writes_;
  std::array<EntrySlot, kMaxPathCount / 2> destination_slots_;  // Only for the prefetch.
};

}  // namespace ridgeway
