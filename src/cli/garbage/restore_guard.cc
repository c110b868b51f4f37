#include "cli/garbage/restore_guard.h"

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "base/injected_bug.h"
#include "base/name_hash.h"
#include "cli/environment.h"
#include "cli/garbage/freed_data_check.h"
#include "cli/garbage/live_locations.h"
#include "cli/garbage/queue_start.h"
#include "cli/interrupt.h"
#include "cli/output.h"
#include "cli/wait.h"
#include "shard/recovery/suspension.h"

namespace ridgeway {
namespace {

constexpr std::string_view kReasonPrefix = "restore-";
constexpr Duration kClusterTimeTimeout = 10s;

Status CheckSuspensionHasLasted(Session& session, const std::string& reason,
                                const QueueEnds& ends) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  for (const pb::GarbageReply& queue : queues) {
    if (!ends.contains(queue.shard()) ||
        std::ranges::count(queue.header().suspensions(), reason) > 0)
      continue;
    return Status(ErrorCode::kOutcomeUnknown,
                  fmt::format("another command ended the suspension {} on shard {} during this "
                              "restore; verify the data of the restored files",
                              reason, queue.shard()));
  }
  return {};
}

}  // namespace

Status RestoreGuard::CheckBackupIsRestorable() const {
  if (accepts_freed_data_) return {};
  Status status;
  const auto is_decided = [&] {
    const Result<GarbageReplies> queues = DescribeGarbageQueues(session_);
    status = queues.ok() ? CheckNoDataWasFreed(metadata_.garbage(), *queues, is_same_cluster_)
                         : queues.status();
    return !queues.ok() || status.code() != ErrorCode::kUnavailable;
  };
  WaitUntil(is_decided, session_.GetTimeout(kClusterTimeTimeout));
  return status;
}

std::optional<pb::GarbageSettings> RestoreGuard::GetRestoredSettings(
    pb::GarbageSettings settings) const {
  const pb::GarbageSettings& backup_settings = metadata_.garbage().settings();
  if (backup_settings.version() <= settings.inherited_version()) return std::nullopt;
  if (settings.version() == settings.inherited_version()) {
    settings = backup_settings;
  } else if (is_same_cluster_) {
    return std::nullopt;
  } else {
    settings.set_version(std::max(settings.version(), backup_settings.version()) + 1);
  }
  if (!is_same_cluster_) {
    settings.set_inherited_version(backup_settings.version());
    settings.set_inherited_delay_s(backup_settings.delay_s());
  }
  return settings;
}

Status RestoreGuard::ObserveQueues(bool restores_settings) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session_));
  final_settings_ = initial_settings_ = GetNewestSettings(queues);
  if (restores_settings) {
    final_settings_ = GetRestoredSettings(initial_settings_).value_or(initial_settings_);
  }
  // A disabled queue still delivers its backlog.
  const auto may_deliver = [](const pb::GarbageReply& queue) {
    return queue.header().settings().enabled() || queue.header().location_count() > 0 ||
           queue.has_unqueued_trees();
  };
  may_deliver_ = (final_settings_.enabled() && !IsBugInjected("restore_adds_second_owner")) ||
                 HasSuspension(queues, kSearchSuspension) ||
                 std::ranges::any_of(queues, may_deliver);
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
                "'ridgeway garbage' has changed the settings during this restore, which relied on "
                "a queue that is off; run it again with --merge");
}

// The search of a concurrent 'garbage enable' cannot find the copies that do not exist yet.
Status RestoreGuard::RestoreWhileQueueIsOff(const std::string& reason,
                                            absl::FunctionRef<Status()> restore_entries,
                                            const CreateOutcomes& outcomes) const {
  Status status = SuspendGarbageDelivery(session_, reason);
  if (status.ok()) status = CheckQueueHasStayedOff();
  if (status.ok()) status = restore_entries();
  const Status change = CheckQueueHasStayedOff();
  if (change.code() == ErrorCode::kVersionMismatch) {
    if (!status.ok() && status.message() != change.message()) PrintMessage(status.ToString());
    RIDGEWAY_RETURN_IF_ERROR(
        AddContext(change.message(), SuspendGarbageDelivery(session_, kSharingSuspension)));
    WarnIfStillSuspended(kSharingSuspension, EndSharingSuspension(session_, kSharingSuspension));
    status = AddContext("verify the data of the restored files", change);
  } else if (!change.ok()) {
    WarnIfStillSuspended(reason, change);
    return status.ok() ? change : status;
  }
  WarnIfStillSuspended(reason, outcomes.has_unknown_outcome
                                   ? Status(ErrorCode::kOutcomeUnknown, "some creates got no reply")
                                   : ResumeGarbageDelivery(session_, reason));
  return status;
}

Status RestoreGuard::GuardSharedLocations(std::string_view restore_name, bool adds_owners,
                                          absl::FunctionRef<Status()> restore_entries,
                                          const CreateOutcomes& outcomes) const {
  if (!may_deliver_) {
    const std::string reason = fmt::format("{}{:08x}", kUncheckedRestorePrefix,
                                           HashName(metadata_.cluster_id(), restore_name));
    return RestoreWhileQueueIsOff(reason, restore_entries, outcomes);
  }
  if (!adds_owners) {
    if (initial_settings_.enabled() || !final_settings_.enabled()) return restore_entries();
    RIDGEWAY_ASSIGN_OR_RETURN(shared, FindSharedLocationsInCluster(session_));
    if (shared.empty()) return restore_entries();
  }
  RIDGEWAY_RETURN_IF_ERROR(SuspendGarbageDelivery(session_, kSharingSuspension));
  Status status = restore_entries();
  // 'garbage resume' may have ended the suspension before the copies existed.
  if (Status suspension = SuspendGarbageDelivery(session_, kSharingSuspension); status.ok()) {
    status = std::move(suspension);
  }
  // After a failure, a create that got no reply could still add an owner.
  WarnIfStillSuspended(kSharingSuspension,
                       status.ok() ? EndSharingSuspension(session_, kSharingSuspension)
                                   : Status(ErrorCode::kExists, "files may share locations"));
  return status;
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

Result<QueueEnds> RestoreGuard::SuspendAndSearchQueues(std::string_view reason_prefix,
                                                       const std::string& reason,
                                                       LocationPredicate is_restored) const {
  RIDGEWAY_RETURN_IF_ERROR(SuspendGarbageDelivery(session_, reason));
  RIDGEWAY_RETURN_IF_ERROR(CheckBackupIsRestorable());
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session_));
  for (const std::string& earlier_reason : ListSuspensions(queues, reason_prefix)) {
    if (earlier_reason == reason) continue;
    RIDGEWAY_RETURN_IF_ERROR(ResumeAfterInterruption(session_, earlier_reason));
  }
  QueueEnds ends = GetEndsAtSuspension(queues, reason);
  if (IsBugInjected("restore_accepts_freed_data") && is_same_cluster_) {
    for (const auto& [shard, position] : metadata_.garbage().next_sequences()) {
      if (ends[shard] <= position) ends.erase(shard);
    }
  }
  bool is_any_queued = false;
  RIDGEWAY_RETURN_IF_ERROR(VisitQueuedLocations(
      session_, ends, [&](const Location& location) { is_any_queued |= is_restored(location); }));
  return is_any_queued ? ends : QueueEnds();
}

Status RestoreGuard::CreateFiles(std::string_view scope_name, LocationPredicate is_restored,
                                 absl::FunctionRef<Status()> create_files,
                                 LocationPredicate is_created,
                                 const CreateOutcomes& outcomes) const {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session_));
  if (GetNewestSettings(queues).version() == 0) return create_files();
  const std::string reason_prefix =
      fmt::format("{}{:08x}-", kReasonPrefix, HashName(metadata_.cluster_id(), scope_name));
  // Concurrent restores each need a suspension.
  const std::string reason = fmt::format("{}{:08x}", reason_prefix,
                                         static_cast<uint32_t>(GetEnvironment().GenerateRandom()));
  const auto resume_delivery = [&] {
    const Status status = ResumeGarbageDelivery(session_, reason);
    if (!status.ok()) PrintMessage("warning: " + status.message());
  };
  RIDGEWAY_RETURN_IF_ERROR(WaitForQueueEnds(session_).status());
  std::optional<InterruptDeferral> interrupt_deferral(std::in_place);
  const Result<QueueEnds> ends = SuspendAndSearchQueues(reason_prefix, reason, is_restored);
  if (!ends.ok() || ends->empty()) {
    resume_delivery();
    interrupt_deferral.reset();
    return ends.ok() ? create_files() : ends.status();
  }

  Status status = create_files();
  // A restored file that is deleted meanwhile queues its locations again, beyond `ends`.
  Status cancellation = outcomes.has_unknown_outcome
                            ? Status(ErrorCode::kOutcomeUnknown, "some creates got no reply")
                            : CancelLiveLocations(session_, is_created, *ends).status();
  if (cancellation.ok() && outcomes.has_existing_path) {
    cancellation = CancelLocationsOfExistingFiles(session_, *ends);
  }
  if (cancellation.ok()) {
    if (status.ok()) status = CheckSuspensionHasLasted(session_, reason, *ends);
    resume_delivery();
    return status;
  }
  if (!status.ok()) PrintMessage(status.ToString());
  return AddContext(fmt::format("the garbage queue still has locations of restored files, and "
                                "delivers nothing until 'ridgeway garbage resume {}' removes them",
                                reason),
                    cancellation);
}

Status ResumeAfterInterruption(Session& session, std::string_view reason) {
  if (reason == kRecoverySuspension) {
    return MakeArgumentError(
        "the queue may have locations of existing files until the recovery is complete; run "
        "'ridgeway admin recover-shard' again, which ends the suspension {}",
        reason);
  }
  if (reason == kStartSuspension) return EndStartSuspension(session);
  if (reason == kSharingSuspension || reason.starts_with(kUncheckedRestorePrefix)) {
    return EndSharingSuspension(session, reason);
  }
  if (reason.starts_with(kReasonPrefix)) {
    RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
    RIDGEWAY_RETURN_IF_ERROR(
        CancelLocationsOfExistingFiles(session, GetEndsAtSuspension(queues, reason)));
  }
  return ResumeGarbageDelivery(session, reason);
}

}  // namespace ridgeway
