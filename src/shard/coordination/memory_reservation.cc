#include "shard/coordination/memory_reservation.h"

namespace ridgeway {

bool TryReserveMemory(const ShardContext& context, const pb::ShardRequest& request) {
  MemoryBudget& budget = context.node.memory_budget;
  const bool may_grow = context.node.space_level == SpaceLevel::kAllWrites;
  const pb::ShardCommand& command = request.command();
  const pb::DestinationIntent& destination = command.prepare().destination();
  if (command.prepare().has_staged() || destination.has_stream()) {
    return may_grow && budget.TryReserveGrowth(request.entry_bytes() + command.ByteSizeLong());
  }
  // The stated size of a migration is an estimate, and its partition grows during the copy.
  if (const pb::Intent* import =
          command.has_import_chunk() ? context.state.intents.import() : nullptr;
      import != nullptr && import->id() == command.import_chunk().intent_id()) {
    return may_grow && budget.TryReserveGrowth(command.ByteSizeLong());
  }
  // A directory with hints keeps its boundary, and brings only its own entry.
  if (destination.entries().empty() || !destination.hints().empty()) return true;
  return context.node.space_level < SpaceLevel::kRemovalsOnly &&
         budget.TryReserveForRename(destination.entries().size());
}

}  // namespace ridgeway
