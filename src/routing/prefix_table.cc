#include "routing/prefix_table.h"

namespace ridgeway {

PrefixTable::Directory& PrefixTable::FindOrAddDirectory(PrefixHash prefix_hash) {
  if (const size_t index = FindIndex(prefix_hash); index != kAbsent) {
    return directories_[index];
  }
  if (directories_.size() == GetCapacity()) Rehash();
  directories_.push_back({GetPrefixKey(prefix_hash)});
  AddSlot(directories_.size() - 1);
  if (std::optional<HintTable::Directory> hints = hints_.TakeDirectory(prefix_hash)) {
    directories_.back().generation = hints->generation;
    directories_.back().fragments = std::move(hints->fragments);
  }
  return directories_.back();
}

void PrefixTable::ExpandAllHints() {
  for (const PrefixKey key : hints_.ListKeys()) FindOrAddDirectory(key);
  hints_ = {};
}

void PrefixTable::RemoveGenerationsBefore(uint32_t generation) {
  std::erase_if(directories_,
                [&](const Directory& directory) { return directory.generation < generation; });
  Rehash();
}

void PrefixTable::Clear() {
  directories_.clear();
  hints_ = {};
  Rehash();
}

void PrefixTable::AddSlot(size_t index) {
  const PrefixHash prefix_hash = directories_[index].key;
  uint32_t position = prefix_hash;
  while (slots_[position & mask_] != 0) ++position;
  slots_[position & mask_] = GetTag(prefix_hash) | (index + 1);
}

void PrefixTable::Rehash() {
  constexpr uint32_t kMinSlotCount = 16;
  std::erase_if(directories_,
                [](const Directory& directory) { return directory.fragments.items().empty(); });
  mask_ = kMinSlotCount - 1;
  while (GetCapacity() <= directories_.size() * 3 / 2) mask_ = 2 * mask_ + 1;
  slots_.assign(size_t{mask_} + 1, 0);
  directories_.reserve(GetCapacity());
  for (size_t index = 0; index < directories_.size(); ++index) AddSlot(index);
}

}  // namespace ridgeway
