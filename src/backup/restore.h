#pragma once

#include <optional>
#include <string>

#include "admin/session.h"
#include "backup/backup_reader.h"
#include "backup/entry_counts.h"
#include "backup/restore_steps.h"
#include "base/path.h"
#include "transfer/importer.h"

namespace ridgeway {

struct RestoreRequest {
  std::optional<std::string> path;         // Default: the whole backup.
  std::optional<std::string> destination;  // Of `path`.
  ImportOptions import{.progress_label = "restore"};
  RestoreStep step;
  bool verify_only = false;
  bool merge = false;
  bool accepts_freed_data = false;
};

// Verifies the backup, and then creates the entries that `request` selects. Returns their counts.
Result<EntryCounts> RestoreBackup(Session& session, const BackupReader& backup,
                                  const RestoreRequest& request);

}  // namespace ridgeway
