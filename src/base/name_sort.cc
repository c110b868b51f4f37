#include "base/name_sort.h"

#include <endian.h>

#include <algorithm>
#include <cstdint>

namespace ridgeway {
namespace {

struct SortKey {
  uint64_t word = 0;  // Eight bytes of the name, big-endian and padded with zeros.
  size_t index = 0;
};

// Sorts by the 8 bytes at `offset`, and then each run of equal words by the next 8. A deep run
// sorts by comparison instead, which bounds the recursion.
void SortKeys(std::span<const std::string_view> names, std::span<SortKey> keys, size_t offset) {
  constexpr size_t kMinKeyCount = 16;
  constexpr size_t kMaxOffset = 256;
  if (keys.size() < kMinKeyCount || offset >= kMaxOffset) {
    std::ranges::sort(keys, {}, [&](const SortKey& key) { return names[key.index]; });
    return;
  }
  for (SortKey& key : keys) {
    const std::string_view name = names[key.index];
    uint64_t word = 0;
    name.copy(reinterpret_cast<char*>(&word), sizeof(word), std::min(offset, name.size()));
    key.word = be64toh(word);
  }
  // Names with a common prefix keep their order, in which they lie in memory.
  if (!std::ranges::is_sorted(keys, {}, &SortKey::word))
    std::ranges::sort(keys, {}, &SortKey::word);
  for (auto begin = keys.begin(); begin != keys.end();) {
    const auto end = std::find_if(
        begin, keys.end(), [word = begin->word](const SortKey& key) { return key.word != word; });
    SortKeys(names, {begin, end}, offset + sizeof(uint64_t));
    begin = end;
  }
}

}  // namespace

std::vector<size_t> SortNameIndexes(std::span<const std::string_view> names) {
  std::vector<SortKey> keys(names.size());
  for (size_t index = 0; index < keys.size(); ++index) keys[index].index = index;
  SortKeys(names, keys, 0);
  std::vector<size_t> indexes(keys.size());
  std::ranges::transform(keys, indexes.begin(), &SortKey::index);
  return indexes;
}

}  // namespace ridgeway
