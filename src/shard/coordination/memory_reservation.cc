#include "shard/coordination/memory_reservation.h"

#include "base/coverage.h"
#include "shard/state/apply_command.h"

namespace ridgeway {
namespace {

constexpr uint64_t kTypicalPageBytes = 2 << 10;

// The measured peak of a node, over its partitions, the controller's state and log, the cluster
// map, its indexes, and the messages between them.
constexpr uint64_t kPrefixCopyCount = 20;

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

}  // namespace

std::optional<pb::ShardReply> ReserveMemory(const ShardContext& context,
                                            const pb::ShardRequest& request) {
  if (TryReserveMemory(context, request)) return std::nullopt;
  const ReplicaContext& node = context.node;
  const pb::ShardCommand& command = request.command();
  const bool fits_eventually =
      (node.space_level == SpaceLevel::kAllWrites || node.delays_growth) &&
      request.entry_bytes() + command.ByteSizeLong() < node.memory_budget.eventual_growth_bytes;
  // A renamed directory keeps its boundary instead of waiting.
  if (!fits_eventually || command.prepare().destination().records_nesting()) {
    RIDGEWAY_COVER("shard.entries_refused_for_space");
    return CommandResult::FromError(ErrorCode::kNoSpace,
                                    "the destination is short of memory or disk")
        .reply;
  }
  // The chunks of a migration wait, so that the trash is purged only as they fill the memory.
  if (command.prepare().has_staged() && !command.prepare().staged().has_inline_entries()) {
    return std::nullopt;
  }
  // A hot directory's few entries cannot wait during their hold.
  if (command.prepare().has_staged() &&
      node.memory_budget.TryReserveForRename(command.ByteSizeLong())) {
    return std::nullopt;
  }
  RIDGEWAY_COVER("trash.entries_wait_for_purge");
  pb::ShardReply reply =
      CommandResult::FromOutcome(pb::ShardReply::CONFLICT, "the destination is freeing memory")
          .reply;
  reply.set_awaits_memory(true);
  return reply;
}

bool TryReserveWriteMemory(const ShardContext& context, const Request& request,
                           size_t encoded_bytes, size_t unapplied_count, size_t entry_bytes) {
  // A small write of a wide file copies all its locations into its result and a migration's
  // effects.
  if (unapplied_count * entry_bytes > 2 * context.node.request_queue_bytes) {
    RIDGEWAY_COVER("memory.write_waits_for_wide_entries");
    return false;
  }
  const uint64_t page_bytes = std::max<uint64_t>(kTypicalPageBytes, entry_bytes);
  const EntryTree& tree = context.state.name_space.tree();
  const auto exceeds_pinned_limit = [&] {
    return tree.HasCopy() &&
           tree.GetPinnedBytes() + unapplied_count * page_bytes > context.node.max_pinned_bytes;
  };
  if (exceeds_pinned_limit()) context.drop_all_scans();
  if (exceeds_pinned_limit()) {
    RIDGEWAY_COVER("memory.write_waits_for_pinned_pages");
    return false;
  }
  MemoryBudget& budget = context.node.memory_budget;
  const bool is_create =
      request.operation == Operation::kCreate || request.operation == Operation::kMkdir;
  const bool may_grow = (is_create && context.node.space_level == SpaceLevel::kAllWrites) ||
                        request.operation == Operation::kUpdate ||
                        request.operation == Operation::kRename;
  return !may_grow || budget.write_bytes == 0 || budget.TryReserveForWrite(encoded_bytes);
}

bool TryReserveRouteMemory(const ReplicaContext& node, uint64_t prefix_bytes) {
  const uint64_t byte_count = kPrefixCopyCount * prefix_bytes;
  if (byte_count > node.route_allowance_bytes) return false;
  node.route_allowance_bytes -= byte_count;
  return true;
}

}  // namespace ridgeway
