#include "shard/state/path_list.h"

#include <algorithm>

namespace ridgeway {
namespace {

size_t CountCommonBytes(std::string_view left, std::string_view right) {
  constexpr size_t kStepBytes = 64;
  const size_t max_count = std::min(left.size(), right.size());
  size_t count = 0;
  while (count + kStepBytes <= max_count &&
         left.substr(count, kStepBytes) == right.substr(count, kStepBytes)) {
    count += kStepBytes;
  }
  while (count < max_count && left[count] == right[count]) ++count;
  return count;
}

}  // namespace

uint32_t PathList::AddPath(std::string_view path, std::string_view previous_path) {
  Item item{.suffix_offset = suffixes_.size(),
            .size_bytes = static_cast<uint32_t>(path.size()),
            .shared_bytes = static_cast<uint32_t>(CountCommonBytes(path, previous_path))};
  if (item.shared_bytes > 0) {
    item.base_index = items_.size() - 1;
    while (items_[item.base_index].shared_bytes >= item.shared_bytes) {
      item.base_index = items_[item.base_index].base_index;
    }
  }
  suffixes_.append(path.substr(item.shared_bytes));
  items_.push_back(item);
  return items_.size() - 1;
}

std::string PathList::GetPath(uint32_t index) const {
  std::string path(items_[index].size_bytes, '\0');
  for (size_t end = path.size(); end > 0; index = items_[index].base_index) {
    const Item& item = items_[index];
    suffixes_.copy(&path[item.shared_bytes], end - item.shared_bytes, item.suffix_offset);
    end = item.shared_bytes;
  }
  return path;
}

uint64_t PathList::GetMemoryBytes() const {
  return items_.capacity() * sizeof(Item) + suffixes_.capacity();
}

}  // namespace ridgeway
