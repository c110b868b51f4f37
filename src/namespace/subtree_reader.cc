#include "namespace/subtree_reader.h"

namespace ridgeway {

SubtreeReader::SubtreeReader(const EntryTree& tree, const EntryRange& root)
    : tree_(tree), stack_{{root}} {}

void SubtreeReader::Read(EntryVisitor visitor, EntryFilter filter) {
  bool stopped = false;
  while (!stopped && !stack_.empty()) {
    const Position position = std::move(stack_.back());
    stack_.pop_back();
    const auto [directory, range] = position.remaining;
    const auto index = static_cast<ptrdiff_t>(stack_.size());
    tree_->Scan(
        {directory, range.first, position.last_name}, range.last,
        [&, last_hash = range.last](const EntryKey& key, const StoredEntry& entry) {
          if (entry.attributes.is_directory() && !entry.delegated) {
            stack_.push_back({{entry.children_key}});
          }
          if (visitor(key, entry)) return true;
          // Below the subdirectories, so that the stack stays bounded by slice and depth.
          stack_.insert(stack_.begin() + index,
                        {{key.directory, {key.hash, last_hash}}, std::string(key.name)});
          stopped = true;
          return false;
        },
        filter);
  }
  if (stack_.empty()) tree_.reset();  // While it is pinned, each write copies a page.
}

void SubtreeReader::ReadAll(absl::FunctionRef<void(const EntryKey&, const StoredEntry&)> visitor,
                            absl::FunctionRef<void()> between_slices) {
  constexpr size_t kSliceDirectoryCount = 256;
  while (!done()) {
    size_t directory_count = 0;
    Read([&](const EntryKey& key, const StoredEntry& entry) {
      visitor(key, entry);
      return !entry.attributes.is_directory() || ++directory_count < kSliceDirectoryCount;
    });
    between_slices();
  }
}

std::vector<DirectoryKey> SubtreeReader::ListPendingDirectories() const {
  std::vector<DirectoryKey> directories;
  directories.reserve(stack_.size());
  for (const Position& position : stack_) directories.push_back(position.remaining.directory);
  return directories;
}

}  // namespace ridgeway
