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
  };

  // Consumes the next writes of `reader`. The result is valid until the next call.
  std::span<const Write> ReadGroup(ByteReader& reader, const WriteBatchHeader& header,
                                   const ShardState& state);

 private:
  static constexpr size_t kGroupSize = 16;

  static void ResolveParents(std::span<Write> writes, const Namespace& space);
  static void PrefetchLeaves(std::span<Write> writes, const Namespace& space);

  std::array<Write, kGroupSize> writes_;
};

}  // namespace ridgeway
