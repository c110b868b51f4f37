#include "raft/snapshot/file_snapshot_source.h"

#include "base/check.h"
#include "base/errors.h"
#include "storage/snapshot_file.h"

namespace ridgeway::raft {
namespace {

class FileSnapshotSource final : public SnapshotSource {
 public:
  FileSnapshotSource(FileSystem& file_system, const SnapshotHeader& header)
      : file_system_(file_system), group_(header.group), position_(header.position) {}

  Result<bool> ReadBlock(std::string& block) override {
    if (!reader_) RIDGEWAY_RETURN_IF_ERROR(OpenReader());
    std::string_view stored_block;
    Result<bool> has_block = reader_->ReadBlock(stored_block);
    block.assign(stored_block);
    return has_block;
  }

 private:
  Status OpenReader() {
    const std::string name = GetSnapshotFileName(group_);
    auto reader = SnapshotReader::Open(file_system_, name);
    if (!reader.ok()) return reader.status();
    const std::optional<SnapshotHeader> header =
        DecodeSnapshotHeader((*reader)->GetHeader(), group_);
    if (!header || header->position != position_) {
      return Status(ErrorCode::kUnavailable, name + " was replaced before its transfer");
    }
    reader_ = *std::move(reader);
    return Status();
  }

  FileSystem& file_system_;
  const GroupId group_;
  const LogPosition position_;
  std::unique_ptr<SnapshotReader> reader_;
};

}  // namespace

std::unique_ptr<SnapshotSource> CreateFileSnapshotSource(FileSystem& file_system,
                                                         const SnapshotHeader& header) {
  return std::make_unique<FileSnapshotSource>(file_system, header);
}

}  // namespace ridgeway::raft
