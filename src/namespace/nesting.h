#pragma once

#include <string_view>

#include "namespace/namespace.h"

// Keeps every path within kMaxRenamedPathBytes, without a walk of a renamed directory.
//
// A request names at most kMaxPathBytes, so a path relative to a directory is longer only if
// another directory was renamed to a path below it. Each directory and each partition therefore has
// `nesting_bytes`: no path below it in the same partition, relative to it, exceeds kMaxPathBytes +
// nesting_bytes. The value is 0 until such a rename raises it. A removal does not lower it, so it
// is measured again before it causes a refusal.
namespace ridgeway {

// Before feature version 5, a rename passed its stored value on without measuring it, and a
// measurement charged for subdirectories before it had finished their parent.
enum class NestingRules : uint8_t { kBeforeVersion5, kCurrent };

// Accounts for a directory with `nesting_bytes` that moves to `path`, an entry of `partition`.
void RecordNesting(Namespace& name_space, Partition& partition, std::string_view path,
                   size_t nesting_bytes);

// Returns false if a rename of the directory in `slot` to `destination` could make a path of its
// partition too long. Otherwise it may lower the entry's nesting_bytes, in `slot` too.
bool AdmitDirectoryRename(Namespace& name_space, EntrySlot& slot, std::string_view destination,
                          NestingRules rules);

// Returns false if a rename of `source` to `destination` could make a path too long in one of the
// partitions at or below `source`.
bool CanRenamePartitions(const Namespace& name_space, std::string_view source,
                         std::string_view destination, NestingRules rules);

}  // namespace ridgeway
