#include "shard/load/partition_walk.h"

#include <absl/container/flat_hash_map.h>

#include "base/path.h"
#include "namespace/subtree_reader.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxSampleCount = 1024;

struct DirectoryLink {
  DirectoryKey parent = 0;
  std::string name;
};
using DirectoryLinks = absl::flat_hash_map<DirectoryKey, DirectoryLink>;

std::string GetDirectoryPath(const DirectoryLinks& links, std::string_view prefix,
                             DirectoryKey directory) {
  std::vector<std::string_view> names;
  for (auto link = links.find(directory); link != links.end();
       link = links.find(link->second.parent)) {
    names.push_back(link->second.name);
  }
  std::string path(prefix);
  for (; !names.empty(); names.pop_back()) {
    if (!IsRootPath(path)) path += '/';
    path += names.back();
  }
  return path;
}

}  // namespace

PartitionWalk WalkPartition(const EntryTree& tree, const EntryRange& root,
                            std::string_view prefix) {
  PartitionWalk walk;
  DirectoryLinks links;
  std::vector<std::pair<DirectoryKey, NameHash>> keys;
  uint64_t stride = 1;  // A power of two.
  SubtreeReader(tree, root).Read([&](const EntryKey& key, const StoredEntry& entry) {
    if (entry.attributes.is_directory() && !entry.delegated) {
      links[entry.children_key] = {key.directory, std::string(key.name)};
    }
    if ((walk.entry_count++ & (stride - 1)) != 0) return true;
    keys.emplace_back(key.directory, key.hash);
    if (keys.size() == kMaxSampleCount) {
      for (size_t index = 0; index < kMaxSampleCount / 2; ++index) keys[index] = keys[2 * index];
      keys.resize(kMaxSampleCount / 2);
      stride *= 2;
    }
    return true;
  });
  for (const auto& [directory, hash] : keys) {
    walk.samples.push_back({GetDirectoryPath(links, prefix, directory), hash});
  }
  return walk;
}

}  // namespace ridgeway
