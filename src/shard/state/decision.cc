#include <fmt/format.h>

#include <algorithm>

#include "base/coverage.h"
#include "shard/state/apply_command.h"
#include "shard/state/change_recording.h"
#include "shard/state/quota_ceiling.h"

// The coordinator's record, from begin to finish.
namespace ridgeway {
namespace {

void CountWritePause(pb::ShardCounters& counters, uint64_t pause_us) {
  counters.set_max_write_pause_us(std::max(counters.max_write_pause_us(), pause_us));
  counters.set_total_write_pause_us(counters.total_write_pause_us() + pause_us);
}

// A fence above a partition that stays would refuse that partition's writes too.
void AddFence(ShardState& state, const Partition& moved, int64_t end_time_us) {
  for (const Partition* partition : state.name_space.partitions().FindBelow(moved.prefix)) {
    if (partition->directory_id != moved.directory_id &&
        moved.range.Contains(
            GetFragmentHash(state.name_space.hash_seed(), {partition->prefix}, moved.prefix))) {
      return;
    }
  }
  pb::Fence fence;
  fence.set_prefix(moved.prefix);
  fence.set_first_hash(moved.range.first);
  fence.set_last_hash(moved.range.last);
  fence.set_end_time_us(end_time_us);
  state.fences.Add(fence);
}

// Returns true if the handover committed.
bool DecideMigration(ShardState& state, const pb::Route& migration, const pb::Decide& decide) {
  Partition* partition = state.FindExportedPartition(decide.number());
  if (!decide.commit() || partition == nullptr || !partition->outgoing.held ||
      partition->version != decide.partition_version() ||
      partition->outgoing.effect_count != decide.effect_count() || state.HasIntentOn(*partition)) {
    if (partition != nullptr) partition->outgoing = {};
    state.counters.set_aborted_migrations(state.counters.aborted_migrations() + 1);
    CountWritePause(state.counters, decide.write_pause_us());
    return false;
  }
  const Partition moved = state.name_space.ExtractPartition(*partition);
  state.handovers.RecordHandover(moved, state.shard(), migration.shard(), /*is_import=*/false,
                                 decide.counted_usage());
  KeepUnexportedCeilings(state, moved, decide.exported_restrictions());
  state.name_space.store().AddGarbage(GarbageKind::kMigrated, {moved.directory_key, moved.range});
  state.name_space.forwardings()[moved.directory_id].Assign(
      {moved.range, migration.shard(), moved.version + 1});
  if (decide.fence_end_time_us() != 0) AddFence(state, moved, decide.fence_end_time_us());
  state.counters.set_migrations(state.counters.migrations() + 1);
  return true;
}

void TransferCeiling(ShardState& state, const pb::CeilingTransfer& transfer) {
  EntrySlot source;
  state.name_space.FindEntry(transfer.source_path(), source);
  if (!source.exists) return;
  MoveCeilings(state, *source.parent.partition, transfer.destination_path(),
               -Usage::FromProto(transfer.usage()));
}

void DecideWrite(ShardState& state, const pb::ClientWrite& write, const pb::Decide& decide) {
  state.retries.FinishTransaction({write.client_high(), write.client_low()}, write.sequence(),
                                  GetWriteResult(decide));
  if (decide.commit()) {
    state.counters.set_committed_transactions(state.counters.committed_transactions() + 1);
  } else {
    state.counters.set_aborted_transactions(state.counters.aborted_transactions() + 1);
  }
}

}  // namespace

WriteResult GetWriteResult(const pb::Decide& decide) {
  if (decide.refused()) return {Disposition::kRefused};
  return {Disposition::kAnswered, static_cast<ErrorCode>(decide.error()), decide.entry()};
}

CommandResult ApplyBeginExport(ShardState& state, const pb::MigrateRequest& request) {
  Partition* partition =
      state.name_space.partitions().FindByDirectory(request.directory_id(), request.first_hash());
  if (partition == nullptr || IsTrashPath(partition->prefix) ||
      partition->range != HashRange{request.first_hash(), request.last_hash()}) {
    return CommandResult::FromOutcome(
        pb::ShardReply::NOT_OWNER,
        fmt::format("shard {} has no partition of directory {} with hashes {} to {}", state.shard(),
                    request.directory_id(), request.first_hash(), request.last_hash()));
  }
  if (request.purpose() == pb::MigrateRequest::MERGE && !partition->created_by_rename) {
    return CommandResult::FromOutcome(pb::ShardReply::CONFLICT);
  }
  if (request.purpose() == pb::MigrateRequest::PLACEMENT)
    KeepBoundary(state.name_space, request.directory_id());
  CommandResult result;
  *result.reply.add_routes() = partition->GetRoute(request.destination());
  if (request.destination() == state.shard()) return result;
  if (partition->outgoing.transaction == 0) {
    pb::Transaction& transaction = state.BeginTransaction(0);
    *transaction.mutable_migration() = result.reply.routes(0);
    partition->outgoing = {.transaction = transaction.id().number()};
    AddMissingRestrictions(state, *partition);
  } else if (state.transactions.at(partition->outgoing.transaction).migration().shard() !=
             request.destination()) {
    return CommandResult::FromOutcome(pb::ShardReply::CONFLICT,
                                      "the partition is migrating to another shard");
  }
  result.reply.set_id(partition->outgoing.transaction);
  return result;
}

CommandResult ApplyDecide(ShardState& state, const pb::Decide& decide) {
  const auto found = state.transactions.find(decide.number());
  if (found == state.transactions.end()) return CommandResult::FromOutcome(pb::ShardReply::FAILED);
  pb::Transaction& transaction = found->second;
  if (transaction.committed()) return {};

  if (transaction.has_write()) DecideWrite(state, transaction.write(), decide);
  const bool committed = transaction.has_migration()
                             ? DecideMigration(state, transaction.migration(), decide)
                             : decide.commit();
  pb::Resolve local;
  *local.mutable_transaction() = transaction.id();
  if (committed) {
    transaction.set_committed(true);
    if (decide.has_ceiling_transfer()) TransferCeiling(state, decide.ceiling_transfer());
    for (const pb::Participant& participant : decide.participants()) {
      if (participant.shard() == state.shard()) {
        *local.mutable_committed_intent_ids() = participant.intent_ids();
      } else {
        *transaction.add_participants() = participant;
      }
    }
    if (state.changes.is_enabled()) RecordDecision(state, transaction);
    transaction.clear_change();
  }
  ApplyResolve(state, local);
  if (transaction.participants().empty()) state.transactions.erase(found);
  return CommandResult::FromOutcome(committed ? pb::ShardReply::OK : pb::ShardReply::FAILED);
}

void ApplyFinish(ShardState& state, const pb::Finish& finish) {
  for (const uint64_t number : finish.numbers()) state.transactions.erase(number);
  CountWritePause(state.counters, finish.write_pause_us());
}

}  // namespace ridgeway
