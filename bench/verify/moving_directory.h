#pragma once

#include <string>
#include <vector>

#include "bench/model/random.h"
#include "bench/verify/history.h"

namespace ridgeway::verify {

// Returns the path of the file with `file_index` that a large `directory` starts with.
std::string GetInitialFilePath(std::string_view directory, size_t file_index);

// Draws renames of one large directory among a few paths, and reads and writes of its files under
// each of them. It has no subdirectory, so a rename to another partition usually streams it.
class MovingDirectory {
 public:
  // The caller creates the directory at the first of `paths`, with `file_count` files.
  MovingDirectory(std::vector<std::string> paths, size_t file_count)
      : paths_(std::move(paths)), file_count_(file_count) {}

  const std::string& GetInitialPath() const { return paths_.front(); }

  // The caller starts the operation, and passes its result to RecordResult.
  OperationRecord GenerateOperation(bench::Random& random);
  void RecordResult(const OperationRecord& operation);

 private:
  std::vector<std::string> paths_;
  size_t file_count_;
  size_t undecided_write_count_ = 0;  // In flight, or with outcome_unknown.
};

}  // namespace ridgeway::verify
