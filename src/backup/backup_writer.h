#pragma once

#include <zstd.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "backup/pending_file.h"
#include "backup/record_encoder.h"
#include "protocol/backup.pb.h"
#include "protocol/backup_parts.pb.h"
#include "protocol/quota.pb.h"
#include "ridgeway/entry.h"
#include "ridgeway/status.h"

namespace ridgeway {

// Writes a backup file (backup_format.h) that only its owner can read. `path` keeps its old
// contents until Publish succeeds. After any failure, only the destructor is valid.
class BackupWriter {
 public:
  static Result<std::unique_ptr<BackupWriter>> Create(std::string path);

  // Must be called once, before AddEntry.
  Status AddMetadata(const pb::BackupMetadata& metadata);

  Status AddQuota(const pb::Quota& quota);

  // A directory must be added before its children.
  Status AddEntry(std::string_view parent_path, std::string_view name, const Entry& entry);

  // Makes the file a manifest.
  Status AddParts(const pb::BackupPartList& parts);

  // Ends the file, syncs it, and durably renames it to its final path.
  Status Publish();

  uint64_t size_bytes() const { return file_->size_bytes(); }

 private:
  explicit BackupWriter(std::unique_ptr<PendingFile> file);

  Status WriteBlockIfFull();
  Status WriteBlock();
  Status Compress(std::string_view bytes, ZSTD_EndDirective directive);

  const std::unique_ptr<PendingFile> file_;
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> compressor_;
  RecordEncoder encoder_;
  std::string compressed_;
  uint32_t format_version_ = kBackupFormatVersion;
};

}  // namespace ridgeway
