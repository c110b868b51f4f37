#include <algorithm>
#include <bit>

#include "base/attribute_block.h"
#include "base/coverage.h"
#include "base/injected_bug.h"
#include "shard/recovery/suspension.h"
#include "shard/state/apply_command.h"

namespace ridgeway {
namespace {

bool IsBitSet(std::string_view bits, uint64_t index) {
  return index / 8 < bits.size() && (static_cast<uint8_t>(bits[index / 8]) >> index % 8 & 1) != 0;
}

// The reply's id is the number of queued locations.
CommandResult ApplySweep(ShardState& state, const pb::SweepCommand& sweep) {
  EntryStore& store = state.name_space.store();
  if ((sweep.incarnation() != state.recovery.incarnation() ||
       store.garbage_queue().is_suspended() ||
       sweep.suspension_count() != store.garbage_queue().header().suspension_count()) &&
      !IsBugInjected("sweep_ignores_suspension")) {
    return CommandResult::FromError(
        ErrorCode::kVersionMismatch,
        "a restore, an import or a recovery has started during the sweep; repeat it");
  }
  const auto is_unreferenced = [&](uint64_t sequence) {
    return IsBitSet(sweep.unreferenced_bits(), sequence - sweep.range().first());
  };
  CommandResult result;
  result.reply.set_id(
      store.SweepCandidates(sweep.range().first(), sweep.range().end(), is_unreferenced));
  return result;
}

CommandResult MakeResetError() {
  RIDGEWAY_COVER("garbage.verification_reset");
  return CommandResult::FromError(ErrorCode::kVersionMismatch,
                                  "a suspension, new settings or another verification intervened");
}

CommandResult ApplyBeginVerification(GarbageQueue& queue, const pb::BeginVerification& begin) {
  if (queue.is_suspended() || begin.settings_version() != queue.header().settings().version() ||
      begin.suspension_count() != queue.header().suspension_count()) {
    return MakeResetError();
  }
  queue.BeginVerification(begin.id(), begin.due_end());
  return {};
}

CommandResult ApplyFinishVerification(EntryStore& store, const pb::FinishVerification& finish,
                                      int64_t release_time_us) {
  GarbageQueue& queue = store.garbage_queue();
  const pb::GarbageQueueHeader& header = queue.header();
  const pb::SequenceRange& page = finish.page();
  if (header.verification_id() == 0 || finish.id() != header.verification_id())
    return MakeResetError();
  if (page.end() <= header.verified_end()) return {};
  bool skips_entries = false;
  queue.Scan(header.verified_end(), page.first(), store.tree(),
             [&](uint64_t, std::span<const Location>) { return !(skips_entries = true); });
  if (skips_entries || page.end() > header.max_due_end()) {
    return CommandResult::FromError(ErrorCode::kInvalidArgument,
                                    "the verified page is out of order");
  }
  if (!finish.held_bits().empty()) {
    RIDGEWAY_COVER("garbage.held_entry_removed");
    const auto is_held = [&](uint64_t sequence) {
      return IsBitSet(finish.held_bits(), sequence - page.first());
    };
    // A collector may have read these before a reset, which an import or a recovery must know.
    std::vector<Location> delivered;
    queue.Scan(page.first(), std::min(page.end(), header.deliverable_end()), store.tree(),
               [&](uint64_t sequence, std::span<const Location> locations) {
                 for (const Location& location : locations) {
                   if (is_held(sequence++)) delivered.push_back(location);
                 }
                 return true;
               });
    queue.RecordFreedLocations(delivered, release_time_us);
    store.RemoveQueuedLocationsIf(page.first(), page.end(), is_held);
  }
  queue.RaiseVerifiedEnd(page.end());
  return {};
}

CommandResult ApplyQueueCandidates(EntryStore& store, const pb::QueueCandidates& command) {
  RIDGEWAY_COVER("sweep.held_candidate_queued");
  const pb::SequenceRange& page = command.page();
  size_t expected_count = 0;
  for (const char byte : command.queued_bits())
    expected_count += std::popcount(static_cast<uint8_t>(byte));
  const auto is_queued = [&](uint64_t sequence) {
    return IsBitSet(command.queued_bits(), sequence - page.first());
  };
  if (store.QueueCandidates(page.first(), page.end(), is_queued) == expected_count) return {};
  return CommandResult::FromError(ErrorCode::kVersionMismatch,
                                  "a sweep has removed a candidate since the cut");
}

// Without timestamps, the backlog waits until the leader has dated it again. The skipped sequence
// puts its delivery after the position of each earlier backup, which a restore then refuses.
void RestartBacklogDelay(EntryStore& store) {
  if (store.garbage_queue().header().location_count() == 0) return;
  store.garbage_queue().ClearTimestamps();
  store.garbage_queue().ResetVerification();
  store.SkipGarbageSequences(1);
}

}  // namespace

CommandResult ApplyGarbageCommand(ShardState& state, const pb::GarbageCommand& command) {
  EntryStore& store = state.name_space.store();
  GarbageQueue& queue = store.garbage_queue();
  switch (command.kind_case()) {
    case pb::GarbageCommand::kConfigure:
      queue.Configure(command.configure());
      break;
    case pb::GarbageCommand::kSuspend:
      if (queue.Suspend(command.suspend(), command.records_start(), command.fence_id())) break;
      return CommandResult::FromError(
          ErrorCode::kNoSpace,
          "the garbage queue has too many suspensions, or the reason is too long");
    case pb::GarbageCommand::kResume:
      // A suspension can also start by a migration or a recovery, but it ends only here.
      if (state.feature_version >= kAttributeFeatureVersion) queue.CountSuspension();
      queue.Resume(command.resume());
      if (command.resume() == kDelayRestartReason &&
          state.feature_version >= kDelayRestartFeatureVersion) {
        RestartBacklogDelay(store);
      }
      break;
    case pb::GarbageCommand::kAcknowledge: {
      const uint64_t first = command.acknowledge().first();
      const uint64_t end = std::min(command.acknowledge().end(), queue.header().deliverable_end());
      if (command.records_freed_locations()) {
        queue.RecordFreedLocations(first, end, command.release_time_us(), store.tree());
      } else {
        queue.ClearUnrecordedReleaseTime();
      }
      store.RemoveQueuedLocations(first, end);
      break;
    }
    case pb::GarbageCommand::kCancel:
      for (const pb::SequenceRange& range : command.cancel().ranges()) {
        store.RemoveQueuedLocations(range.first(), range.end());
      }
      break;
    case pb::GarbageCommand::kSweep:
      return ApplySweep(state, command.sweep());
    case pb::GarbageCommand::kInherit:
      queue.InheritDeliveries(command.inherit());
      break;
    case pb::GarbageCommand::kAddTimestamp:
      queue.AddTimestamp(command.add_timestamp());
      break;
    case pb::GarbageCommand::kRaiseDeliverableEnd:
      // A reset may have preceded the command in the log.
      queue.RaiseDeliverableEnd(
          state.feature_version >= kVerifiedGarbageFeatureVersion
              ? std::min(command.raise_deliverable_end(), queue.header().verified_end())
              : command.raise_deliverable_end());
      break;
    case pb::GarbageCommand::kBeginVerification:
      return ApplyBeginVerification(queue, command.begin_verification());
    case pb::GarbageCommand::kFinishVerification:
      return ApplyFinishVerification(store, command.finish_verification(),
                                     command.release_time_us());
    case pb::GarbageCommand::kQueueCandidates:
      return ApplyQueueCandidates(store, command.queue_candidates());
    case pb::GarbageCommand::kDateUnrecordedLocations:
      queue.DateUnrecordedLocations(command.date_unrecorded_locations());
      break;
    case pb::GarbageCommand::KIND_NOT_SET:
      break;
  }
  return {};
}

}  // namespace ridgeway
