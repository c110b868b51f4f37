#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/file_system.h"
#include "storage/file_check.h"

namespace ridgeway {

// Verifies that both copies of an atomic file are those that this process has started with or
// written. A valid checksum alone would also pass the file of another node.
class AtomicFileChecker : public std::enable_shared_from_this<AtomicFileChecker> {
 public:
  // Blocks. Expects the present contents of the file `name`.
  AtomicFileChecker(FileSystem& file_system, const std::string& name);

  // Runs `write`, which may replace either copy, and expects what it has written. Blocks, and must
  // run in the order of BackgroundExecutor::kBulk, as the checks do.
  Status TrackWrite(absl::FunctionRef<Status()> write);

  // Appends a check of each copy. `report_failure` gets the name of the copy.
  void AddChecks(const std::function<void(const std::string&, const Status&)>& report_failure,
                 std::vector<FileCheck>& checks);

 private:
  using Checksums = std::array<std::optional<uint64_t>, 2>;  // Nothing for an unreadable copy.

  Checksums ReadChecksums() const;
  Status VerifyCopy(size_t copy_index) const;

  FileSystem& file_system_;
  const std::array<std::string, 2> copy_names_;
  Checksums expected_checksums_;
};

}  // namespace ridgeway
