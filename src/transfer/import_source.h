#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <cstdio>
#include <memory>
#include <string>

#include "ridgeway/status.h"
#include "transfer/record_reader.h"
#include "transfer/record_source.h"

namespace ridgeway {

// The input of an import: a file, or standard input for the path "-".
class ImportSource final : public RecordSource {
 public:
  // Replaces `options.on_warning`: the source prints each distinct warning once.
  static Result<std::unique_ptr<ImportSource>> Open(const std::string& path, ParseOptions options);

  // Takes the unread result of Open for `path`. Copies an input that is no regular file to an
  // unlinked one in $TMPDIR or /var/tmp.
  static Result<std::unique_ptr<ImportSource>> MakeRereadable(std::unique_ptr<ImportSource> source,
                                                              const std::string& path);

  // Returns another source at the start of the same regular file. They share their warnings.
  Result<std::unique_ptr<ImportSource>> Reopen() const;

  // Accepts a path above kMaxPathBytes only after the record of its parent, as an export has it, or
  // in a record with a version, which creates nothing.
  Result<std::optional<EntryRecord>> ReadRecord() override;

  uint64_t record_line_number() const override { return reader_.record_line_number(); }
  std::optional<uint64_t> failed_line_count() const override { return reader_.failed_line_count(); }
  uint64_t consumed_bytes() const override { return reader_.consumed_bytes(); }

  bool has_format() const { return reader_.has_format(); }
  bool IsTruncatedExport() const { return reader_.IsTruncatedExport(); }
  bool IsCompleteExport() const { return reader_.IsCompleteExport(); }
  bool HasExportLines() const { return reader_.HasExportLines(); }

  // 0 unless the input is a regular file.
  uint64_t size_bytes() const override { return size_bytes_; }

  // When the input was last written. Absent unless the original is a regular file.
  std::optional<int64_t> mtime_ns() const { return mtime_ns_; }

  // True for a pipe, and for a file that was written less than an hour before Open.
  bool is_recent() const { return is_recent_; }

  // Covers each directory record, in a separate pass. Empty if the input cannot be read twice.
  DirectoryTimes ScanDirectoryTimes() const override;

 private:
  using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

  static Result<std::unique_ptr<ImportSource>> OpenFile(const std::string& path,
                                                        ParseOptions options);

  ImportSource(File file, uint64_t size_bytes, ParseOptions options);

  File file_;
  uint64_t size_bytes_;
  std::optional<int64_t> mtime_ns_;
  bool is_recent_ = true;
  RecordReader reader_;
  absl::flat_hash_set<size_t> long_directory_hashes_;  // Of those that may have such a child.
};

}  // namespace ridgeway
