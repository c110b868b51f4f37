#pragma once

#include <cstdint>
#include <limits>
#include <string_view>

namespace ridgeway {

using NameHash = uint32_t;
inline constexpr NameHash kMaxNameHash = std::numeric_limits<NameHash>::max();

// Hashes `name` with the cluster's `seed`. One trailing ".tmp", ".temp", ".part", ".partial" or
// ".incomplete" is ignored, so that write-then-rename stays inside one directory fragment. The
// function is part of the storage format.
NameHash HashName(uint64_t seed, std::string_view name);

// The hashes from `first` to `last`, both included.
struct HashRange {
  NameHash first = 0;
  NameHash last = kMaxNameHash;

  bool Contains(NameHash hash) const { return first <= hash && hash <= last; }
  bool Overlaps(HashRange other) const { return first <= other.last && other.first <= last; }
  bool IsFull() const { return first == 0 && last == kMaxNameHash; }
  bool operator==(const HashRange&) const = default;
};

}  // namespace ridgeway
