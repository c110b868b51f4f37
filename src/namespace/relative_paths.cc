#include "namespace/relative_paths.h"

#include <string>
#include <vector>

#include "base/path.h"

namespace ridgeway {

bool FindRelativePath(const EntryTree& tree, uint64_t hash_seed, DirectoryKey root,
                      std::string_view relative_path, EntryLookup& lookup) {
  for (DirectoryKey directory = root;; directory = lookup.entry.children_key) {
    const std::string_view name = GetFirstComponent(relative_path);
    lookup.key = {directory, HashName(hash_seed, name), name};
    lookup.exists = tree.Find(lookup.key, lookup.entry);
    if (name.size() == relative_path.size()) return true;
    if (!lookup.exists || !lookup.entry.attributes.is_directory() || lookup.entry.delegated) {
      return false;
    }
    relative_path.remove_prefix(name.size() + 1);
  }
}

void VisitRelativePaths(
    const EntryTree& tree, const EntryRange& root,
    absl::FunctionRef<void(std::string_view relative_path, const StoredEntry&)> visitor) {
  // Holds no path, so that the stack does not grow with the paths' length.
  struct Directory {
    EntryRange children;
    size_t parent_path_bytes = 0;
    std::string name_and_slash;
  };
  std::string path;
  for (std::vector<Directory> stack = {{root}}; !stack.empty();) {
    const Directory directory = std::move(stack.back());
    stack.pop_back();
    path.erase(directory.parent_path_bytes).append(directory.name_and_slash);
    const auto& [children_key, range] = directory.children;
    tree.Scan({children_key, range.first}, range.last,
              [&, path_bytes = path.size()](const EntryKey& key, const StoredEntry& entry) {
                visitor(path.erase(path_bytes).append(key.name), entry);
                if (entry.attributes.is_directory() && !entry.delegated) {
                  stack.push_back({{entry.children_key}, path_bytes, std::string(key.name) + '/'});
                }
                return true;
              });
  }
}

}  // namespace ridgeway
