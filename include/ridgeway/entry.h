#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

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

// The attributes of a file or directory. A directory's attributes never change; its size is 0 and
// it has no locations.
struct Entry {
  uint64_t id = 0;  // Never reused, and stable across rename.
  EntryType type = EntryType::kFile;
  uint64_t size = 0;
  int64_t mtime_ns = 0;
  // Starts at a value that is particular to the entry, and is raised by each update. Below 2^53.
  uint64_t version = 1;
  std::vector<Location> locations;

  bool is_directory() const { return type == EntryType::kDirectory; }
  bool operator==(const Entry&) const = default;
};

}  // namespace ridgeway
