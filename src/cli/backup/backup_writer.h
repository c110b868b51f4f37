#pragma once

#include <zstd.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/descriptor.h"
#include "protocol/backup.pb.h"
#include "protocol/quota.pb.h"
#include "ridgeway/entry.h"
#include "ridgeway/status.h"

namespace ridgeway {

// Writes a backup file (backup_format.h) that only its owner can read. `path` keeps its old
// contents until Publish succeeds. After any failure, only the destructor is valid.
class BackupWriter {
 public:
  static Result<std::unique_ptr<BackupWriter>> Create(std::string path);

  // Removes the temporary file unless it was published.
  ~BackupWriter();

  // Must be called once, before AddEntry.
  Status AddMetadata(const pb::BackupMetadata& metadata);

  Status AddQuota(const pb::Quota& quota);

  // A directory must be added before its children.
  Status AddEntry(std::string_view parent_path, std::string_view name, const Entry& entry);

  // Ends the file, syncs it, and durably renames it to its final path.
  Status Publish();

  uint64_t size_bytes() const { return size_bytes_; }

 private:
  explicit BackupWriter(std::string path);

  Status Open();
  Status WriteBlock();
  Status Compress(std::string_view bytes, ZSTD_EndDirective directive);
  Status WriteBytes(std::string_view bytes);

  const std::string path_;
  std::string temporary_path_;  // Empty while the file has no name.
  Descriptor file_;
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> compressor_;
  std::string parent_path_;
  std::string block_;
  std::string compressed_;
  uint64_t size_bytes_ = 0;
  bool has_attributes_ = false;
};

}  // namespace ridgeway
