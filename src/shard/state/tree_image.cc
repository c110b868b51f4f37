#include "shard/state/tree_image.h"

#include <algorithm>
#include <numeric>

#include "base/path.h"
#include "namespace/relative_paths.h"

namespace ridgeway {

TreeImage::TreeImage(const Namespace& name_space, std::span<const Partition* const> partitions)
    : shard(name_space.shard()),
      hash_seed(name_space.hash_seed()),
      tree(name_space.tree()),
      roots_(partitions.size()),
      sorted_indexes_(partitions.size()) {
  std::iota(sorted_indexes_.begin(), sorted_indexes_.end(), 0);
  std::ranges::stable_sort(sorted_indexes_, {}, [&](uint32_t index) {
    return std::string_view(partitions[index]->prefix);
  });
  std::string_view previous_prefix;
  for (const uint32_t index : sorted_indexes_) {
    const Partition& partition = *partitions[index];
    roots_[index] = {partition.directory_id,
                     {partition.directory_key, partition.range},
                     partition.version,
                     prefixes_.AddPath(partition.prefix, previous_prefix)};
    previous_prefix = partition.prefix;
  }
}

const TreeImage::PartitionRoot* TreeImage::FindRoot(std::string_view prefix,
                                                    const RouteKey& key) const {
  const auto get_prefix = [this](uint32_t index) { return GetPrefix(roots_[index]); };
  for (const uint32_t index :
       std::ranges::equal_range(sorted_indexes_, prefix, std::less<>(), get_prefix)) {
    if (roots_[index].children.range.Contains(GetFragmentHash(hash_seed, key, prefix)))
      return &roots_[index];
  }
  return nullptr;
}

std::optional<TreeImage::Directory> TreeImage::FindDirectory(const RouteKey& key) const {
  std::string_view prefix = key.directory;
  const PartitionRoot* root = nullptr;
  for (; prefix != kTrashPath; prefix = GetParentPath(prefix)) {
    root = FindRoot(prefix, key);
    if (root != nullptr || IsRootPath(prefix)) break;
  }
  if (root == nullptr) return std::nullopt;
  if (prefix.size() == key.directory.size()) return Directory{root->directory_id, root->children};
  EntryLookup lookup;
  if (!FindRelativePath(tree, hash_seed, root->children.directory,
                        GetRelativePath(key.directory, prefix), lookup) ||
      !lookup.exists || !lookup.entry.attributes.is_directory() || lookup.entry.delegated) {
    return std::nullopt;
  }
  return Directory{lookup.entry.attributes.id, {lookup.entry.children_key}};
}

uint64_t TreeImage::GetRootBytes() const {
  return sizeof(*this) + roots_.size() * (sizeof(PartitionRoot) + sizeof(uint32_t)) +
         prefixes_.GetMemoryBytes();
}

std::vector<const Partition*> ListSubtreePartitions(const Namespace& name_space,
                                                    std::string_view path) {
  std::vector<const Partition*> partitions;
  if (IsRootPath(path)) return name_space.ListSavedPartitions();
  const Partition* container = name_space.partitions().FindByKey({path, 0});
  if (container != nullptr && container->prefix != path) partitions.push_back(container);
  name_space.partitions().VisitBelow(
      path, [&](const Partition& partition) { partitions.push_back(&partition); });
  return partitions;
}

}  // namespace ridgeway
