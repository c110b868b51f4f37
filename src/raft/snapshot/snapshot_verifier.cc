#include "raft/snapshot/snapshot_verifier.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "storage/file_check.h"

namespace ridgeway::raft {

Result<bool> SnapshotVerifier::VerifyNextBlocks() {
  if (!reader_) {
    RIDGEWAY_ASSIGN_OR_RETURN(reader, OpenReader());
    reader_ = std::move(reader);
  }
  Result<bool> has_block = true;
  std::string_view block;
  for (size_t read_bytes = 0; read_bytes < kFileCheckStepBytes && has_block.ok() && *has_block;
       read_bytes += block.size()) {
    has_block = reader_->ReadBlock(block);
  }
  if (has_block.ok()) return has_block;
  // A file that is replaced loses its contents. The next pass reads its successor.
  const Result<std::unique_ptr<SnapshotReader>> successor = OpenReader();
  if (successor.ok() && (*successor)->GetHeader() != reader_->GetHeader()) return false;
  return has_block;
}

Result<std::unique_ptr<SnapshotReader>> SnapshotVerifier::OpenReader() const {
  const std::string name = GetSnapshotFileName(group_);
  auto reader = SnapshotReader::Open(file_system_, name, kFileCheckStepBytes);
  if (!reader.ok()) return reader;
  const std::optional<SnapshotHeader> header = DecodeSnapshotHeader((*reader)->GetHeader(), group_);
  if (header && header->position.index >= min_index_) return reader;
  return Status(
      ErrorCode::kCorruption,
      fmt::format("{} is no snapshot of group {} at index {} or later", name, group_, min_index_));
}

}  // namespace ridgeway::raft
