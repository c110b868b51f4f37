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

// Fails unless the steps before `step` are complete.
Status CheckEarlierSteps(Client& client, uint32_t backup_id, const RestoreStep& step);

Status RecordStep(Client& client, uint32_t backup_id, const RestoreStep& step);

}  // namespace ridgeway
