#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "admin/garbage/freed_data_check.h"
#include "admin/garbage/restore_suspension.h"
#include "protocol/backup.pb.h"

namespace ridgeway {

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

  // See CheckNoDataWasFreed. After SetBackupWalker, also calls CheckDeliveriesOfEarlierBacklog.
  Status CheckBackupIsRestorable() const;
  void SetBackupWalker(BackupWalker walk_backup) { walk_backup_ = std::move(walk_backup); }

  // Call it after RunUnderSuspension. See CheckAgeInOtherCluster.
  Status CheckBackupHasNotExpired() const;

  // Call it before the methods below. `restores_settings` announces a call of RestoreSettings.
  Status ObserveQueues(bool restores_settings);

  // True if the queues may deliver a location, now or after RestoreSettings.
  bool may_deliver() const { return may_deliver_; }
  bool has_backlog() const { return has_backlog_; }

  // Runs `restore_entries` under a RestoreSuspension. Whether or not that fails, then removes from
  // the queues the locations that `is_created` accepts, and the `restored` ones of existing files.
  // If some of those have two owners, prints their paths, leaves kSharingSuspension and fails. With
  // `expects_sharing`, it searches all locations, and sharing is no error. Without may_deliver, it
  // fails if the settings change instead. All attempts of one restore have the same `restore_name`,
  // and each takes the suspensions of the earlier ones over.
  Status RunUnderSuspension(std::string_view restore_name, bool expects_sharing,
                            const LocationSelection& restored, LocationPredicate is_created,
                            absl::FunctionRef<Status()> restore_entries);

  // Makes RunUnderSuspension accept a second owner, unless it must search all locations. It still
  // marks each owner of a `restored` location that a shared file has, as with the queue off.
  void AcceptUnmarkedCopies() { refuses_copies_ = false; }

  // After another command has ended the suspension, writes continue only if `check` succeeds. The
  // default is CheckBackupIsRestorable.
  void SetLapseCheck(std::function<Status()> check) { check_after_lapse_ = std::move(check); }

  // `restore_entries` calls these two on any thread. See ImportOptions::acquire_fence.
  Result<std::string> AcquireFence(std::string_view refused_fence);
  void RecordUnknownOutcome() { has_unknown_outcome_ = true; }

  // Lets later imports know what the backup's cluster may have freed, if that is another one.
  Status InheritDeliveries() const;

  // Gives a cluster whose queue no administrator has configured the settings of the backup.
  Status RestoreSettings() const;

 private:
  // Returns nothing if a restore keeps `settings`.
  std::optional<pb::GarbageSettings> GetRestoredSettings(pb::GarbageSettings settings) const;

  // Fails if a restore that compares no locations may have overlapped the start of the queue.
  Status CheckQueueHasStayedOff() const;
  Status RenewSuspension();
  Status EndSuspension(bool expects_sharing, const LocationSelection& restored,
                       LocationPredicate is_created);

  Session& session_;
  const pb::BackupMetadata& metadata_;
  const bool is_same_cluster_;
  const bool accepts_freed_data_;
  pb::GarbageSettings initial_settings_;
  pb::GarbageSettings final_settings_;  // Unless another command changes them.
  int64_t start_time_us_ = 0;           // The cluster's wall time at ObserveQueues.
  bool may_have_old_nodes_ = false;
  bool may_deliver_ = false;
  bool has_backlog_ = false;
  bool refuses_copies_ = true;
  BackupWalker walk_backup_;
  std::function<Status()> check_after_lapse_ = [this] { return CheckBackupIsRestorable(); };
  std::atomic<bool> has_unknown_outcome_ = false;
  std::mutex mutex_;  // For the members below and the session, while `restore_entries` runs.
  std::optional<RestoreSuspension> suspension_;
  Status renewal_status_;
};

// Ends a suspension that a command has left, once that is safe. After a restore, the queues may
// still have the locations of the files that it created, so this removes them first.
Status ResumeAfterInterruption(Session& session, std::string_view reason);

}  // namespace ridgeway
