#include "cli/garbage/restore_guard.h"

#include <absl/time/clock.h>

#include <random>

#include "base/check.h"
#include "base/errors.h"
#include "cli/output.h"

namespace ridgeway {
namespace {

Status MakeRefusal(std::string_view cause) {
  return MakeArgumentError(
      "{}, so the data of the backup's deleted files may have been freed; use a newer backup, or "
      "pass --accept-freed-data and verify the data of the restored files",
      cause);
}

// The positions of another cluster say nothing about this one's queues.
Result<pb::GarbagePositions> GetLocalPositions(Session& session,
                                               const pb::BackupMetadata& metadata) {
  RIDGEWAY_ASSIGN_OR_RETURN(status, session.GetClusterStatus());
  return status.cluster_id() == metadata.cluster_id() ? metadata.garbage() : pb::GarbagePositions();
}

// Needs no clock: a file of the backup releases its locations after the backup's position.
Status CheckNothingWasDelivered(const GarbageReplies& queues,
                                const pb::GarbagePositions& positions) {
  for (const pb::GarbageReply& queue : queues) {
    if (queue.header().deliverable_end() <= GetStartSequence(positions, queue.shard())) continue;
    return MakeRefusal(
        fmt::format("shard {} has delivered garbage that is newer than the backup", queue.shard()));
  }
  return {};
}

// The only check for a cluster that is lost.
Status CheckAge(const pb::GarbagePositions& positions, const pb::GarbageSettings& settings) {
  const absl::Duration age = absl::Now() - absl::FromUnixMicros(positions.wall_time_us());
  if (!settings.enabled() || positions.wall_time_us() == 0 ||
      age < absl::Seconds(settings.delay_s()))
    return {};
  return MakeRefusal(
      fmt::format("the backup is {:.0f} s old, and the delay of the garbage queue is {} s",
                  absl::ToDoubleSeconds(age), settings.delay_s()));
}

}  // namespace

Result<pb::GarbagePositions> CollectGarbagePositions(Session& session) {
  pb::GarbagePositions positions;
  positions.set_wall_time_us(absl::ToUnixMicros(absl::Now()));
  RIDGEWAY_ASSIGN_OR_RETURN(queues, PollGarbageQueues(session));
  *positions.mutable_settings() = GetNewestSettings(queues);
  for (const pb::GarbageReply& queue : queues) {
    (*positions.mutable_next_sequences())[queue.shard()] = queue.header().next_sequence();
  }
  return positions;
}

Status CheckBackupIsRestorable(Session& session, const pb::BackupMetadata& metadata,
                               bool accepts_freed_data) {
  if (accepts_freed_data) return {};
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  RIDGEWAY_ASSIGN_OR_RETURN(positions, GetLocalPositions(session, metadata));
  const bool is_same_cluster = positions.wall_time_us() != 0;
  RIDGEWAY_RETURN_IF_ERROR(CheckAge(metadata.garbage(), is_same_cluster
                                                            ? GetNewestSettings(queues)
                                                            : metadata.garbage().settings()));
  return CheckNothingWasDelivered(queues, positions);
}

Status CancelQueuedLocations(Session& session, const pb::BackupMetadata& metadata,
                             LocationPredicate is_restored, bool accepts_freed_data) {
  RIDGEWAY_ASSIGN_OR_RETURN(initial_queues, DescribeGarbageQueues(session));
  if (GetNewestSettings(initial_queues).version() == 0) return {};
  RIDGEWAY_ASSIGN_OR_RETURN(positions, GetLocalPositions(session, metadata));
  // Concurrent restores must not end each other's suspension.
  const std::string reason = fmt::format("restore-{:08x}", std::random_device()());
  Status status = [&]() -> Status {
    RIDGEWAY_RETURN_IF_ERROR(SuspendGarbageDelivery(session, reason));
    RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
    if (!accepts_freed_data) RIDGEWAY_RETURN_IF_ERROR(CheckNothingWasDelivered(queues, positions));
    return CancelLiveLocations(session, is_restored, positions).status();
  }();
  const Status resumption = ResumeGarbageDelivery(session, reason);
  if (!resumption.ok()) PrintMessage("warning: " + resumption.message());
  return status;
}

Status RestoreGarbageSettings(Session& session, const pb::BackupMetadata& metadata) {
  const pb::GarbageSettings& settings = metadata.garbage().settings();
  if (!settings.enabled()) return {};
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  if (GetNewestSettings(queues).version() != 0) return {};
  PrintMessage("enabling the garbage queue, as in the backup; start a collector for this cluster");
  return ConfigureGarbageQueues(session, /*enabled=*/true, settings.delay_s());
}

}  // namespace ridgeway
