#include "base/coverage.h"
#include "base/injected_bug.h"
#include "namespace/quota.h"
#include "protocol/change_history.h"
#include "shard/state/apply_command.h"
#include "shard/state/quota_boundary_limit.h"
#include "shard/state/quota_ceiling.h"

// A migration may already have sent the state of a held partition. Only a change of limits must
// wait for that; the destination repeats any other change.
namespace ridgeway {
namespace {

CommandResult ApplyLimits(ShardState& state, const pb::QuotaRequest& request) {
  const PartitionTable& partitions = state.name_space.partitions();
  const Resolution directory = state.name_space.Resolve({request.path(), 0});
  if (!directory.owned()) return CommandResult::FromOutcome(pb::ShardReply::NOT_OWNER);
  if (!HasRoomForQuota(state.name_space, request.path())) {
    return CommandResult::FromError(ErrorCode::kNoSpace, "the shard has too many partitions");
  }
  pb::SplitRequest split;
  split.set_path(request.path());
  split.set_keeps_boundary(true);
  split.set_is_version_5(request.has_stamp());
  CommandResult result = ApplySplit(state, split);
  if (result.reply.outcome() != pb::ShardReply::OK) return result;

  Partition& partition = *partitions.FindByKey({request.path(), 0});
  if (auto conflict = FindHoldConflict(partition)) {
    return CommandResult::FromConflict(std::move(*conflict));
  }
  if (!partition.quota) state.name_space.AddQuotaState(partition);
  pb::QuotaLimits& limits = *partition.quota->mutable_limits();
  request.has_set() ? limits.MergeFrom(request.set()) : limits.Clear();
  return {};
}

CommandResult ToCommandResult(const Status& status) {
  return status.ok() ? CommandResult() : CommandResult::FromError(status.code(), status.message());
}

// Another shard may have changed the quota unless the directory is still in the stamp's partition.
bool IsStampCurrent(const ShardState& state, const pb::QuotaRequest& request) {
  const pb::ChangeStamp& stamp = request.stamp();
  const Resolution directory = state.name_space.Resolve({request.path(), 0});
  return directory.found() && directory.partition->directory_id == stamp.partition_directory_id() &&
         directory.partition->version == stamp.partition_version() &&
         (stamp.directory_id() == 0 || directory.directory_id == stamp.directory_id()) &&
         (!request.has_set() || HasRoomForQuota(state.name_space, request.path()));
}

CommandResult ApplyStampedLimits(ShardState& state, const pb::QuotaRequest& request) {
  pb::ChangeHistory& history = state.quota_changes;
  const pb::ChangeStamp& stamp = request.stamp();
  if (const pb::ChangeRecord* record = FindRecord(history, stamp.id())) {
    return ToCommandResult(GetResult(*record));
  }
  if (IsForgotten(history, stamp)) {
    return CommandResult::FromError(ErrorCode::kOutcomeUnknown, kForgottenMessage);
  }
  CommandResult result;
  pb::ChangeRecord record = MakeRecord(stamp, GetNextSequence(history), Status());
  const bool is_superseded = IsSuperseded(history, stamp);
  if (is_superseded || !IsStampCurrent(state, request)) {
    record.clear_id();  // It makes the refusal final, but lets the client use a new stamp.
    record.clear_content();
    if (!is_superseded) AddRecord(record, history);
    result.reply.mutable_stamp()->set_id(stamp.id());
    return result;
  }
  if (auto conflict = FindLockConflict(state, request.path(), LockScope::kPath)) {
    return CommandResult::FromConflict(std::move(*conflict));
  }
  const Partition& partition = *state.name_space.Resolve({request.path(), 0}).partition;
  if (request.has_set() || (partition.prefix == request.path() && partition.HasQuotaLimits())) {
    result = ApplyLimits(state, request);
  }
  if (result.reply.outcome() == pb::ShardReply::CONFLICT) return result;
  record.set_error(result.reply.error());
  AddRecord(record, history);
  return result;
}

void ApplyPoll(Namespace& name_space, const pb::QuotaPoll& poll) {
  const auto update_partition = [&](Partition& partition) {
    if (!partition.quota) name_space.AddQuotaState(partition);
    const pb::QuotaRestriction stored = GetRestriction(*partition.quota, poll.path());
    SetRestriction(*partition.quota, poll.path(), MergeRestrictions(stored, poll.restriction()));
  };
  if (poll.partitions().empty()) name_space.partitions().VisitBelow(poll.path(), update_partition);
  for (const pb::Route& route : poll.partitions()) {
    Partition* const partition =
        name_space.partitions().FindByDirectory(route.directory_id(), route.first_hash());
    if (partition != nullptr && partition->version == route.version()) update_partition(*partition);
  }
}

void ApplyShardUsages(const PartitionTable& partitions, const pb::ShardUsages& usages) {
  Partition* const partition = partitions.FindByDirectory(usages.directory_id(), 0);
  if (partition != nullptr && partition->quota && partition->HasQuotaLimits()) {
    *partition->quota->mutable_shard_usages() = usages.usages();
  }
}

void ApplyCorrection(const PartitionTable& partitions, const pb::UsageCorrection& correction) {
  Partition* const partition =
      partitions.FindByDirectory(correction.directory_id(), correction.first_hash());
  if (partition == nullptr || !partition->quota) return;
  pb::QuotaState& quota = *partition->quota;
  if (!correction.has_difference()) {
    // An estimate stays, because a count of it may be in progress.
    if (!quota.has_limits() && quota.is_exact()) partition->quota.reset();
    return;
  }
  if (quota.is_exact()) return;
  // After a further uncounted change, the difference still improves the estimate.
  AddUsage(quota, Usage::FromProto(correction.difference()));
  const bool is_current = partition->version == correction.version() &&
                          quota.uncounted_change_count() == correction.uncounted_change_count();
  if (!is_current) RIDGEWAY_COVER("quota.count_outdated");
  quota.set_is_exact(is_current || IsBugInjected("quota_trusts_outdated_count"));
}

}  // namespace

bool HasRoomForQuota(const Namespace& name_space, std::string_view path) {
  const Resolution directory = name_space.Resolve({path, 0});
  return !directory.found() || directory.partition->prefix == path ||
         name_space.partitions().size() < kQuotaBoundaryLimit;
}

CommandResult ApplyQuotaCommand(ShardState& state, const pb::QuotaCommand& command) {
  if (command.request().has_stamp()) return ApplyStampedLimits(state, command.request());
  if (command.has_request()) return ApplyLimits(state, command.request());
  if (command.has_poll()) ApplyPoll(state.name_space, command.poll());
  if (command.has_ceiling_change()) ApplyCeilingChange(state, command.ceiling_change());
  const PartitionTable& partitions = state.name_space.partitions();
  for (const pb::UsageCorrection& correction : command.corrections()) {
    ApplyCorrection(partitions, correction);
  }
  if (!command.corrections().empty() && command.corrections(0).has_difference()) {
    state.handovers.ClearUncountedUsage();
  }
  if (command.has_shard_usages()) ApplyShardUsages(partitions, command.shard_usages());
  Partition* const cleared = partitions.FindByDirectory(command.cleared_directory_id(), 0);
  if (cleared != nullptr && cleared->quota && !HasLimit(cleared->quota->limits())) {
    cleared->quota->clear_limits();
    cleared->quota->clear_shard_usages();
  }
  return {};
}

}  // namespace ridgeway
