#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string_view>

#include "base/name_hash.h"
#include "ridgeway/entry.h"

namespace ridgeway {

// Identifies the children of one directory in the tree. It has the form of an EntryId, and equals
// the directory's id until a rename copies the directory to another partition.
using DirectoryKey = uint64_t;

// Ordered by (directory, hash, name). An empty name sorts before every entry with that hash.
struct EntryKey {
  DirectoryKey directory = 0;
  NameHash hash = 0;
  std::string_view name;

  // NOLINTNEXTLINE(modernize-use-nullptr): a false positive of clang-tidy 14.
  auto operator<=>(const EntryKey&) const = default;
};

struct StoredEntry {
  Entry attributes;  // Its `version` is the counter that namespace/entry_version.h describes.
  DirectoryKey children_key = 0;  // Directories only.
  bool delegated = false;         // Directories only: the children belong to other partitions.
  uint16_t nesting_bytes = 0;     // Directories only. See namespace/nesting.h.

  bool operator==(const StoredEntry&) const = default;
};

// The argument and the result of one search.
struct EntryLookup {
  EntryKey key;
  bool exists = false;
  StoredEntry entry;  // Valid if `exists`.
  // The slots of a recent descent to `key`, which shorten the next one. Any value is safe.
  uint64_t path_hint = 0;
};

// The arguments are valid during the call. Returning false ends the scan.
using EntryVisitor = absl::FunctionRef<bool(const EntryKey&, const StoredEntry&)>;

using DirectoryVisitor = absl::FunctionRef<void(const EntryKey&, const StoredEntry&)>;

// Sees each entry of a scan before its name is decoded. Returning false skips the visitor.
using EntryFilter = absl::FunctionRef<bool(const StoredEntry&)>;

inline bool AcceptAnyEntry(const StoredEntry& /*entry*/) { return true; }

}  // namespace ridgeway
