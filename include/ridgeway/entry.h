#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "ridgeway/attributes.h"

namespace ridgeway {

inline constexpr size_t kMaxNameBytes = 255;
inline constexpr size_t kMaxPathBytes = 4096;
inline constexpr size_t kMaxLocationCount = 1024;

enum class EntryType : uint8_t { kFile = 0, kDirectory = 1 };

// One object on one storage server.
struct Location {
  uint32_t server = 0;
  uint64_t object = 0;

  bool operator==(const Location&) const = default;
};

// A file or a directory. A symbolic link is a file. A directory's size is 0, it has no locations,
// and only an update of the directory itself changes it.
struct Entry {
  uint64_t id = 0;  // Never reused, and stable across rename.
  EntryType type = EntryType::kFile;
  uint64_t size = 0;
  int64_t mtime_ns = 0;
  // Starts at a value that is particular to the entry, and is raised by each update. Below 2^53.
  uint64_t version = 1;
  std::vector<Location> locations;
  std::string attribute_block;  // Opaque. Empty if the entry has no optional attribute.

  Attributes GetAttributes() const;
  std::optional<uint64_t> GetSealId() const;  // Of the root of a sealed tree only.

  bool is_symlink() const;
  bool is_shared() const;  // Another file may have the same locations, so do not free them.
  bool is_directory() const { return type == EntryType::kDirectory; }
  bool operator==(const Entry&) const = default;
};

}  // namespace ridgeway
