#pragma once

#include <sys/stat.h>
#include <zstd.h>

#include <memory>
#include <optional>
#include <string>

#include "backup/backup_format.h"
#include "backup/backup_parts.h"
#include "base/coding.h"
#include "base/descriptor.h"
#include "protocol/backup.pb.h"
#include "protocol/quota.pb.h"
#include "transfer/record_source.h"

namespace ridgeway {

// Streams the entries of a backup file (backup_format.h) or directory. A record's line number is
// its position among the entries. A damaged file fails with corruption, possibly only at its end:
// read it once before acting on its records. After an error, the reader is at the end.
class BackupReader final : public RecordSource {
 public:
  // `path` must be a regular file, or the directory of a backup in parts. Fails with
  // version_mismatch if it has an unknown format version.
  static Result<std::unique_ptr<BackupReader>> Open(std::string path);

  // Returns a reader at the start of the same file, even if another one has taken its path. Only a
  // backup in parts applies `selection`.
  Result<std::unique_ptr<BackupReader>> Reopen(const BackupSelection& selection = {}) const;

  // Null for a single file.
  const BackupParts* parts() const { return parts_.get(); }

  const std::string& path() const { return path_; }

  // Absent in a backup of release 0.1.0.
  const std::optional<pb::BackupMetadata>& metadata() const { return metadata_; }

  Result<std::optional<EntryRecord>> ReadRecord() override;
  uint64_t record_line_number() const override { return entry_count_; }
  std::optional<uint64_t> failed_line_count() const override {
    return is_at_end_ ? std::nullopt : std::optional<uint64_t>(1);
  }
  uint64_t consumed_bytes() const override { return parts_ ? consumed_frame_bytes_ : offset_; }
  uint64_t size_bytes() const override { return parts_ ? frame_bytes_ : attributes_.st_size; }

  // Empty, because each directory precedes its children.
  DirectoryTimes ScanDirectoryTimes() const override { return {}; }

  // As far as the records have been read.
  const std::vector<pb::Quota>& quotas() const { return quotas_; }

 private:
  explicit BackupReader(std::string path);

  Status OpenFile();
  Status ReadHeader();
  Status ReadMetadata();
  Status DecodeQuotaRecord();
  Status LoadParts();
  void SelectFrames(const BackupSelection& selection);
  Status ReadBlock();
  Status ReadPartBlock();
  Status CheckEnd();
  Result<std::optional<EntryRecord>> DecodeNextEntry();
  Result<std::optional<EntryRecord>> DecodeEntryRecord(BackupRecordKind kind);
  Result<size_t> Decompress(void* buffer, size_t byte_count);
  Status FillInput();
  Status MakeDamageError(std::string_view cause) const;

  const std::string path_;
  std::string file_path_;  // The manifest, if `path_` is a directory.
  std::shared_ptr<const Descriptor> file_;
  struct stat attributes_ {};  // At the time of Open.
  uint64_t offset_ = 0;
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> decompressor_;
  std::string compressed_;
  ZSTD_inBuffer input_{};
  bool is_frame_complete_ = false;
  std::string block_;
  ByteReader records_{{}};
  std::optional<pb::BackupMetadata> metadata_;
  std::vector<pb::Quota> quotas_;
  std::string parent_path_;
  uint64_t entry_count_ = 0;
  bool is_at_end_ = false;

  // The frames of the parts follow the blocks of the manifest.
  pb::BackupPartList part_list_;
  std::shared_ptr<const BackupParts> parts_;
  std::vector<BackupParts::Frame> frames_;
  std::optional<size_t> next_frame_index_;  // Set at the end of the manifest.
  uint64_t frame_bytes_ = 0;
  uint64_t consumed_frame_bytes_ = 0;
};

}  // namespace ridgeway
