#pragma once

#include <optional>
#include <string>

#include "namespace/entry_store.h"

namespace ridgeway {

// The most that one inline import carries, and that one split encodes for all of its fragments.
inline constexpr size_t kMaxInlineBytes = 512 << 10;

// Returns `entries` and their descendants as one entry batch, or nothing if the batch and their
// boundaries could exceed `max_bytes`. The time is proportional to `max_bytes` at most.
std::optional<std::string> EncodeInlineEntries(const EntryTree& tree, const EntryRange& entries,
                                               size_t max_bytes);

}  // namespace ridgeway
