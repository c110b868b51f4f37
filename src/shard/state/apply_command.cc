#include "shard/state/apply_command.h"

#include "base/check.h"
#include "protocol/change_history.h"
#include "shard/garbage/release_tracker.h"

namespace ridgeway {
namespace {

CommandResult ApplyExportStep(ShardState& state, uint64_t number, bool hold) {
  Partition* partition = state.FindExportedPartition(number);
  if (partition == nullptr) return CommandResult::FromOutcome(pb::ShardReply::CONFLICT);
  partition->outgoing.held = hold;
  return {};
}

// Returns false if the step is of a command that a later one has replaced.
bool AdmitStep(const pb::ChangeStamp& stamp, pb::ChangeHistory& history) {
  if (stamp.sequence() == 0) return true;
  if (IsForgotten(history, stamp) || IsSuperseded(history, stamp)) return false;
  const pb::ChangeRecord* const record = FindRecord(history, stamp.id());
  if (stamp.id() != 0 && (record == nullptr || record->subject() != stamp.subject())) {
    AddRecord(MakeRecord(stamp, stamp.sequence() - 1, std::nullopt), history);
  }
  return true;
}

}  // namespace

CommandResult CommandResult::FromOutcome(pb::ShardReply::Outcome outcome,
                                         std::string_view message) {
  CommandResult result;
  result.reply.set_outcome(outcome);
  result.reply.set_message(std::string(message));
  return result;
}

CommandResult CommandResult::FromError(ErrorCode error, std::string_view message) {
  CommandResult result = FromOutcome(pb::ShardReply::FAILED, message);
  result.reply.set_error(static_cast<uint32_t>(error));
  return result;
}

CommandResult CommandResult::FromConflict(Conflict conflict) {
  CommandResult result =
      FromOutcome(pb::ShardReply::CONFLICT, "a transaction or a migration locks the path");
  result.conflict = std::move(conflict);
  return result;
}

CommandResult ApplyCommand(ShardState& state, const pb::ShardCommand& command) {
  if (!AdmitStep(command.stamp(), state.command_steps)) {
    return CommandResult::FromError(ErrorCode::kOutcomeUnknown, kSupersededMessage);
  }
  switch (command.kind_case()) {
    case pb::ShardCommand::kPrepare:
      return ApplyPrepare(state, command.prepare());
    case pb::ShardCommand::kImportChunk:
      return ApplyImportChunk(state, command.import_chunk());
    case pb::ShardCommand::kResolve:
      ApplyResolve(state, command.resolve());
      break;
    case pb::ShardCommand::kResolveBatch:
      for (const pb::Resolve& resolve : command.resolve_batch().resolves())
        ApplyResolve(state, resolve);
      break;
    case pb::ShardCommand::kDecide:
      return ApplyDecide(state, command.decide());
    case pb::ShardCommand::kFinish:
      ApplyFinish(state, command.finish());
      break;
    case pb::ShardCommand::kBeginExport:
      return ApplyBeginExport(state, command.begin_export());
    case pb::ShardCommand::kBeginCut: {
      CommandResult result;
      // As the oldest transaction it waits for every lock, and never dies.
      result.reply.set_id(state.BeginTransaction(0).id().number());
      return result;
    }
    case pb::ShardCommand::kBeginRecovery:
      ApplyBeginRecovery(state, command.begin_recovery());
      break;
    case pb::ShardCommand::kRepair:
      return ApplyRepair(state, command.repair());
    case pb::ShardCommand::kStartCopy:
      return ApplyExportStep(state, command.start_copy(), /*hold=*/false);
    case pb::ShardCommand::kHoldExport:
      return ApplyExportStep(state, command.hold_export(), /*hold=*/true);
    case pb::ShardCommand::kSplit:
      return ApplySplit(state, command.split());
    case pb::ShardCommand::kSplitAndExport:
      return ApplySplitAndExport(state, command.split_and_export());
    case pb::ShardCommand::kMerge:
      return ApplyMerge(state, command.merge());
    case pb::ShardCommand::kDelegateSource:
      return ApplyDelegateSource(state, command.delegate_source());
    case pb::ShardCommand::kEnableBoundaryMerging:
      ApplyEnableBoundaryMerging(state);
      break;
    case pb::ShardCommand::kMergeRenamedDirectory:
      return ApplyMergeRenamedDirectory(state, command.merge_renamed_directory());
    case pb::ShardCommand::kUpdateHints:
      return ApplyUpdateHints(state, command.update_hints());
    case pb::ShardCommand::kDropForwarding: {
      const pb::Route& route = command.drop_forwarding();
      state.name_space.RemoveForwarding(route.directory_id(), GetRange(route), route.version());
      break;
    }
    case pb::ShardCommand::kRaiseIdBase:
      state.name_space.RaiseIdBase(command.raise_id_base());
      break;
    case pb::ShardCommand::kReclaimEntryCount: {
      const ReleaseTracker releases(state);
      state.name_space.store().Reclaim(
          command.reclaim_entry_count(), [&](ReleaseOwner owner, uint64_t first_sequence) {
            state.garbage_attribution.AddRelease(owner, first_sequence,
                                                 state.name_space.store().garbage_queue().header());
            releases.AttributeCandidates(owner);
          });
      break;
    }
    case pb::ShardCommand::kRaiseMaxKnownShard:
      state.max_known_shard = std::max(state.max_known_shard, command.raise_max_known_shard());
      break;
    case pb::ShardCommand::kRaiseFeatureVersion:
      state.feature_version = std::max(state.feature_version, command.raise_feature_version());
      if (state.feature_version >= kFeedHistoryFeatureVersion) state.changes.StartHistory();
      if (state.feature_version >= kRecordsByWidthFeatureVersion) {
        state.name_space.store().EnableRecordsByWidth();
      }
      break;
    case pb::ShardCommand::kRaiseChangeFeedEpoch:
      state.changes.RaiseEpoch(command.raise_change_feed_epoch(), command.change_feed_seed());
      break;
    case pb::ShardCommand::kAddTrashTimestamp:
      state.name_space.AddTrashTimestamp(command.add_trash_timestamp().end_sequence(),
                                         command.add_trash_timestamp().wall_time_us());
      break;
    case pb::ShardCommand::kPurgeTrashNumber:
      return ApplyPurgeTrash(state, command.purge_trash_number());
    case pb::ShardCommand::kGarbage: {
      const ReleaseTracker releases(state);
      CommandResult result = ApplyGarbageCommand(state, command.garbage());
      releases.AttributeSweptCandidates();
      return result;
    }
    case pb::ShardCommand::kQuota:
      return ApplyQuotaCommand(state, command.quota());
    case pb::ShardCommand::kReleaseResults:
      for (const pb::ClientWrite& write : command.release_results().lowest_writes()) {
        state.retries.ReleaseRecords({write.client_high(), write.client_low()}, write.sequence());
      }
      break;
    case pb::ShardCommand::kWatermarkUs:
      state.retries.AdvanceWatermark(command.watermark_us());
      state.fences.RemoveExpired(command.watermark_us());
      break;
    case pb::ShardCommand::KIND_NOT_SET:
      // The replica has reported it instead.
      RIDGEWAY_CHECK(command.kind_case() != pb::ShardCommand::KIND_NOT_SET);
  }
  return {};
}

}  // namespace ridgeway
