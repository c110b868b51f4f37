#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "cli/garbage/garbage_control.h"
#include "protocol/backup.pb.h"

namespace ridgeway {

// What the creates of a restore have returned, on any thread.
struct CreateOutcomes {
  std::atomic<bool> has_unknown_outcome = false;
  // The file at that path may be the restored one, from another attempt, or an unrelated one.
  std::atomic<bool> has_existing_path = false;
};

// Keeps a restore from creating files whose data a garbage collector has freed or will free.
class RestoreGuard {
 public:
  // The session and `metadata` must outlive the guard. `accepts_freed_data` turns each refusal into
  // a success.
  RestoreGuard(Session& session, const pb::BackupMetadata& metadata, bool is_same_cluster,
               bool accepts_freed_data)
      : session_(session),
        metadata_(metadata),
        is_same_cluster_(is_same_cluster),
        accepts_freed_data_(accepts_freed_data) {}

  // See CheckNoDataWasFreed.
  Status CheckBackupIsRestorable() const;

  // Call it before the methods below. `restores_settings` announces a call of RestoreSettings.
  Status ObserveQueues(bool restores_settings);

  // True if the queues may deliver a location, now or after RestoreSettings.
  bool may_deliver() const { return may_deliver_; }

  // Runs `restore_entries`, so that no location with two owners is delivered. `adds_owners` states
  // that it creates such files, which matters only with may_deliver. If any remain, their paths are
  // printed, and the delivery stays suspended. Without may_deliver, it holds a suspension, and
  // fails if the settings change. All attempts of one restore have the same `restore_name`, so the
  // last one ends that suspension.
  Status GuardSharedLocations(std::string_view restore_name, bool adds_owners,
                              absl::FunctionRef<Status()> restore_entries,
                              const CreateOutcomes& outcomes) const;

  // Gives a cluster whose queue no administrator has configured the settings of the backup.
  Status RestoreSettings() const;

  // Runs `create_files` while no location that `is_restored` accepts is delivered. Whether or not
  // that fails, then removes those that `is_created` accepts from the queues. Call it when no live
  // or trashed file has a restored location. All attempts of one restore have the same
  // `scope_name`. If `create_files` sets `outcomes.has_unknown_outcome`, the delivery stays
  // suspended, for ResumeAfterInterruption.
  Status CreateFiles(std::string_view scope_name, LocationPredicate is_restored,
                     absl::FunctionRef<Status()> create_files, LocationPredicate is_created,
                     const CreateOutcomes& outcomes) const;

 private:
  // Returns nothing if a restore keeps `settings`.
  std::optional<pb::GarbageSettings> GetRestoredSettings(pb::GarbageSettings settings) const;

  // Fails if a restore that compares no locations may have overlapped the start of the queue.
  Status CheckQueueHasStayedOff() const;
  Status RestoreWhileQueueIsOff(const std::string& reason,
                                absl::FunctionRef<Status()> restore_entries,
                                const CreateOutcomes& outcomes) const;

  // Returns the ends of the queues if they have a restored location, and otherwise no ends.
  Result<QueueEnds> SuspendAndSearchQueues(std::string_view reason_prefix,
                                           const std::string& reason,
                                           LocationPredicate is_restored) const;

  Session& session_;
  const pb::BackupMetadata& metadata_;
  const bool is_same_cluster_;
  const bool accepts_freed_data_;
  pb::GarbageSettings initial_settings_;
  pb::GarbageSettings final_settings_;  // Unless another command changes them.
  bool may_deliver_ = false;
};

// Ends a suspension that a command has left, once that is safe. After a restore, the queues may
// still have the locations of the files that it created, so this removes them first.
Status ResumeAfterInterruption(Session& session, std::string_view reason);

}  // namespace ridgeway
