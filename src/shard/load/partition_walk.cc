#include "shard/load/partition_walk.h"

#include <absl/container/flat_hash_map.h>

#include "base/path.h"
#include "namespace/subtree_reader.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxSampleCount = 1024;
constexpr size_t kMinPrunedLinkCount = 4096;

struct DirectoryLink {
  DirectoryKey parent = 0;
  NameHash hash = 0;
  std::string name;
};
using DirectoryLinks = absl::flat_hash_map<DirectoryKey, DirectoryLink>;

// A split can only name a path of up to kMaxPathBytes, so a deeper entry counts for its ancestor.
WeightedKey MakeSample(const DirectoryLinks& links, std::string_view prefix, DirectoryKey directory,
                       NameHash hash) {
  std::vector<const DirectoryLink*> components;
  for (auto link = links.find(directory); link != links.end();
       link = links.find(link->second.parent)) {
    components.push_back(&link->second);
  }
  std::string path(prefix);
  for (; !components.empty(); components.pop_back()) {
    const DirectoryLink& component = *components.back();
    if (path.size() + 1 + component.name.size() > kMaxPathBytes) return {path, component.hash};
    if (!IsRootPath(path)) path += '/';
    path += component.name;
  }
  return {std::move(path), hash};
}

// Returns the links of `directories` and of their ancestors.
DirectoryLinks SelectLinks(DirectoryLinks links, const std::vector<DirectoryKey>& directories) {
  DirectoryLinks selected;
  for (DirectoryKey directory : directories) {
    while (auto link = links.extract(directory)) {
      directory = link.mapped().parent;
      selected.insert(std::move(link));
    }
  }
  return selected;
}

}  // namespace

PartitionWalk WalkPartition(const EntryTree& tree, const EntryRange& root,
                            std::string_view prefix) {
  PartitionWalk walk;
  DirectoryLinks links;
  std::vector<std::pair<DirectoryKey, NameHash>> keys;
  uint64_t stride = 1;  // A power of two.
  const auto visit_entry = [&](const EntryKey& key, const StoredEntry& entry) {
    if (entry.attributes.is_directory() && !entry.delegated) {
      links[entry.children_key] = {key.directory, key.hash, std::string(key.name)};
    }
    if ((walk.entry_count++ & (stride - 1)) != 0) return;
    keys.emplace_back(key.directory, key.hash);
    if (keys.size() == kMaxSampleCount) {
      for (size_t index = 0; index < kMaxSampleCount / 2; ++index) keys[index] = keys[2 * index];
      keys.resize(kMaxSampleCount / 2);
      stride *= 2;
    }
  };
  SubtreeReader reader(tree, root);
  size_t max_link_count = kMinPrunedLinkCount;
  reader.ReadAll(visit_entry, [&] {
    if (links.size() < max_link_count) return;
    std::vector<DirectoryKey> directories = reader.ListPendingDirectories();
    for (const auto& [directory, hash] : keys) directories.push_back(directory);
    links = SelectLinks(std::move(links), directories);
    max_link_count = 2 * links.size() + kMinPrunedLinkCount;
  });
  if (prefix.size() > kMaxPathBytes) return walk;
  for (const auto& [directory, hash] : keys) {
    walk.samples.push_back(MakeSample(links, prefix, directory, hash));
  }
  return walk;
}

}  // namespace ridgeway
