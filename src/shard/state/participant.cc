#include "base/check.h"
#include "base/coverage.h"
#include "base/injected_bug.h"
#include "base/path.h"
#include "namespace/directory_change.h"
#include "namespace/effects.h"
#include "namespace/moved_entries.h"
#include "namespace/nesting.h"
#include "namespace/quota.h"
#include "namespace/shared_files.h"
#include "shard/cut/scan_cuts.h"
#include "shard/recovery/suspension.h"
#include "shard/state/apply_command.h"
#include "shard/state/change_recording.h"
#include "shard/state/import_collision.h"
#include "shard/state/quota_ceiling.h"

// The prepare step of each kind of intent. A repeated prepare returns the existing intent.
namespace ridgeway {
namespace {

// Of all open streams to one shard. They then finish well within a migration's hold.
constexpr uint32_t kMaxIncomingChunkCount = 4 * kMaxStreamChunkCount;

// A transaction whose entries were declined prepares again, and a duplicate of its first prepare
// may have succeeded in between.
const pb::Intent* FindSameIntent(const ShardState& state, const pb::Intent& intent) {
  for (const pb::Intent* existing : state.intents.FindByTransaction(intent.transaction())) {
    if (existing->kind_case() == intent.kind_case() &&
        existing->destination().has_stream() == intent.destination().has_stream() &&
        (existing->destination().hints().empty() == intent.destination().hints().empty() ||
         IsBugInjected("boundary_prepare_matches_carried_intent")) &&
        existing->subtree().action() == intent.subtree().action()) {
      return existing;
    }
  }
  return nullptr;
}

bool CanAcceptStream(const ShardState& state, const pb::StreamSize& stream) {
  uint32_t chunk_count = stream.chunk_count();
  for (const auto& [id, intent] : state.intents.intents()) {
    chunk_count += intent.destination().stream().chunk_count();
  }
  return chunk_count <= kMaxIncomingChunkCount;
}

pb::Intent ReserveStreamKeys(Namespace& name_space, pb::Intent intent) {
  if (intent.destination().has_stream()) {
    pb::GarbageRange& root = *intent.mutable_destination()->mutable_staged()->mutable_root();
    root.set_directory_key(name_space.AllocateIds(intent.destination().stream().directory_count()));
    root.set_last_hash(kMaxNameHash);
  }
  return intent;
}

CommandResult CheckDestination(const ShardState& state, const pb::Intent& intent, bool is_new) {
  const pb::DestinationIntent& destination = intent.destination();
  if (auto conflict =
          FindLockConflict(state, destination.path(), LockScope::kSubtree, intent.transaction())) {
    return CommandResult::FromConflict(std::move(*conflict));
  }
  EntrySlot slot;
  state.name_space.FindEntry(destination.path(), slot);
  if (!slot.parent.owned()) {
    const uint64_t hash_seed = state.name_space.hash_seed();
    const pb::Intent* import = state.intents.FindPreparedImport(
        hash_seed, GetEntryRouteKey(hash_seed, destination.path()));
    return import != nullptr ? CommandResult::FromConflict(ImportConflict{import->id()})
                             : CommandResult::FromOutcome(pb::ShardReply::NOT_OWNER);
  }
  // It must not wait: the hold may itself wait for this transaction's source intent.
  if (is_new && slot.parent.partition->outgoing.held) {
    RIDGEWAY_COVER("shard.prepare_meets_hold");
    return CommandResult::FromOutcome(pb::ShardReply::CONFLICT);
  }

  std::optional<EntryType> source_type;
  if (!destination.entries().empty()) {
    source_type = GetMovedEntry(destination.entries()).attributes.type;
  }
  const ErrorCode error =
      CheckRename(state.name_space, destination.source_path(), source_type, slot,
                  destination.replace(), destination.requires_directory());
  if (error != ErrorCode::kOk) return CommandResult::FromError(error);
  if (is_new && slot.parent.partition->quota) {
    const Entry moved = GetMovedEntry(destination.entries()).attributes;
    const ErrorCode quota_error =
        CheckRenameQuota(destination.source_path(), moved, slot,
                         /*is_before_version_5=*/!destination.has_usage());
    if (quota_error != ErrorCode::kOk) return CommandResult::FromError(quota_error);
    if (auto conflict =
            FindQuotaConflict(state, *slot.parent.partition, GetRenameGrowth(moved, slot),
                              destination.source_path())) {
      return CommandResult::FromConflict(std::move(*conflict));
    }
  }
  if (is_new && destination.has_stream() && !CanAcceptStream(state, destination.stream())) {
    return CommandResult::FromError(ErrorCode::kUnavailable);
  }

  CommandResult result;
  if (slot.exists) {
    OmitSharedLocations(state.name_space.store(), slot.entry.attributes);
    AppendReplyEntry(slot.entry.attributes, *result.reply.mutable_replaced_entry(),
                     state.name_space.GetVersionBase(slot.entry.attributes.id));
  }
  if (slot.is_delegated()) {
    RIDGEWAY_COVER("shard.rename_replaces_delegated_directory");
    AppendDirectoryRoutes(slot.entry.attributes.id,
                          slot.parent.partition->GetBoundary(slot.path).hints,
                          *result.reply.mutable_boundary_hints());
  }
  if (!destination.hints().empty()) {
    *result.reply.mutable_quota()->mutable_inherited_restrictions() =
        ListInheritedRestrictions(state, *slot.parent.partition, destination.source_path());
  }
  return result;
}

std::optional<Conflict> FindSubtreeConflict(const ShardState& state, const pb::Intent& intent) {
  const pb::SubtreeIntent& subtree = intent.subtree();
  for (const std::string* path : {&subtree.prefix(), &subtree.new_prefix()}) {
    if (path->empty()) continue;
    if (auto conflict = FindLockConflict(state, *path, LockScope::kSubtree, intent.transaction(),
                                         subtree.skipped_shards())) {
      return conflict;
    }
  }

  for (const pb::Intent* import : state.intents.imports()) {
    if (std::ranges::count(subtree.skipped_shards(), import->transaction().coordinator()) > 0) {
      continue;
    }
    if (import->staged().has_prepared() &&
        HasPathPrefix(import->staged().prepared().route().prefix(), subtree.prefix())) {
      RIDGEWAY_COVER("shard.subtree_meets_prepared_import");
      return ImportConflict{import->id()};
    }
  }
  return std::nullopt;
}

// A partition that enters or leaves the trash then counts toward another limit.
bool HasPartitionSpace(const PartitionTable& partitions, const pb::SubtreeIntent& subtree) {
  if (IsTrashPath(subtree.new_prefix())) {
    return partitions.trash_size() < 2 * kMaxTrashPartitionCount;
  }
  return subtree.new_prefix().empty() || !IsTrashPath(subtree.prefix()) ||
         partitions.size() + partitions.FindBelow(subtree.prefix()).size() <=
             kMaxPartitionsPerShard + (subtree.is_version_5() ? 0 : kReservedPartitionCount) ||
         (subtree.is_version_5() && partitions.FindBelow(subtree.prefix()).empty());
}

// A sealed tree is never removed, and seals do not nest.
bool ViolatesSeal(const Namespace& name_space, const pb::SubtreeIntent& subtree) {
  const bool needs_unsealed_tree = subtree.action() == pb::SubtreeIntent::DESTROY ||
                                   subtree.action() == pb::SubtreeIntent::DESTROY_IF_EMPTY ||
                                   IsTrashPath(subtree.new_prefix()) ||
                                   subtree.change().seal_id() != 0;
  return needs_unsealed_tree && HasSealedPartition(name_space, subtree.prefix()) &&
         !IsBugInjected("removal_ignores_nested_seal");
}

bool HasHandover(const ShardState& state) {
  return std::ranges::any_of(state.name_space.partitions().FindBelow("/"),
                             [](const Partition* partition) { return partition->outgoing.held; });
}

CommandResult CheckSubtree(const ShardState& state, const pb::Intent& intent, bool is_new) {
  if (auto conflict = is_new ? FindSubtreeConflict(state, intent) : std::nullopt) {
    return CommandResult::FromConflict(std::move(*conflict));
  }
  const pb::SubtreeIntent& subtree = intent.subtree();
  // Verifications are frequent, and each would cancel a migration that has copied all its entries.
  if (is_new && subtree.verifies_garbage() && HasHandover(state)) {
    RIDGEWAY_COVER("garbage.verification_meets_handover");
    return CommandResult::FromOutcome(pb::ShardReply::CONFLICT);
  }
  if (subtree.action() == pb::SubtreeIntent::DESTROY_IF_EMPTY &&
      !IsBugInjected("skip_fragment_empty_check")) {
    for (const Partition* partition : state.name_space.partitions().FindBelow(subtree.prefix())) {
      if (!state.name_space.store().IsEmpty({partition->directory_key, partition->range})) {
        return CommandResult::FromError(ErrorCode::kNotEmpty);
      }
    }
  }
  if (ViolatesSeal(state.name_space, subtree))
    return CommandResult::FromError(ErrorCode::kReadOnly);
  if (is_new && !HasPartitionSpace(state.name_space.partitions(), subtree)) {
    // The trash makes room by itself, but a restore needs an operator's merges.
    return subtree.is_version_5() && !IsTrashPath(subtree.new_prefix())
               ? CommandResult::FromError(ErrorCode::kNoSpace)
               : CommandResult::FromOutcome(pb::ShardReply::CONFLICT);
  }
  if (is_new && subtree.limits_path_length() &&
      !CanRenamePartitions(
          state.name_space, subtree.prefix(), subtree.new_prefix(),
          subtree.is_version_5() ? NestingRules::kCurrent : NestingRules::kBeforeVersion5)) {
    return CommandResult::FromError(ErrorCode::kNameTooLong);
  }
  CommandResult result;
  DescribeSubtree(state.name_space, subtree.prefix(), result.reply);
  if (IsSubtreePin(subtree) && intent.transaction().coordinator() == state.shard() &&
      !DescribeScanRoot(state.name_space, subtree.prefix(), result.reply)) {
    return CommandResult::FromError(ErrorCode::kNotFound);
  }
  if (const Partition* root = state.name_space.partitions().FindByKey({subtree.prefix(), 0});
      root != nullptr && root->prefix == subtree.prefix() && root->HasQuotaLimits()) {
    *result.reply.mutable_quota() = root->DescribeQuota();
  }
  return result;
}

// Waiting for a handover could deadlock: its last chunk may wait for this transaction's lock on the
// destination.
void CancelHandovers(const Namespace& name_space, std::string_view prefix) {
  for (Partition* partition : name_space.partitions().FindBelow(prefix)) {
    if (!partition->outgoing.held) continue;
    RIDGEWAY_COVER("shard.subtree_cancels_handover");
    partition->outgoing = {};
  }
}

// A SubtreeIntent must act on the partitions that it reported, and on no others.
std::optional<Conflict> FindImportConflict(const ShardState& state, const pb::Partition& prepared) {
  auto conflict = FindLockConflict(state, prepared.route().prefix(), LockScope::kPath);
  if (conflict) RIDGEWAY_COVER("shard.import_meets_lock");
  return conflict;
}

CommandResult CheckImport(const ShardState& state, const pb::Intent& intent, bool is_new) {
  if (!is_new) return {};
  if (!state.CanImport(intent.staged().merges_into_parent())) {
    return CommandResult::FromOutcome(pb::ShardReply::CONFLICT,
                                      "the destination is busy with another migration");
  }
  if (!intent.staged().has_inline_entries()) return {};
  if (auto conflict = FindImportConflict(state, intent.staged().prepared())) {
    return CommandResult::FromConflict(std::move(*conflict));
  }
  if (auto refusal = FindInlineImportCollision(state, intent.staged())) return *std::move(refusal);
  if (!state.intents.imports().empty()) RIDGEWAY_COVER("shard.concurrent_imports");
  return {};
}

}  // namespace

void AppendDirectoryRoutes(EntryId directory_id, const FragmentMap& fragments, RouteList& routes) {
  for (const Fragment& fragment : fragments.fragments()) {
    pb::Route& route = *routes.Add();
    route.set_directory_id(directory_id);
    SetFragment(fragment, route);
  }
}

void DescribeSubtree(const Namespace& name_space, std::string_view prefix, pb::ShardReply& reply) {
  for (const Partition* partition : name_space.partitions().FindBelow(prefix)) {
    pb::Route& route = *reply.add_routes();
    route.set_directory_id(partition->directory_id);
    SetFragment({partition->range, name_space.shard(), partition->version}, route);
    for (const auto& [relative_path, boundary] : partition->boundaries) {
      AppendDirectoryRoutes(boundary.directory_id, boundary.hints, *reply.mutable_boundary_hints());
    }
  }
  for (const auto& [directory_id, forwarding] : name_space.forwardings()) {
    AppendDirectoryRoutes(directory_id, forwarding, *reply.mutable_forwardings());
  }
}

CommandResult ApplyPrepare(ShardState& state, const pb::Intent& intent) {
  const pb::Intent* existing = FindSameIntent(state, intent);
  const bool is_new = existing == nullptr;
  CommandResult result = intent.has_destination() ? CheckDestination(state, intent, is_new)
                         : intent.has_subtree()   ? CheckSubtree(state, intent, is_new)
                                                  : CheckImport(state, intent, is_new);
  if (result.reply.outcome() != pb::ShardReply::OK) return result;
  if (is_new && intent.has_subtree()) CancelHandovers(state.name_space, intent.subtree().prefix());
  if (is_new && state.name_space.partitions().size() == 0) {
    GarbageQueue& queue = state.name_space.store().garbage_queue();
    if (intent.staged().has_recovery_suspension() &&
        !IsBugInjected("new_shard_ignores_recovery_suspension")) {
      queue.Suspend(kRecoverySuspension);
    }
    for (const std::string& reason : intent.staged().inherited_suspensions()) queue.Suspend(reason);
  }
  const pb::Intent& stored =
      is_new ? state.AddIntent(ReserveStreamKeys(state.name_space, intent)) : *existing;
  state.changes.RaiseEpoch(intent.staged().change_feed_epoch());
  if (is_new && state.changes.is_enabled()) RecordPrepare(state, stored);
  result.reply.set_id(stored.id());
  result.reply.set_first_directory_key(stored.destination().staged().root().directory_key());
  return result;
}

CommandResult ApplyImportChunk(ShardState& state, const pb::ImportChunk& chunk) {
  pb::ImportIntent* staging = state.intents.FindStaging(chunk.intent_id());
  if (staging == nullptr) {
    RIDGEWAY_COVER("shard.chunk_of_aborted_import");
    return CommandResult::FromError(ErrorCode::kUnavailable, "the import was aborted");
  }
  pb::ImportIntent& staged = *staging;
  if (chunk.sequence() < staged.chunk_count()) return {};
  if (chunk.sequence() > staged.chunk_count()) {
    RIDGEWAY_COVER("shard.chunk_out_of_order");
    return CommandResult::FromOutcome(pb::ShardReply::CONFLICT);
  }
  if (auto refusal = FindChunkCollision(state, chunk)) return *std::move(refusal);
  if (chunk.has_prepare()) {
    if (auto conflict = FindImportConflict(state, chunk.prepare())) {
      return CommandResult::FromConflict(std::move(*conflict));
    }
    *staged.mutable_prepared() = chunk.prepare();
    staged.set_version_clock(chunk.version_clock());
    state.name_space.RaiseIdBase(chunk.id_base());
    if (!IsBugInjected("import_omits_garbage_settings")) {
      state.name_space.store().garbage_queue().Configure(chunk.garbage_settings());
    }
  }
  EntryStore& store = state.name_space.store();
  store.PutBatch(chunk.entries());
  if (!chunk.has_prepare() || !IsBugInjected("lose_migration_tail")) {
    ReplayEffects(chunk.effects(), store);
  }
  staged.mutable_boundary_changes()->MergeFrom(chunk.boundary_changes());
  staged.set_chunk_count(staged.chunk_count() + 1);
  return {};
}

}  // namespace ridgeway
