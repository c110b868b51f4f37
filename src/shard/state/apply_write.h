#pragma once

#include <memory>
#include <optional>

#include "shard/state/conflict.h"
#include "shard/state/log_entry.h"
#include "shard/state/prepared_destination.h"

namespace ridgeway {

// Not final: the log or the retry table has no space for the write at present.
inline constexpr WriteResult kWaitForSpaceResult{Disposition::kOverloaded, ErrorCode::kNoSpace};

// Exactly one of `result`, `transaction` and `conflict` is set. The entry and `partition` are valid
// until the state changes.
struct AppliedWrite {
  std::optional<WriteResult> result;
  const Partition* partition = nullptr;  // The serving partition, if `result` is new.
  uint64_t transaction = 0;
  bool began_transaction = false;
  bool committed_destination = false;
  std::unique_ptr<Conflict> conflict;  // Zeroing an inline one would take 2% of a create.
};

// Applies a client's write at most once. A retry gets the first attempt's result. See
// WriteExecutor::Execute for `resolved`.
AppliedWrite ApplyWrite(ShardState& state, const Request& request, const WriteBatchHeader& header,
                        const EntrySlot* resolved = nullptr,
                        const PreparedDestination& destination = {},
                        std::string_view credential = {});

}  // namespace ridgeway
