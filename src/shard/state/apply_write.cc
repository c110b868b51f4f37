#include "shard/state/apply_write.h"

#include "base/coverage.h"
#include "base/injected_bug.h"
#include "namespace/quota.h"
#include "namespace/trash.h"
#include "shard/state/apply_command.h"
#include "shard/state/change_recording.h"
#include "shard/state/quota_ceiling.h"

namespace ridgeway {
namespace {

std::optional<Conflict> CheckLocks(const ShardState& state, const Request& request) {
  if (!state.intents.has_locks() || IsBugInjected("skip_prefix_lock")) return std::nullopt;
  switch (request.operation) {
    case Operation::kRename:
      if (auto conflict = FindLockConflict(state, request.destination, LockScope::kSubtree)) {
        return conflict;
      }
      [[fallthrough]];
    case Operation::kRmdir:
    case Operation::kRemoveTree:
    case Operation::kSeal:
    case Operation::kUnseal:
      return FindLockConflict(state, request.path, LockScope::kSubtree);
    default:
      return FindLockConflict(state, request.path, LockScope::kPath);
  }
}

std::optional<Conflict> CheckPendingUsage(const ShardState& state, const Request& request) {
  using enum Operation;
  const Namespace& name_space = state.name_space;
  const Operation operation = request.operation;
  const std::string_view path = operation == kRename ? request.destination : request.path;
  if (!state.intents.has_locks() || !name_space.may_have_quota_states() || IsRootPath(path) ||
      operation == kDelete || operation == kRmdir || operation == kRemoveTree ||
      ChangesSeal(operation)) {
    return std::nullopt;
  }
  EntrySlot slot;
  name_space.FindEntry(path, slot);
  if (!slot.parent.found()) return std::nullopt;
  if (operation != kRename) {
    const Usage usage{1, operation == kMkdir ? 0 : request.size.value_or(0)};
    return FindQuotaConflict(state, *slot.parent.partition, usage - GetUsage(slot), {});
  }
  EntrySlot source;
  if (!IsRootPath(request.path)) name_space.FindEntry(request.path, source);
  if (!source.exists) return std::nullopt;
  return FindQuotaConflict(state, *slot.parent.partition,
                           GetRenameGrowth(source.entry.attributes, slot), request.path);
}

bool HasEndedGarbageFence(const ShardState& state, const Request& request) {
  return request.extensions.Has(kGarbageFenceExtension) &&
         !state.name_space.store().garbage_queue().HasSuspensionWithFence(
             request.extensions.GetField(kGarbageFenceExtension).value());
}

std::optional<Conflict> CheckOutcome(const ShardState& state, const Request& request,
                                     const WriteOutcome& outcome) {
  if (outcome.kind == WriteOutcome::Kind::kHeld) return FindHoldConflict(*outcome.partition);
  if (outcome.result.disposition != Disposition::kNotOwner) return std::nullopt;
  // The source of a migration redirects before the destination has activated the partition.
  const uint64_t hash_seed = state.name_space.hash_seed();
  const pb::Intent* import =
      state.intents.FindPreparedImport(hash_seed, GetRouteKey(hash_seed, request));
  if (import == nullptr) return std::nullopt;
  RIDGEWAY_COVER("shard.write_waits_for_activation");
  return ImportConflict{import->id()};
}

pb::Transaction& BeginWithSourceIntent(ShardState& state, const Request& request,
                                       const ChangeOrigin& origin) {
  pb::Transaction& transaction = state.BeginTransaction(request.write_id.issued_at_us);
  pb::Intent intent;
  *intent.mutable_transaction() = transaction.id();
  *intent.mutable_source() = state.executor.MakeSourceIntent(request);
  state.AddIntent(std::move(intent));
  // The rename of a missing source never commits, and the slot then has the entry of another write.
  if (state.changes.is_enabled() && state.executor.source().exists)
    transaction.set_change(EncodeChange(state, request, origin));
  return transaction;
}

uint64_t BeginWriteTransaction(ShardState& state, const Request& request,
                               const ChangeOrigin& origin) {
  pb::Transaction& transaction = BeginWithSourceIntent(state, request, origin);
  transaction.mutable_write()->set_client_high(request.write_id.client.high);
  transaction.mutable_write()->set_client_low(request.write_id.client.low);
  transaction.mutable_write()->set_sequence(request.write_id.sequence);
  return transaction.id().number();
}

// Returns true if `destination` decides the rename for which the executor asked for a transaction.
bool IsCurrent(const PreparedDestination& destination, const EntrySlot& source) {
  if (destination.transaction == 0) return false;
  if (source.exists && source.entry.attributes.id == destination.source_id &&
      source.entry.attributes.version == destination.source_version) {
    return true;
  }
  RIDGEWAY_COVER("shard.optimistic_rename_source_changed");
  return false;
}

WriteOutcome DecidePreparedRename(ShardState& state, const Request& request,
                                  const PreparedDestination& destination) {
  const EntrySlot& source = state.executor.source();
  if (destination.intent_id == 0) {
    RIDGEWAY_COVER("shard.optimistic_rename_refused");
    state.counters.set_aborted_transactions(state.counters.aborted_transactions() + 1);
    return {.result = {Disposition::kRefused}};
  }
  state.name_space.EraseEntry(source);
  MoveCeilings(state, *source.parent.partition, request.destination,
               GetReplacedUsage(destination.replaced_entry) - GetUsage(source));
  pb::Transaction& record = state.transactions[destination.transaction];
  *record.mutable_id() = MakeTransactionId(state.shard(), destination.transaction);
  record.set_committed(true);
  pb::Participant& participant = *record.add_participants();
  participant.set_shard(destination.shard);
  participant.add_intent_ids(destination.intent_id);
  state.counters.set_committed_transactions(state.counters.committed_transactions() + 1);
  return {.result = {.entry = destination.replaced_entry}, .partition = source.parent.partition};
}

}  // namespace

AppliedWrite ApplyWrite(ShardState& state, const Request& request, const WriteBatchHeader& header,
                        const EntrySlot* resolved, const PreparedDestination& destination,
                        std::string_view credential) {
  const WriteId& id = request.write_id;
  RetryTable::Client* const client = state.retries.Observe(id, header.max_retry_bytes);
  if (client == nullptr) return {.result = kWaitForSpaceResult};
  const std::optional<RetryRecord> record = client->records.Find(id.sequence);
  if (record && !IsBugInjected("drop_retry_table")) {
    RIDGEWAY_COVER("shard.duplicate_write");
    if (record->transaction != 0) return {.transaction = record->transaction};
    return {.result = record->result};
  }
  if (state.retries.IsExpired(*client, id)) {
    RIDGEWAY_COVER("shard.expired_write");
    return {.result = WriteResult{Disposition::kExpired}};
  }
  if (state.fences.Covers(state.name_space.hash_seed(), request)) {
    RIDGEWAY_COVER("shard.write_fenced_at_apply");
    return {.result = WriteResult{Disposition::kNotOwner}};
  }
  if (!state.retries.HasSpace(*client, id, header.max_retry_bytes)) {
    RIDGEWAY_COVER("shard.retry_table_full");
    return {.result = kWaitForSpaceResult};
  }
  const auto fail_write = [&](ErrorCode error) -> AppliedWrite {
    return {.result = state.retries.PutRecord(*client, {id.sequence, 0, {.error = error}}).result};
  };
  if (header.probed_error != ErrorCode::kOk) {
    RIDGEWAY_COVER("shard.rename_fails_without_lock");
    return fail_write(header.probed_error);
  }
  if (HasEndedGarbageFence(state, request)) return fail_write(ErrorCode::kVersionMismatch);

  WriteOutcome outcome;
  std::optional<Conflict> conflict = CheckLocks(state, request);
  if (!conflict) conflict = CheckPendingUsage(state, request);
  if (!conflict) {
    WriteEnvironment environment = header.environment;
    environment.has_seal_reserve = state.feature_version >= kSealReserveFeatureVersion;
    outcome = state.executor.Execute(request, environment, resolved);
    conflict = CheckOutcome(state, request, outcome);
  }
  if (conflict) {
    if (!header.refuse_on_conflict)
      return {.conflict = std::make_unique<Conflict>(*std::move(conflict))};
    RIDGEWAY_COVER("shard.write_refused_after_wait");
    outcome = {.result = {Disposition::kRefused}};
  }
  const ChangeOrigin origin{credential, header.environment.wall_time_ns};
  bool committed_destination = false;
  if (outcome.kind == WriteOutcome::Kind::kNeedsTransaction &&
      IsCurrent(destination, state.executor.source())) {
    outcome = DecidePreparedRename(state, request, destination);
    committed_destination = outcome.result.disposition == Disposition::kAnswered;
  } else if (outcome.kind == WriteOutcome::Kind::kNeedsTransaction) {
    const uint64_t transaction = BeginWriteTransaction(state, request, origin);
    state.retries.PutRecord(*client, {id.sequence, transaction});
    return {.transaction = transaction, .began_transaction = true};
  }
  if (state.changes.is_enabled() && outcome.result.disposition == Disposition::kAnswered &&
      outcome.result.error == ErrorCode::kOk) {
    const FeedRecord::Participant participant{destination.shard, destination.intent_id};
    RecordWrite(state, request, origin, committed_destination ? &participant : nullptr);
  }
  return {.result = state.retries.PutRecord(*client, {id.sequence, 0, outcome.result}).result,
          .partition = outcome.partition,
          .committed_destination = committed_destination};
}

CommandResult ApplyPurgeTrash(ShardState& state, uint64_t number) {
  const std::optional<std::string> path = FindTrashedTree(state.name_space, number);
  if (!path) return CommandResult::FromError(ErrorCode::kNotFound);
  // Without an issue time it is the oldest transaction, so it waits for locks and never dies.
  const Request request{.operation = Operation::kRemoveTree, .path = *path};
  if (CheckLocks(state, request) && !IsBugInjected("purge_ignores_restore")) {
    RIDGEWAY_COVER("trash.purge_meets_lock");
    return CommandResult::FromOutcome(pb::ShardReply::CONFLICT);
  }
  CommandResult result;
  const WriteOutcome outcome = state.executor.Execute(request, {});
  if (outcome.kind == WriteOutcome::Kind::kNeedsTransaction) {
    RIDGEWAY_COVER("trash.purged_by_transaction");
    result.reply.set_id(BeginWithSourceIntent(state, request, {}).id().number());
  } else if (state.changes.is_enabled() && outcome.result.error == ErrorCode::kOk) {
    RecordWrite(state, request, {});
  }
  return result;
}

}  // namespace ridgeway
