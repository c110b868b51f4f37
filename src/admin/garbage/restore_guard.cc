#include "admin/garbage/restore_guard.h"

#include <algorithm>

#include "admin/garbage/freed_data_check.h"
#include "admin/garbage/queue_start.h"
#include "admin/interrupt.h"
#include "admin/output.h"
#include "admin/wait.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/injected_bug.h"
#include "base/name_hash.h"
#include "shard/recovery/suspension.h"

namespace ridgeway {
namespace {

constexpr Duration kClusterTimeTimeout = 10s;

// Returns a wall time before which all locations that the backup's cluster has freed were released,
// or 0 if there are none. Its collectors may have run until the wall time `now_us`.
int64_t GetFreedReleaseTimeUs(const pb::GarbagePositions& positions, int64_t now_us) {
  const int64_t due_time_us =
      now_us - static_cast<int64_t>(positions.settings().delay_s()) * 1'000'000;
  if (positions.settings().enabled() && due_time_us > positions.wall_time_us())
    return std::max(positions.inherited_release_time_us(), due_time_us);
  const bool has_queued_locations = std::ranges::any_of(
      positions.next_sequences(), [](const auto& item) { return item.second > 0; });
  // A backup of a release up to 0.3.0 omits what its cluster has inherited.
  const bool lacks_inherited_time =
      positions.settings().inherited_version() != 0 && !positions.has_inherited_release_time_us();
  const bool may_have_freed_data =
      lacks_inherited_time || (has_queued_locations && positions.settings().version() > 0);
  return std::max(positions.inherited_release_time_us(),
                  may_have_freed_data ? positions.wall_time_us() : 0);
}

// Repeats `check` while the shards lack the cluster's time.
Status CheckQueues(Session& session, absl::FunctionRef<Status(const GarbageReplies&)> check) {
  Status status;
  const auto is_decided = [&] {
    const Result<GarbageReplies> queues = DescribeGarbageQueues(session);
    status = queues.ok() ? check(*queues) : queues.status();
    return !queues.ok() || status.code() != ErrorCode::kUnavailable;
  };
  WaitUntil(is_decided, session.GetTimeout(kClusterTimeTimeout));
  return status;
}

}  // namespace

Status RestoreGuard::CheckBackupHasNotExpired() const {
  if (accepts_freed_data_ || is_same_cluster_) return {};
  return AddContext(
      "the entries are restored, but the former cluster's collectors may have run meanwhile; if "
      "they were stopped in time, repeat the command with --merge --accept-freed-data",
      CheckQueues(session_, [&](const GarbageReplies& queues) {
        return CheckAgeInOtherCluster(metadata_.garbage(), queues);
      }));
}

Status RestoreGuard::CheckBackupIsRestorable() const {
  if (accepts_freed_data_) return {};
  Status status = CheckQueues(session_, [&](const GarbageReplies& queues) {
    return CheckNoDataWasFreed(metadata_.garbage(), queues, is_same_cluster_);
  });
  if (!status.ok() || !is_same_cluster_ || !walk_backup_) return status;
  return CheckDeliveriesOfEarlierBacklog(session_, metadata_.garbage(), walk_backup_);
}

std::optional<pb::GarbageSettings> RestoreGuard::GetRestoredSettings(
    pb::GarbageSettings settings) const {
  const pb::GarbageSettings& backup_settings = metadata_.garbage().settings();
  const bool is_newer = backup_settings.version() > settings.inherited_version();
  if (is_same_cluster_) {
    // A recovery may have lost the settings.
    if (is_newer && settings.version() == settings.inherited_version()) return backup_settings;
    return std::nullopt;
  }
  if (!is_newer) return std::nullopt;
  if (settings.version() == 0) {
    settings = backup_settings;
  } else {
    RaiseSettingsVersion(settings, std::max(settings.version(), backup_settings.version()) + 1);
  }
  settings.set_inherited_version(backup_settings.version());
  settings.set_inherited_delay_s(backup_settings.delay_s());
  if (may_have_old_nodes_) settings.clear_unsearched_version();
  return settings;
}

Status RestoreGuard::ObserveQueues(bool restores_settings) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session_));
  final_settings_ = initial_settings_ = GetNewestSettings(queues);
  for (const pb::GarbageReply& queue : queues)
    start_time_us_ = std::max(start_time_us_, queue.wall_time_us());
  may_have_old_nodes_ = MayHaveOldNodes(queues);
  if (restores_settings) {
    final_settings_ = GetRestoredSettings(initial_settings_).value_or(initial_settings_);
  }
  has_backlog_ = std::ranges::any_of(queues, [](const pb::GarbageReply& queue) {
    return queue.header().location_count() > 0 || queue.has_unqueued_trees();
  });
  may_deliver_ = (final_settings_.enabled() && !IsBugInjected("restore_adds_second_owner")) ||
                 HasSuspension(queues, kSearchSuspension) ||
                 std::ranges::any_of(queues, MayDeliverLocations);
  return {};
}

Status RestoreGuard::CheckQueueHasStayedOff() const {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session_));
  const std::string settings = GetNewestSettings(queues).SerializeAsString();
  if (!HasSuspension(queues, kSearchSuspension) &&
      (settings == initial_settings_.SerializeAsString() ||
       settings == final_settings_.SerializeAsString())) {
    return {};
  }
  return Status(ErrorCode::kVersionMismatch,
                "'ridgeway garbage' has changed the settings during this command, which relied on "
                "a queue that is off; run it again, a restore with --merge");
}

Status RestoreGuard::RunUnderSuspension(std::string_view restore_name, bool expects_sharing,
                                        const LocationSelection& restored,
                                        LocationPredicate is_created,
                                        absl::FunctionRef<Status()> restore_entries) {
  const InterruptDeferral interrupt_deferral;
  const std::string reason_prefix =
      fmt::format("{}{:08x}-", kRestorePrefix, HashName(metadata_.cluster_id(), restore_name));
  RIDGEWAY_ASSIGN_OR_RETURN(suspension,
                            RestoreSuspension::BeginForRestore(session_, reason_prefix));
  suspension_ = std::move(suspension);
  Status status = may_deliver_ ? Status() : CheckQueueHasStayedOff();
  // A queue that is off and empty may have delivered its last backlog since the first check.
  if (status.ok()) status = CheckBackupIsRestorable();
  if (!status.ok()) {
    if (suspension_->reason() != kRestoreOverflowSuspension)
      WarnIfStillSuspended(suspension_->reason(), suspension_->End());
    return status;
  }
  status = suspension_->TakeOverAll(reason_prefix);
  if (status.ok()) status = restore_entries();
  Status ending = EndSuspension(expects_sharing, restored, is_created);
  if (!renewal_status_.ok()) status = renewal_status_;
  if (status.ok()) return ending;
  if (!ending.ok()) PrintMessage(ending.ToString());
  return status;
}

// A new fence reaches no write before RenewSuspension has checked the deliveries of the lapse.
Result<std::string> RestoreGuard::AcquireFence(std::string_view refused_fence) {
  const std::lock_guard lock(mutex_);
  const bool is_refused = !refused_fence.empty() && refused_fence == suspension_->GetFence();
  if (renewal_status_.ok() && (is_refused || suspension_->IsRenewalDue()))
    renewal_status_ = RenewSuspension();
  if (renewal_status_.ok()) return suspension_->GetFence();
  return Status(ErrorCode::kUnavailable, renewal_status_.message());
}

Status RestoreGuard::RenewSuspension() {
  RIDGEWAY_ASSIGN_OR_RETURN(has_lapsed, suspension_->Renew());
  if (!has_lapsed) return {};
  return AddContext(fmt::format("another command ended the suspension {} during this restore; "
                                "verify the data of the restored files",
                                suspension_->reason()),
                    check_after_lapse_());
}

Status RestoreGuard::EndSuspension(bool expects_sharing, const LocationSelection& restored,
                                   LocationPredicate is_created) {
  const std::string& reason = suspension_->reason();
  const std::string context =
      fmt::format("no garbage is delivered until 'ridgeway garbage resume {}'", reason);
  if (Status renewal = RenewSuspension(); renewal_status_.ok())
    renewal_status_ = std::move(renewal);
  RIDGEWAY_RETURN_IF_ERROR(AddContext(context, suspension_->CancelEarlierLocations(is_created)));
  if (has_unknown_outcome_) {
    return AddContext(context, Status(ErrorCode::kOutcomeUnknown, "some creates got no reply"));
  }
  // The search of a later 'garbage enable' finds the copies of a restore with the queue off.
  const Status change = may_deliver_ ? Status() : CheckQueueHasStayedOff();
  if (!change.ok() && change.code() != ErrorCode::kVersionMismatch)
    return AddContext(context, change);
  const bool enables_queue = final_settings_.enabled() && !initial_settings_.enabled();
  const bool searches_all =
      expects_sharing || enables_queue || suspension_->has_taken_over() || !change.ok();
  const LocationSelection selection = searches_all ? LocationSelection() : restored;
  const bool finds_copies = searches_all || refuses_copies_;
  // SearchOwners marks files only with the queue on. With the queue off, `expects_sharing` means a
  // new cluster, which has only the files and the marks of the backup.
  const bool is_new_cluster = expects_sharing && !may_deliver_;
  if (!is_new_cluster && !(finds_copies && final_settings_.enabled()))
    RIDGEWAY_RETURN_IF_ERROR(AddContext(context, MarkOwnersOfSharedLocations(session_, selection)));
  Result<SharedLocations> shared = SharedLocations();
  if (may_deliver_ || !change.ok()) shared = suspension_->SearchOwners(selection, finds_copies);
  RIDGEWAY_RETURN_IF_ERROR(AddContext(context, shared.status()));
  const Status sharing = CheckNoLocationIsShared(*shared, kSharingAdvice);
  if (reason != kRestoreOverflowSuspension) {
    WarnIfStillSuspended(reason, suspension_->End(sharing.ok() ? "" : kSharingSuspension));
  } else if (may_deliver_) {
    WarnIfStillSuspended(reason, Status(ErrorCode::kNoSpace,
                                        "too many other restores or imports are running "
                                        "or were interrupted"));
  }
  WarnIfStillSuspended(kSharingSuspension, sharing);
  RIDGEWAY_RETURN_IF_ERROR(AddContext("verify the data of the created files", change));
  if (sharing.ok() || searches_all) return {};
  return Status(ErrorCode::kExists,
                "other files have locations of the files that this command has written");
}

Status RestoreGuard::InheritDeliveries() const {
  pb::InheritedDeliveries deliveries;
  deliveries.set_release_time_us(GetFreedReleaseTimeUs(metadata_.garbage(), start_time_us_));
  if (is_same_cluster_ || may_have_old_nodes_ || deliveries.release_time_us() == 0) return {};
  return AddInheritedDeliveries(session_, deliveries);
}

Status RestoreGuard::RestoreSettings() const {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session_));
  const pb::GarbageSettings old_settings = GetNewestSettings(queues);
  const pb::GarbageSettings settings = GetRestoredSettings(old_settings).value_or(old_settings);
  if (settings.version() == 0) return {};
  if (settings.enabled() && !old_settings.enabled()) {
    PrintMessage(
        "enabling the garbage queue, as in the backup; start a collector for this cluster");
  }
  // An interrupted attempt may have configured only some shards.
  return StoreGarbageSettings(session_, settings);
}

Status ResumeAfterInterruption(Session& session, std::string_view reason) {
  if (reason == kRecoverySuspension) {
    return MakeArgumentError(
        "the queue may have locations of existing files until the recovery is complete; run "
        "'ridgeway admin recover-shard' again, which ends the suspension {}",
        reason);
  }
  if (reason == kStartSuspension) return EndStartSuspension(session);
  if (reason == kDisableSuspension) return EndForeignDisableSuspension(session);
  if (reason == kSharingSuspension || reason.starts_with(kRestorePrefix)) {
    return RestoreSuspension::EndForeignSuspension(session, std::string(reason));
  }
  return ResumeGarbageDelivery(session, reason);
}

}  // namespace ridgeway
