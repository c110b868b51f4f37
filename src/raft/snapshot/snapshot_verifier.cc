#include "raft/snapshot/snapshot_verifier.h"

#include <fmt/core.h>

#include "base/check.h"
#include "base/errors.h"
#include "storage/file_check.h"

namespace ridgeway::raft {

Result<bool> SnapshotVerifier::VerifyNextBlocks() {
  RIDGEWAY_ASSIGN_OR_RETURN(
      file, file_system_.Open(GetSnapshotFileName(group_), FileSystem::OpenMode::kExisting));
  RIDGEWAY_ASSIGN_OR_RETURN(identity, file->GetIdentity());
  // A replaced file would keep its disk space while it is open. The next pass reads its successor.
  if (reader_ && identity != identity_) return false;
  identity_ = identity;
  if (!reader_) RIDGEWAY_RETURN_IF_ERROR(OpenReader());
  std::string_view block;
  for (size_t read_bytes = 0; read_bytes < kFileCheckStepBytes; read_bytes += block.size()) {
    RIDGEWAY_ASSIGN_OR_RETURN(has_block, reader_->ReadBlock(block));
    if (has_block) continue;
    if (has_expected_position_) return false;
    return Status(ErrorCode::kExists,
                  GetSnapshotFileName(group_) + ": another program has replaced the file");
  }
  return true;
}

Status SnapshotVerifier::OpenReader() {
  const std::string name = GetSnapshotFileName(group_);
  RIDGEWAY_ASSIGN_OR_RETURN(reader, SnapshotReader::Open(file_system_, name, kFileCheckStepBytes));
  const std::optional<SnapshotHeader> header = DecodeSnapshotHeader(reader->GetHeader(), group_);
  if (!header || header->position.index < min_index_) {
    return Status(ErrorCode::kCorruption,
                  fmt::format("{} is no snapshot of group {} at index {} or later", name, group_,
                              min_index_));
  }
  if (header->IsOfOtherCluster(cluster_id_))
    return Status(ErrorCode::kCorruption, name + " belongs to another cluster");
  has_expected_position_ = header->position == expected_position_;
  reader_ = std::move(reader);
  return {};
}

Result<bool> VerifyNoSnapshotExists(FileSystem& file_system, GroupId group) {
  const std::string name = GetSnapshotFileName(group);
  const Status status = file_system.Open(name, FileSystem::OpenMode::kExisting).status();
  if (status.code() == ErrorCode::kNotFound) return false;
  RIDGEWAY_RETURN_IF_ERROR(status);
  return Status(ErrorCode::kExists, name + ": the replica has not stored this file");
}

}  // namespace ridgeway::raft
