#include <absl/algorithm/container.h>

#include "base/coverage.h"
#include "base/injected_bug.h"
#include "base/recovery_time.h"
#include "base/trash_path.h"
#include "namespace/directory_change.h"
#include "namespace/quota.h"
#include "namespace/repairs.h"
#include "shard/recovery/suspension.h"
#include "shard/recovery/uncertain_writes.h"
#include "shard/state/apply_command.h"
#include "storage/tree/record.h"

// The commands of a recovery from a lost majority.
namespace ridgeway {
namespace {

// Exceeds the ids, intents and transactions that the lost part of the log may have numbered.
constexpr uint32_t kSkippedNumberCount = UINT32_MAX;
constexpr uint32_t kReplacedHintFeatureVersion = 7;

// A record that is out of date may name an intent whose chunks or whose key range do not permit it.
bool CanCommit(const Namespace& name_space, const pb::Intent& intent) {
  if (!HasAllChunks(intent)) return false;
  if (!intent.has_staged()) return true;
  const pb::Partition& prepared = intent.staged().prepared();
  const HashRange range = GetRange(prepared.route());
  return name_space.partitions().FindFragments(prepared.route().directory_id(), range).empty() &&
         (!intent.staged().has_inline_entries() ||
          name_space.store().IsEmpty({prepared.directory_key(), range}));
}

void CommitIntents(ShardState& state, const pb::CommitIntents& commit) {
  pb::Resolve resolve;
  *resolve.mutable_transaction() = commit.transaction();
  for (const pb::Intent* intent : state.intents.FindByTransaction(commit.transaction())) {
    if (absl::c_linear_search(commit.intent_ids(), intent->id()) &&
        CanCommit(state.name_space, *intent)) {
      RIDGEWAY_COVER("recovery.intent_committed");
      resolve.add_committed_intent_ids(intent->id());
    }
  }
  if (commit.keeps_locations()) {
    for (const uint64_t id : resolve.committed_intent_ids()) {
      pb::Intent intent = state.intents.Remove(id);
      intent.set_queues_garbage(false);
      state.intents.Add(std::move(intent));
    }
  }
  ApplyResolve(state, resolve);
}

void KeepReplacedFile(Namespace& name_space, std::string_view path) {
  EntrySlot slot;
  name_space.FindEntry(path, slot);
  if (!slot.exists || slot.is_directory() || IsBugInjected("recovery_replaces_file")) return;
  pb::EntryAddress address;
  address.set_directory_id(slot.parent.partition->directory_id);
  *address.mutable_relative_path() = GetRelativePath(path, slot.parent.partition->prefix);
  address.set_id(slot.entry.attributes.id);
  RenameEntryAt(name_space, address);
}

void CommitWithoutRecord(ShardState& state, pb::CommitIntents commit) {
  const pb::Intent* last = nullptr;
  for (const pb::Intent* intent : state.intents.FindByTransaction(commit.transaction())) {
    if ((intent->has_staged() || intent->has_destination()) && HasAllChunks(*intent)) last = intent;
  }
  if (last == nullptr) return;
  if (last->has_destination()) KeepReplacedFile(state.name_space, last->destination().path());
  commit.add_intent_ids(last->id());
  CommitIntents(state, commit);
}

// Other shards abort their intents when this one is online and reports no record.
void AbortTransactions(ShardState& state) {
  while (!state.intents.intents().empty()) {
    pb::Resolve abort;
    *abort.mutable_transaction() = state.intents.intents().begin()->second.transaction();
    ApplyResolve(state, abort);
  }
  for (const auto& [number, record] : state.transactions) {
    if (Partition* partition = state.FindExportedPartition(number)) partition->outgoing = {};
  }
  state.transactions.clear();
}

// Returns the partition that has the first hash and the version of `route`, or null.
Partition* FindUnchangedPartition(const Namespace& name_space, const pb::Route& route) {
  if (route.directory_id() == GetTrashRootId(name_space.shard())) return nullptr;
  Partition* partition =
      name_space.partitions().FindByDirectory(route.directory_id(), route.first_hash());
  return partition != nullptr && partition->version == route.version() ? partition : nullptr;
}

void SetPrefix(Namespace& name_space, const pb::Route& route) {
  Partition* partition = FindUnchangedPartition(name_space, route);
  if (partition == nullptr) return;
  Partition renamed = name_space.ExtractPartition(*partition);
  RenameRestrictions(renamed, renamed.prefix, route.prefix());
  renamed.prefix = route.prefix();
  renamed.outgoing = {};
  name_space.InsertPartition(std::move(renamed));
}

void ChangeDirectory(Namespace& name_space, const pb::ChangeDirectory& repair) {
  if (repair.has_entry()) return ChangeDirectoryAt(name_space, repair.entry(), repair.change());
  if (Partition* partition = FindUnchangedPartition(name_space, repair.partition())) {
    ChangePartition(name_space, *partition, repair.change());
  }
}

void DropRangeIfPermitted(ShardState& state, const pb::Route& route) {
  Partition* partition = FindUnchangedPartition(state.name_space, route);
  if (partition == nullptr || route.first_hash() > route.last_hash()) return;
  if (state.recovery.is_offline() ||
      state.name_space.store().IsEmpty({partition->directory_key, partition->range})) {
    DropRange(state.name_space, *partition, GetRange(route));
  }
}

void AddPartition(Namespace& name_space, const pb::Partition& message, bool restores_garbage) {
  Partition partition = Partition::FromProto(message);
  if (!name_space.partitions().FindFragments(partition.directory_id, partition.range).empty()) {
    return;
  }
  // Garbage could have the partition's key, and its reclamation would then erase new entries.
  if (restores_garbage
          ? name_space.store().CancelMigratedGarbage({partition.directory_key, partition.range})
          : !name_space.store().HasGarbage()) {
    name_space.InsertPartition(std::move(partition));
  }
}

void ResetRoutes(Namespace& name_space, uint64_t version) {
  name_space.forwardings().clear();
  name_space.ObserveVersion(version);
  name_space.ClearChangeLog();
  for (const std::string_view root : {std::string_view("/"), kTrashPath}) {
    for (Partition* partition : name_space.partitions().FindBelow(root))
      partition->version = version;
  }
  name_space.GetTrashRoot().version = kTrashRootVersion;
}

void SalvageEntry(ShardState& state, const pb::EntryAddress& entry) {
  EntryId directory_id = state.recovery.lost_and_found_id();
  SalvageEntryAt(state.name_space, entry, directory_id);
  state.recovery.set_lost_and_found_id(directory_id);
}

void ConfigureGarbage(GarbageQueue& queue, const pb::GarbageQueueHeader& header) {
  if (IsBugInjected("recovery_loses_garbage_state")) return;
  queue.Configure(header.settings());
  for (const std::string& reason : header.suspensions()) queue.Suspend(reason);
}

void SkipFileVersions(pb::RecoveryState& recovery) {
  if (IsBugInjected("recovery_reissues_versions")) return;
  recovery.set_version_increment(recovery.version_increment() + tree::kRecoveredVersionIncrement);
  recovery.clear_unraised_ranges();
}

// The state does not tell how many incarnations the survivor has missed.
void SkipCounters(ShardState& state) {
  for (uint64_t count = 0; count < state.recovery.incarnation(); ++count) {
    state.name_space.store().SkipGarbageSequences(kSkippedNumberCount);
    SkipFileVersions(state.recovery);
  }
  state.recovery.set_is_unreported(true);
}

void AcknowledgeReport(pb::RecoveryState& recovery, uint64_t incarnation) {
  if (recovery.is_offline() || recovery.incarnation() != incarnation) return;
  recovery.clear_is_unreported();
  recovery.clear_findings();
  recovery.clear_uncertain_paths();
  recovery.clear_is_former_voter();
  recovery.clear_may_have_reissued_ids();
}

// Returns true if `repair` may add or move an entry, which RaiseFileVersions could then miss.
bool MayMoveEntries(const pb::Repair& repair) {
  return repair.has_commit_intents() || repair.has_attach_directory() ||
         repair.has_delegate_directory() || repair.has_restore_partition() ||
         repair.has_salvage_entry() || repair.has_renumber_entry();
}

void ApplyOfflineRepair(ShardState& state, const pb::Repair& repair) {
  Namespace& name_space = state.name_space;
  switch (repair.kind_case()) {
    case pb::Repair::kAbortTransactions:
      return AbortTransactions(state);
    case pb::Repair::kDelegateDirectory:
      return DelegateDirectoryAt(name_space, repair.delegate_directory(),
                                 state.recovery.has_surviving_route_version()
                                     ? std::optional(state.recovery.surviving_route_version())
                                     : std::nullopt);
    case pb::Repair::kRemoveEntry:
      return RemoveEntryAt(name_space, repair.remove_entry());
    case pb::Repair::kCreatePartition:
      return AddPartition(name_space, repair.create_partition(), /*restores_garbage=*/false);
    case pb::Repair::kRestorePartition:
      return AddPartition(name_space, repair.restore_partition(), /*restores_garbage=*/true);
    case pb::Repair::kResetRoutes:
      return ResetRoutes(name_space, repair.reset_routes());
    case pb::Repair::kAddForwarding:
      return name_space.forwardings()[repair.add_forwarding().directory_id()].Assign(
          ToFragment(repair.add_forwarding()));
    case pb::Repair::kRaiseIdBase:
      return name_space.RaiseIdBase(repair.raise_id_base());
    case pb::Repair::kSalvageEntry:
      return SalvageEntry(state, repair.salvage_entry());
    case pb::Repair::kRenumberEntry:
      return RenumberEntryAt(name_space, repair.renumber_entry());
    case pb::Repair::kRaiseVersions:
      return RaiseFileVersions(name_space, repair.raise_versions(),
                               state.feature_version >= kRaisedDirectoryFeatureVersion,
                               state.recovery);
    case pb::Repair::kAddFinding:
      return state.recovery.add_findings()->CopyFrom(repair.add_finding());
    case pb::Repair::kConfigureGarbage:
      return ConfigureGarbage(name_space.store().garbage_queue(), repair.configure_garbage());
    case pb::Repair::kSkipCounters:
      return SkipCounters(state);
    case pb::Repair::kGoOnline:
      state.recovery.clear_lost_and_found_id();
      return state.recovery.set_is_offline(false);
    default:
      return;
  }
}

void ApplySingleRepair(ShardState& state, const pb::Repair& repair,
                       absl::Span<const ShardId> offline_shards) {
  const bool is_offline = state.recovery.is_offline();
  if (MayMoveEntries(repair)) state.recovery.clear_unraised_ranges();
  switch (repair.kind_case()) {
    case pb::Repair::kCommitIntents:
      return repair.commit_intents().intent_ids().empty()
                 ? CommitWithoutRecord(state, repair.commit_intents())
                 : CommitIntents(state, repair.commit_intents());
    case pb::Repair::kAttachDirectory:
      return AttachDirectory(state.name_space, repair.attach_directory(), is_offline);
    case pb::Repair::kUpdateHints:
      // A migration that a rollback has erased leaves a hint to an offline shard, with a later
      // version than the online owner has.
      if (state.feature_version < kReplacedHintFeatureVersion) offline_shards = {};
      return UpdateBoundaryHints(state.name_space, repair.update_hints(), is_offline,
                                 offline_shards);
    case pb::Repair::kSetPrefix:
      return SetPrefix(state.name_space, repair.set_prefix());
    case pb::Repair::kChangeDirectory:
      return ChangeDirectory(state.name_space, repair.change_directory());
    case pb::Repair::kDropRange:
      return DropRangeIfPermitted(state, repair.drop_range());
    case pb::Repair::kAcknowledgeReport:
      return AcknowledgeReport(state.recovery, repair.acknowledge_report());
    default:
      if (is_offline) ApplyOfflineRepair(state, repair);
  }
}

// On an online shard, returns true if the subject of `repair` has moved away, or if a migration or
// a transaction between online shards depends on it.
bool HasConflict(const ShardState& state, const pb::Repair& repair,
                 absl::Span<const ShardId> offline_shards) {
  const auto is_locked = [&](const Partition* partition, std::string_view relative_path) {
    return partition == nullptr || partition->outgoing.held ||
           FindLockConflict(state, JoinPath(partition->prefix, relative_path),
                            repair.has_update_hints() ? LockScope::kPath : LockScope::kSubtree, {},
                            offline_shards);
  };
  if (repair.has_attach_directory() || repair.has_update_hints()) {
    const pb::EntryAddress& entry =
        (repair.has_update_hints() ? repair.update_hints() : repair.attach_directory()).entry();
    return is_locked(FindPartitionOfEntry(state.name_space, entry), entry.relative_path());
  }
  if (const pb::ChangeDirectory& change = repair.change_directory();
      repair.has_change_directory()) {
    return change.has_entry()
               ? is_locked(FindPartitionOfEntry(state.name_space, change.entry()),
                           change.entry().relative_path())
               : is_locked(FindUnchangedPartition(state.name_space, change.partition()), {});
  }
  if (!repair.has_set_prefix() && !repair.has_drop_range()) return false;
  const pb::Route& route = repair.has_set_prefix() ? repair.set_prefix() : repair.drop_range();
  return is_locked(FindUnchangedPartition(state.name_space, route), {});
}

void RecordSurvivingCounters(ShardState& state) {
  uint64_t version = state.name_space.version_clock();
  for (const auto& [id, intent] : state.intents.intents()) {
    // The commit of such an import leaves no partition that has its version.
    if (!intent.staged().merges_into_parent()) continue;
    version = std::max(version, intent.staged().prepared().route().version() + 1);
  }
  state.recovery.set_surviving_route_version(version);
  state.recovery.set_surviving_transaction_number(state.last_transaction_number);
}

// See base/recovery_time.h.
void SkipNumbersByTime(ShardState& state, const pb::BeginRecovery& begin) {
  constexpr uint64_t kSkippedNumbersPerSecond = 1 << 16;
  const uint64_t seconds = GetSkippedSeconds(begin.controller_recovery_time_s());
  for (uint64_t remaining_count = seconds * kSkippedNumbersPerSecond; remaining_count > 0;) {
    const uint32_t count = std::min<uint64_t>(remaining_count, UINT32_MAX);
    state.name_space.AllocateIds(count);
    remaining_count -= count;
  }
  state.name_space.store().SkipGarbageSequences(seconds * kSkippedNumbersPerSecond);
  if (begin.is_new_shard() || IsBugInjected("recovery_reissues_versions")) return;
  state.recovery.set_version_increment(state.recovery.version_increment() +
                                       tree::kRecoveredVersionIncrement +
                                       seconds * tree::kVersionOffsetUnit);
}

}  // namespace

void ApplyBeginRecovery(ShardState& state, const pb::BeginRecovery& begin) {
  pb::RecoveryState& recovery = state.recovery;
  if (begin.records_surviving_counters() && !recovery.is_offline()) RecordSurvivingCounters(state);
  if (begin.has_uncertain_writes()) ApplyUncertainWrites(state, begin.uncertain_writes());
  // The survivor may also be behind an earlier recovery.
  for (uint64_t incarnation = recovery.incarnation(); incarnation < begin.incarnation();
       ++incarnation) {
    if (!IsBugInjected("recovery_reuses_ids")) state.name_space.AllocateIds(kSkippedNumberCount);
    state.last_intent_id += kSkippedNumberCount;
    state.last_transaction_number += kSkippedNumberCount;
    if (!begin.has_committed_issue_time_us() && !begin.is_new_shard()) continue;
    state.name_space.store().SkipGarbageSequences(kSkippedNumberCount);
    if (begin.is_new_shard()) continue;
    SkipFileVersions(recovery);
  }
  if (begin.controller_recovery_time_s() != 0 && !IsBugInjected("recovery_reuses_ids")) {
    SkipNumbersByTime(state, begin);
  }
  if (begin.is_disputed()) recovery.set_may_have_reissued_ids(true);
  if (begin.is_disputed() && begin.incarnation() == 0) {
    // A later incarnation skips more, even if its survivor lacks this entry.
    state.name_space.AllocateIds(kSkippedNumberCount / 2);
  } else {
    recovery.set_incarnation(begin.incarnation());
  }
  if (begin.is_new_shard()) return;
  const int64_t newest_issue_time_us = begin.has_committed_issue_time_us()
                                           ? begin.committed_issue_time_us()
                                           : state.retries.FindNewestIssueTimeUs();
  if (!recovery.is_offline() && !recovery.is_unreported()) {
    const int64_t issue_time_lead_us = begin.issue_time_us() - begin.wall_time_us();
    recovery.set_last_write_time_us(
        newest_issue_time_us == 0 ? 0 : newest_issue_time_us - issue_time_lead_us);
  }
  const bool is_repeated = recovery.is_offline() || recovery.is_unreported();
  recovery.set_lists_uncertain_writes(begin.lists_uncertain_writes() &&
                                      (!is_repeated || recovery.lists_uncertain_writes()));
  recovery.set_is_unreported(begin.has_committed_issue_time_us());
  if (begin.is_former_voter()) recovery.set_is_former_voter(true);
  if (begin.lacks_freed_locations()) recovery.set_forgotten_release_time_us(begin.issue_time_us());
  recovery.set_is_offline(true);
  state.name_space.store().garbage_queue().Suspend(kRecoverySuspension);
  // The lost part of the log may have restored a tree. The next leader dates all trees again.
  if (begin.restarts_trash_retention() && !IsBugInjected("recovery_purges_restored_tree")) {
    state.name_space.ClearTrashTimestamps();
  }
  // A client may still retry a write that the lost part of the log has executed.
  if (IsBugInjected("recovery_keeps_earlier_writes")) return;
  state.retries.AdvanceWatermark(begin.issue_time_us());
}

CommandResult ApplyRepair(ShardState& state, const pb::RepairRequest& request) {
  pb::RecoveryState& recovery = state.recovery;
  const bool is_offline = recovery.is_offline();
  if (request.has_repair_count() != is_offline ||
      (is_offline && request.repair_count() != recovery.repair_count())) {
    return CommandResult::FromOutcome(pb::ShardReply::CONFLICT,
                                      "the shard has changed since its inventory");
  }
  // No record describes a repair, or the writes that a recovery has lost.
  if (state.feature_version >= kChangeFeedFeatureVersion)
    state.changes.ExpireCursors(recovery.incarnation());
  if (is_offline) recovery.set_repair_count(recovery.repair_count() + 1);
  state.name_space.partitions().VisitBelow("/", InvalidateUsage);
  state.name_space.partitions().VisitBelow(kTrashPath, InvalidateUsage);
  for (const pb::Repair& repair : request.repairs()) {
    if (!is_offline && HasConflict(state, repair, request.offline_shards())) {
      RIDGEWAY_COVER("recovery.repair_meets_conflict");
      return CommandResult::FromOutcome(pb::ShardReply::CONFLICT,
                                        "a transaction or a migration locks the path");
    }
    ApplySingleRepair(state, repair, request.offline_shards());
  }
  return {};
}

}  // namespace ridgeway
