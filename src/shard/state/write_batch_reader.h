#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <span>
#include <string_view>

#include "protocol/frame.h"
#include "shard/state/log_entry.h"
#include "shard/state/prepared_destination.h"
#include "shard/state/shard_state.h"

namespace ridgeway {

// Decodes the writes of a log entry in groups. It resolves the parents of a group and finds their
// leaves together, so that their cache misses overlap. A leaf is loaded during the previous write.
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

  // Consumes the writes of `reader`, and passes each to `apply_write`, which may change `state`.
  // Returns false if this release cannot decode one of them.
  bool VisitWrites(ByteReader& reader, const WriteBatchHeader& header, const ShardState& state,
                   absl::FunctionRef<void(const Write&)> apply_write);

 private:
  // Of the paths of a group. A rename has two.
  static constexpr size_t kMaxPathCount = EntryTree::kMaxBatchSize;

  // The result is empty after a failure.
  std::span<Write> DecodeGroup(ByteReader& reader, const WriteBatchHeader& header,
                               const ShardState& state);
  void PrepareWrites(std::span<Write> writes, const ShardState& state);

  std::array<Write, kMaxPathCount> writes_;
  std::array<EntrySlot, kMaxPathCount / 2> destination_slots_;  // Only for the prefetch.
  EntryTree::LeafExtents leaves_;  // Those of the paths whose parents were found, in order.
  size_t leaf_count_ = 0;
};

}  // namespace ridgeway
