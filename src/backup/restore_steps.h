#pragma once

#include "backup/backup_parts.h"
#include "ridgeway/client.h"

// The restore of a backup in parts by several hosts. A directory in the cluster records which steps
// are complete.
namespace ridgeway {

struct RestoreStep {
  enum class Kind : uint8_t {
    kAll,      // One command does everything.
    kPrepare,  // The revocations, the ids and the directories.
    kFiles,    // One share of the live files.
    kFinish,   // The quotas, the trash, the seals and the garbage settings.
  };

  Kind kind = Kind::kAll;
  ListPart share;

  // True for the commands that begin or end the restore.
  bool is_first() const { return kind == Kind::kAll || kind == Kind::kPrepare; }
  bool is_last() const { return kind == Kind::kAll || kind == Kind::kFinish; }

  BackupSelection GetSelection() const;
};

// Fails unless the steps before `step` have ended. Returns true if `step` is the last, and an
// earlier one has skipped entries. That fails too, unless `keep_going`.
Result<bool> CheckEarlierSteps(Client& client, uint32_t backup_id, const RestoreStep& step,
                               bool keep_going);

// A later run of a step that `has_skipped_entries` can replace this record.
Status RecordStep(Client& client, uint32_t backup_id, const RestoreStep& step,
                  bool has_skipped_entries);

}  // namespace ridgeway
