#pragma once

#include <zstd.h>

#include <memory>
#include <string>

#include "backup/pending_file.h"
#include "protocol/backup_parts.pb.h"

// One part of a backup: independent zstd frames, of which the last is a pb::BackupPartIndex, and
// the 64-bit offset of that frame.
namespace ridgeway {

class PartFileWriter {
 public:
  static Result<PartFileWriter> Create(std::string path);

  Result<pb::BackupFrame> AppendFrame(std::string_view contents);

  // Gives the file its name.
  Status Publish(const pb::BackupPartIndex& index);

  uint64_t size_bytes() const { return file_->size_bytes(); }

 private:
  explicit PartFileWriter(std::unique_ptr<PendingFile> file);

  std::unique_ptr<PendingFile> file_;
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> compressor_;
  std::string compressed_;
};

// Locates the index of the published part `file_name`.
Result<pb::BackupPartList::Part> DescribePartFile(const std::string& directory,
                                                  const std::string& file_name);

// Both fail with corruption if the file has another size, or the frame another checksum.
Result<std::string> ReadPartFrame(const std::string& directory,
                                  const pb::BackupPartList::Part& part,
                                  const pb::BackupFrame& frame);
Result<pb::BackupPartIndex> ReadPartIndex(const std::string& directory,
                                          const pb::BackupPartList::Part& part);

}  // namespace ridgeway
