#include <algorithm>

#include "base/coverage.h"
#include "recovery/repair_plan.h"
#include "shard/recovery/id_set.h"

namespace ridgeway::recovery {
namespace {

using IncomingIntent = pb::ShardInventory::IncomingIntent;

EntryId GetSubjectId(const IncomingIntent& intent) {
  return intent.has_renamed_id() ? intent.renamed_id() : intent.imported_partition().directory_id();
}

// Returns the subjects of incoming intents that have an entry on any shard.
std::set<EntryId> FindExistingSubjects(const PartitionGraph& graph, std::string_view online_ids) {
  std::vector<EntryId> subject_ids;
  std::vector<std::string_view> id_sets = {online_ids};
  for (const pb::ShardInventory& inventory : graph.inventories()) {
    if (!inventory.recovery().is_offline()) continue;
    id_sets.emplace_back(inventory.ids());
    std::ranges::transform(inventory.incoming_intents(), std::back_inserter(subject_ids),
                           GetSubjectId);
  }
  const std::string subjects = EncodeIdSet(std::move(subject_ids));
  std::set<EntryId> existing_ids;
  for (const std::string_view ids : id_sets) {
    for (const EntryId id : DecodeIdSet(IntersectIdSets(subjects, ids), SIZE_MAX)) {
      existing_ids.insert(id);
    }
  }
  return existing_ids;
}

bool HasMissingHashes(const PartitionGraph& graph, const pb::Route& imported, bool has_entry) {
  const auto found = graph.directories().find(imported.directory_id());
  if (found == graph.directories().end()) return !has_entry;
  FragmentMap online_fragments;
  for (const PartitionCopy* copy : found->second.copies) {
    if (!GetRange(copy->route()).Overlaps(GetRange(imported))) continue;
    // The source may have aborted the migration, and then changed its copy.
    if (copy->is_offline) return false;
    online_fragments.Assign(ToFragment(copy->route()));
  }
  return !FindGaps(online_fragments, GetRange(imported)).empty();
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
      }
    }
  }
  return plan;
}

RepairPlan PlanIntentResolution(const PartitionGraph& graph, std::string_view online_ids) {
  std::set<EntryId> existing_ids = FindExistingSubjects(graph, online_ids);
  RepairPlan plan;
  for (const pb::ShardInventory& inventory : graph.inventories()) {
    if (!inventory.recovery().is_offline()) continue;
    // Of several attempts, only the last can have committed.
    for (int index = inventory.incoming_intents_size() - 1; index >= 0; --index) {
      const IncomingIntent& intent = inventory.incoming_intents(index);
      const bool is_only_copy = intent.has_renamed_id()
                                    ? existing_ids.insert(intent.renamed_id()).second
                                    : HasMissingHashes(graph, intent.imported_partition(),
                                                       existing_ids.contains(GetSubjectId(intent)));
      if (!is_only_copy) continue;
      RIDGEWAY_COVER("recovery.only_copy_committed");
      pb::CommitIntents& commit = *plan.AddRepair(inventory.shard()).mutable_commit_intents();
      *commit.mutable_transaction() = intent.transaction();
    }
    plan.AddRepair(inventory.shard()).set_abort_transactions(true);
  }
  return plan;
}

}  // namespace ridgeway::recovery
