#pragma once

#include <string>
#include <vector>

#include "bench/model/random.h"
#include "bench/verify/model.h"

namespace ridgeway::verify {

// Draws operations of every kind on the names "a", "b" and "c", in a few levels below one root. It
// estimates the tree's state from the results, so that most operations find their operands.
class ContendedTree {
 public:
  // `roots` contains `root`, and must outlive the tree. A tree that `has_large_directory` gets
  // fewer remove_tree operations, so that the directory lasts.
  ContendedTree(const PathSet& roots, std::string root, bool has_large_directory)
      : root_(std::move(root)), has_large_directory_(has_large_directory), estimate_(roots) {}

  // The caller starts the operation, and passes its result to RecordResult.
  OperationRecord GenerateOperation(bench::Random& random);
  void RecordResult(const OperationRecord& operation);

  // Adds an entry that GenerateOperation did not create to the estimate.
  void AddEntry(const std::string& path, const Entry& entry);

  // The root, and the directories that probably exist below it.
  std::vector<std::string> GetDirectoryPaths() const;

 private:
  OperationKind GenerateKind(bench::Random& random) const;
  std::string GenerateAnyPath(bench::Random& random) const;
  std::string GenerateExistingPath(bench::Random& random, bool is_directory) const;
  std::string GenerateChildPath(bench::Random& random) const;
  void GenerateRenamePaths(bench::Random& random, OperationRecord& rename);
  void GenerateTrashPaths(bench::Random& random, OperationRecord& operation) const;
  std::vector<std::string> GetPaths(bool is_directory) const;

  std::string root_;
  bool has_large_directory_;
  Model estimate_;
  size_t undecided_write_count_ = 0;  // In flight, or with outcome_unknown.
  OperationRecord last_rename_;
};

}  // namespace ridgeway::verify
