#include "raft/snapshot/snapshot_image.h"

#include <spdlog/spdlog.h>

#include "base/check.h"

namespace ridgeway::raft {

Result<bool> SnapshotImage::LoadNextBlock() {
  if (!reader_) RIDGEWAY_RETURN_IF_ERROR(OpenReader());
  std::string_view block;
  Result<bool> has_block = reader_->ReadBlock(block);
  if (has_block.ok() && *has_block) RIDGEWAY_RETURN_IF_ERROR(loader_->AddBlock(block));
  return has_block;
}

Status SnapshotImage::AppendBlock(std::string_view block) {
  if (append_status_.ok()) append_status_ = StoreBlock(block);
  return append_status_;
}

Status SnapshotImage::StoreBlock(std::string_view block) {
  if (!writer_) RIDGEWAY_RETURN_IF_ERROR(OpenWriter());
  if (loader_) RIDGEWAY_RETURN_IF_ERROR(loader_->AddBlock(block));
  RIDGEWAY_RETURN_IF_ERROR(writer_->AppendBlock(block, write_bytes_));
  size_bytes_ = writer_->GetSizeBytes();
  return Status();
}

Status SnapshotImage::Publish() {
  RIDGEWAY_RETURN_IF_ERROR(append_status_);
  if (!writer_) RIDGEWAY_RETURN_IF_ERROR(OpenWriter());
  RIDGEWAY_RETURN_IF_ERROR(writer_->Publish());
  size_bytes_ = writer_->GetSizeBytes();
  writer_.reset();
  return Status();
}

void SnapshotImage::Abandon() {
  if (!writer_) return;
  if (const Status status = writer_->Abandon(); !status.ok()) {
    spdlog::warn("event=partial_snapshot_removal_failed group={} error=[{}]", header_.group,
                 status.ToString());
  }
  writer_.reset();
}

Status SnapshotImage::OpenReader() {
  const std::string name = GetSnapshotFileName(header_.group);
  auto reader = SnapshotReader::Open(file_system_, name);
  if (!reader.ok()) return reader.status();
  reader_ = *std::move(reader);
  size_bytes_ = reader_->GetSizeBytes();
  std::optional<SnapshotHeader> header = DecodeSnapshotHeader(reader_->GetHeader(), header_.group);
  if (!header) return Status(ErrorCode::kCorruption, name + " has an invalid header");
  header_ = *std::move(header);
  return Status();
}

Status SnapshotImage::OpenWriter() {
  auto writer = SnapshotWriter::Create(file_system_, GetSnapshotFileName(header_.group),
                                       EncodeSnapshotHeader(header_));
  if (!writer.ok()) return writer.status();
  writer_ = *std::move(writer);
  return Status();
}

}  // namespace ridgeway::raft
