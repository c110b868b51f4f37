#pragma once

#include <optional>
#include <string>

#include "base/path.h"
#include "cli/backup/backup_reader.h"
#include "cli/session.h"
#include "cli/transfer/importer.h"

namespace ridgeway {

struct EntryCounts {
  uint64_t file_count = 0;
  uint64_t directory_count = 0;
  uint64_t trash_file_count = 0;  // The other two omit the trash.

  void AddEntry(EntryType type, bool is_in_trash) {
    if (type == EntryType::kFile) {
      ++(is_in_trash ? trash_file_count : file_count);
    } else if (!is_in_trash) {
      ++directory_count;
    }
  }
};

struct RestoreRequest {
  std::optional<std::string> path;         // Default: the whole backup.
  std::optional<std::string> destination;  // Of `path`.
  ImportOptions import{.progress_label = "restore"};
  bool verify_only = false;
  bool merge = false;
  bool accepts_freed_data = false;
};

// Verifies the backup, and then creates the entries that `request` selects. Returns their counts.
Result<EntryCounts> RestoreBackup(Session& session, const BackupReader& backup,
                                  const RestoreRequest& request);

}  // namespace ridgeway
