#include <algorithm>

#include "shard/state/apply_command.h"

namespace ridgeway {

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
      queue.Resume(command.resume());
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
    case pb::GarbageCommand::kAddTimestamp:
      queue.AddTimestamp(command.add_timestamp());
      break;
    case pb::GarbageCommand::kRaiseDeliverableEnd:
      queue.RaiseDeliverableEnd(command.raise_deliverable_end());
      break;
    case pb::GarbageCommand::kDateUnrecordedLocations:
      queue.DateUnrecordedLocations(command.date_unrecorded_locations());
      break;
    case pb::GarbageCommand::KIND_NOT_SET:
      break;
  }
  return {};
}

}  // namespace ridgeway
