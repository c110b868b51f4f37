#include "bench/verify/moving_directory.h"

#include <fmt/format.h>

#include <array>

#include "base/path.h"

namespace ridgeway::verify {
namespace {

using enum OperationKind;

// The search is exponential in this number, and each of its renames moves all files.
constexpr size_t kMaxUndecidedWriteCount = 4;

constexpr std::array kKinds = {kRename, kRename, kRename, kLookup,
                               kLookup, kCreate, kUpdate, kDelete};

// Half of the operations use the first files, so that reads follow writes of the same file.
constexpr size_t kHotFileCount = 2;

}  // namespace

std::string GetInitialFilePath(std::string_view directory, size_t file_index) {
  return JoinPath(directory, fmt::format("file-{}", file_index));
}

OperationRecord MovingDirectory::GenerateOperation(bench::Random& random) {
  const bool can_write = undecided_write_count_ < kMaxUndecidedWriteCount;
  OperationRecord operation{.kind =
                                can_write ? kKinds[random.GenerateBelow(kKinds.size())] : kLookup};
  const size_t path_index = random.GenerateBelow(paths_.size());
  if (operation.kind == kRename) {
    operation.path = paths_[path_index];
    operation.destination = paths_[(path_index + 1) % paths_.size()];
  } else {
    const size_t file_index =
        random.GenerateBelow(random.GenerateChance(0.5) ? kHotFileCount : file_count_);
    operation.path = GetInitialFilePath(paths_[path_index], file_index);
  }
  if (operation.is_write()) ++undecided_write_count_;
  return operation;
}

void MovingDirectory::RecordResult(const OperationRecord& operation) {
  if (operation.is_write() && operation.error != ErrorCode::kOutcomeUnknown) {
    --undecided_write_count_;
  }
}

}  // namespace ridgeway::verify
