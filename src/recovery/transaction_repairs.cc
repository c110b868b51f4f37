#include <algorithm>

#include "base/coverage.h"
#include "recovery/repair_plan.h"
#include "shard/recovery/id_set.h"
#include "shard/state/intent_table.h"

namespace ridgeway::recovery {
namespace {

using IncomingIntent = pb::ShardInventory::IncomingIntent;

EntryId GetSubjectId(const IncomingIntent& intent) {
  return intent.has_renamed_id() ? intent.renamed_id() : intent.imported_partition().directory_id();
}

// For each subject of an incoming intent that has an entry on any shard, the highest
// RecoveryState.surviving_route_version of those shards. An online shard counts as UINT64_MAX.
using EntryVersions = std::map<EntryId, uint64_t>;

EntryVersions FindExistingSubjects(const PartitionGraph& graph, std::string_view online_ids) {
  std::vector<EntryId> subject_ids;
  std::vector<std::pair<std::string_view, uint64_t>> id_sets = {{online_ids, UINT64_MAX}};
  for (const pb::ShardInventory& inventory : graph.inventories()) {
    const pb::RecoveryState& recovery = inventory.recovery();
    if (!recovery.is_offline()) continue;
    id_sets.emplace_back(inventory.ids(), recovery.has_surviving_route_version()
                                              ? recovery.surviving_route_version()
                                              : inventory.space().version_clock());
    std::ranges::transform(inventory.incoming_intents(), std::back_inserter(subject_ids),
                           GetSubjectId);
  }
  const std::string subjects = EncodeIdSet(std::move(subject_ids));
  EntryVersions versions;
  for (const auto& [ids, version] : id_sets) {
    for (const EntryId id : DecodeIdSet(IntersectIdSets(subjects, ids), SIZE_MAX)) {
      versions[id] = std::max(versions[id], version);
    }
  }
  return versions;
}

// A source that has aborted the migration keeps its route version, and may have changed its copy.
bool PrecedesImport(const PartitionGraph& graph, const PartitionCopy& copy,
                    const IncomingIntent& intent) {
  if (!copy.is_offline) return false;
  const uint64_t imported_version = intent.imported_partition().version();
  if (copy.route().version() != imported_version) return copy.route().version() < imported_version;
  if (copy.shard() != intent.transaction().coordinator()) return false;
  if (copy.partition->export_transaction() == intent.transaction().number()) {
    return copy.partition->export_effect_count() < intent.export_effect_count();
  }
  const pb::RecoveryState& source = graph.inventories()[copy.shard() - kFirstShard].recovery();
  return source.has_surviving_route_version() &&
         source.surviving_transaction_number() < intent.transaction().number();
}

bool HasLaterAttempt(const PartitionGraph& graph, const IncomingIntent& intent) {
  const pb::Route& route = intent.imported_partition();
  const auto is_later_attempt = [&](const IncomingIntent& other) {
    const pb::Route& other_route = other.imported_partition();
    return other_route.directory_id() == route.directory_id() &&
           GetRange(other_route) == GetRange(route) && other_route.version() == route.version() &&
           other.transaction().number() > intent.transaction().number();
  };
  return std::ranges::any_of(graph.inventories(), [&](const pb::ShardInventory& inventory) {
    return inventory.recovery().is_offline() &&
           std::ranges::any_of(inventory.incoming_intents(), is_later_attempt);
  });
}

// Returns true if the import has the newest copy of any of its hashes.
bool HasNewestCopy(const PartitionGraph& graph, const IncomingIntent& intent,
                   const EntryVersions& existing_subjects) {
  if (HasLaterAttempt(graph, intent)) return false;
  const pb::Route& imported = intent.imported_partition();
  const auto found = graph.directories().find(imported.directory_id());
  if (found == graph.directories().end()) {
    const auto entry = existing_subjects.find(imported.directory_id());
    return entry == existing_subjects.end() || entry->second < imported.version();
  }
  FragmentMap later_fragments;
  for (const PartitionCopy* copy : found->second.copies) {
    if (!PrecedesImport(graph, *copy, intent)) later_fragments.Assign({GetRange(copy->route())});
  }
  return !FindGaps(later_fragments, GetRange(imported)).empty();
}

void AddUncertainDestinations(const PartitionGraph& graph, ShardId shard,
                              const pb::TransactionId& transaction, Findings& findings) {
  for (const pb::ShardInventory& inventory : graph.inventories()) {
    if (inventory.shard() != shard) continue;
    for (const IncomingIntent& intent : inventory.incoming_intents()) {
      if (intent.has_renamed_id() && IsSameTransaction(intent.transaction(), transaction)) {
        findings.emplace(Finding::kUncertainWrite, intent.destination_path());
      }
    }
  }
}

}  // namespace

RepairPlan PlanCommitDelivery(const PartitionGraph& graph) {
  RepairPlan plan;
  for (const pb::ShardInventory& inventory : graph.inventories()) {
    for (const pb::Transaction& record : inventory.committed_transactions()) {
      for (const pb::Participant& participant : record.participants()) {
        if (!graph.IsOffline(inventory.shard()) && !graph.IsOffline(participant.shard())) continue;
        RIDGEWAY_COVER("recovery.commit_delivered");
        pb::CommitIntents& commit = *plan.AddRepair(participant.shard()).mutable_commit_intents();
        *commit.mutable_transaction() = record.id();
        *commit.mutable_intent_ids() = participant.intent_ids();
        if (!record.is_uncertain()) continue;
        commit.set_keeps_locations(true);
        AddUncertainDestinations(graph, participant.shard(), record.id(), plan.findings);
      }
    }
  }
  return plan;
}

RepairPlan PlanIntentResolution(const PartitionGraph& graph, std::string_view online_ids) {
  EntryVersions existing_subjects = FindExistingSubjects(graph, online_ids);
  RepairPlan plan;
  for (const pb::ShardInventory& inventory : graph.inventories()) {
    if (!inventory.recovery().is_offline()) continue;
    // Of several attempts, only the last can have committed.
    for (int index = inventory.incoming_intents_size() - 1; index >= 0; --index) {
      const IncomingIntent& intent = inventory.incoming_intents(index);
      const bool commits = intent.has_renamed_id()
                               ? existing_subjects.emplace(intent.renamed_id(), UINT64_MAX).second
                               : HasNewestCopy(graph, intent, existing_subjects);
      if (!commits) continue;
      RIDGEWAY_COVER("recovery.only_copy_committed");
      pb::CommitIntents& commit = *plan.AddRepair(inventory.shard()).mutable_commit_intents();
      *commit.mutable_transaction() = intent.transaction();
    }
    plan.AddRepair(inventory.shard()).set_abort_transactions(true);
  }
  return plan;
}

}  // namespace ridgeway::recovery
