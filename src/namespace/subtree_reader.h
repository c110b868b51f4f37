#pragma once

#include <optional>
#include <string>
#include <vector>

#include "namespace/entry_store.h"

namespace ridgeway {

// Visits the entries of an EntryRange in slices, from a pinned copy of the tree. A directory's
// entry comes before its children. Delegated directories are visited but not entered.
class SubtreeReader {
 public:
  SubtreeReader(const EntryTree& tree, const EntryRange& root);

  bool done() const { return stack_.empty(); }

  // Visits entries until the end, or until `visitor` returns false. The next call continues after
  // that entry. `filter` must accept every directory.
  void Read(EntryVisitor visitor, EntryFilter filter = AcceptAnyEntry);

  // Reads to the end in slices, so that the memory does not grow with the width of a directory.
  void ReadAll(
      absl::FunctionRef<void(const EntryKey&, const StoredEntry&)> visitor,
      absl::FunctionRef<void()> between_slices = [] {});

  // Releases the pinned copy. The reader is then done.
  void Cancel() {
    stack_.clear();
    tree_.reset();
  }

  // The directories that have entries left to visit.
  std::vector<DirectoryKey> ListPendingDirectories() const;

 private:
  struct Position {
    EntryRange remaining;
    std::string last_name;  // The last visited name with hash `remaining.range.first`.
  };

  std::optional<EntryTree> tree_;
  std::vector<Position> stack_;
};

}  // namespace ridgeway
