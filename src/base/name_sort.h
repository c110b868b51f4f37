#pragma once

#include <span>
#include <string_view>
#include <vector>

namespace ridgeway {

// Returns the indexes of `names` in their bytewise order. For millions of names it is several times
// faster than a sort that compares the names themselves, since each comparison misses the cache.
std::vector<size_t> SortNameIndexes(std::span<const std::string_view> names);

}  // namespace ridgeway
