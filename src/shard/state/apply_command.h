#pragma once

#include <optional>
#include <string_view>

#include "shard/state/conflict.h"

namespace ridgeway {

struct CommandResult {
  pb::ShardReply reply;
  std::optional<Conflict> conflict;  // Set with some replies whose outcome is CONFLICT.

  static CommandResult FromOutcome(pb::ShardReply::Outcome outcome, std::string_view message = {});
  static CommandResult FromError(ErrorCode error, std::string_view message = {});
  static CommandResult FromConflict(Conflict conflict);
};

CommandResult ApplyCommand(ShardState& state, const pb::ShardCommand& command);

// apply_write.cc. A permanent remove_tree of a tree in the trash, which no client has sent.
CommandResult ApplyPurgeTrash(ShardState& state, uint64_t number);

// participant.cc
CommandResult ApplyPrepare(ShardState& state, const pb::Intent& intent);
CommandResult ApplyImportChunk(ShardState& state, const pb::ImportChunk& chunk);
// Adds the partitions at or below `prefix`, their boundaries, and all forwarding records, each
// without its prefix.
void DescribeSubtree(const Namespace& name_space, std::string_view prefix, pb::ShardReply& reply);
void AppendDirectoryRoutes(EntryId directory_id, const FragmentMap& fragments, RouteList& routes);

// resolution.cc
void ApplyResolve(ShardState& state, const pb::Resolve& resolve);

// decision.cc. ApplyDecide replies OK if the transaction is committed.
CommandResult ApplyBeginExport(ShardState& state, const pb::MigrateRequest& request);
CommandResult ApplyDecide(ShardState& state, const pb::Decide& decide);
void ApplyFinish(ShardState& state, const pb::Finish& finish);
WriteResult GetWriteResult(const pb::Decide& decide);

// garbage_commands.cc
CommandResult ApplyGarbageCommand(ShardState& state, const pb::GarbageCommand& command);

// quota_commands.cc
CommandResult ApplyQuotaCommand(ShardState& state, const pb::QuotaCommand& command);
// Returns false if a quota of the directory `path` needs a boundary for which there is no room.
bool HasRoomForQuota(const Namespace& name_space, std::string_view path);

// repair.cc. ApplyRepair stops at the first repair that meets a conflict.
void ApplyBeginRecovery(ShardState& state, const pb::BeginRecovery& begin);
CommandResult ApplyRepair(ShardState& state, const pb::RepairRequest& request);

// partition_commands.cc
CommandResult ApplySplit(ShardState& state, const pb::SplitRequest& request);
CommandResult ApplySplitAndExport(ShardState& state, const pb::SplitAndExport& request);
CommandResult ApplyMerge(ShardState& state, const pb::MergeRequest& request);
CommandResult ApplyDelegateSource(ShardState& state, const pb::DelegateSource& request);
void ApplyEnableBoundaryMerging(ShardState& state);
CommandResult ApplyMergeRenamedDirectory(ShardState& state, EntryId directory_id);
CommandResult ApplyUpdateHints(ShardState& state, const pb::UpdateHints& update);

}  // namespace ridgeway
