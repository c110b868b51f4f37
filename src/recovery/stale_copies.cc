#include "recovery/stale_copies.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "base/check.h"
#include "base/errors.h"
#include "base/injected_bug.h"
#include "base/path.h"
#include "shard/recovery/id_set.h"
#include "shard/recovery/inventory.h"

namespace ridgeway::recovery {
namespace {

struct EntryCopy {
  ShardId shard = 0;
  pb::EntryAddress address;
};

std::string TruncateIdSet(std::string_view ids) {
  return EncodeIdSet(DecodeIdSet(ids, kMaxSearchedIdCount));
}

// Returns up to kMaxSearchedIdCount entries of each shard, each directory before its descendants.
Result<std::vector<EntryCopy>> FindEntries(InventoryCut& cut, const IdSetsByShard& ids) {
  std::map<ShardId, pb::InventoryRequest> requests;
  for (const auto& [shard, id_set] : ids) requests[shard].set_searched_ids(TruncateIdSet(id_set));
  RIDGEWAY_ASSIGN_OR_RETURN(inventories, cut.ReadInventories(std::move(requests)));
  std::vector<EntryCopy> entries;
  for (const pb::ShardInventory& inventory : inventories) {
    for (const pb::EntryAddress& address : inventory.found_entries()) {
      entries.push_back({inventory.shard(), address});
    }
  }
  return entries;
}

void RemoveDuplicate(const EntryCopy& copy, RepairPlan& plan) {
  *plan.AddRepair(copy.shard).mutable_remove_entry() = copy.address;
  ++plan.duplicate_count;
}

Result<RepairPlan> PlanDelegation(InventoryCut& cut, const PartitionGraph& graph) {
  RIDGEWAY_ASSIGN_OR_RETURN(entries, FindEntries(cut, FindUndelegatedDirectories(graph)));
  RepairPlan plan;
  for (const auto& [shard, address] : entries) {
    // A local partition of the directory has arrived after this copy was renamed to another shard.
    const bool is_stale = std::ranges::count(graph.directories().at(address.id()).copies, shard,
                                             &PartitionCopy::shard) > 0;
    pb::Repair& repair = plan.AddRepair(shard);
    *(is_stale ? repair.mutable_remove_entry() : repair.mutable_delegate_directory()) = address;
  }
  return plan;
}

// An update raises the version, and the first rename that copies a directory changes its key.
// Otherwise the shard whose log ends later has the later copy.
auto RankCopy(const PartitionGraph& graph, const EntryCopy& copy) {
  const pb::RecoveryState& recovery = graph.inventories()[copy.shard - kFirstShard].recovery();
  return std::tuple(copy.address.version(), copy.address.directory_key() != copy.address.id(),
                    copy.address.directory_id() != recovery.lost_and_found_id(),
                    recovery.last_write_time_us());
}

Result<RepairPlan> PlanOfflineDuplicateRemoval(InventoryCut& cut, const PartitionGraph& graph) {
  const std::string ids = TruncateIdSet(FindOfflineDuplicates(graph));
  RIDGEWAY_ASSIGN_OR_RETURN(entries, FindEntries(cut, FindOfflineCopies(graph, ids)));
  std::map<EntryId, const EntryCopy*> newest_copies;
  for (const EntryCopy& copy : entries) {
    const EntryCopy*& newest = newest_copies[copy.address.id()];
    if (newest != nullptr && IsBugInjected("recovery_erases_last_copies")) continue;
    if (newest == nullptr || RankCopy(graph, *newest) < RankCopy(graph, copy)) newest = &copy;
  }
  // Equal files come last, so that they stay in the copy of their directory that is kept.
  RepairPlan plan;
  RepairPlan equal_files_plan;
  for (const EntryCopy& copy : entries) {
    const EntryCopy& newest = *newest_copies.at(copy.address.id());
    if (copy.shard == newest.shard) continue;
    const bool is_equal_file =
        copy.address.directory_key() == 0 && copy.address.version() == newest.address.version();
    RemoveDuplicate(copy, is_equal_file ? equal_files_plan : plan);
  }
  return plan.repairs.empty() ? equal_files_plan : plan;
}

bool MayHaveReissuedIds(const pb::ShardInventory& inventory) {
  return inventory.recovery().is_offline() && inventory.recovery().may_have_reissued_ids();
}

// Returns the ids of `inventory` that another shard has too, without those of its boundaries.
std::string FindAmbiguousIds(const PartitionGraph& graph, const pb::ShardInventory& inventory,
                             std::string_view online_ids) {
  std::vector<EntryId> boundary_ids;
  std::vector<EntryId> local_boundary_ids;
  for (const auto& [id, directory] : graph.directories()) boundary_ids.push_back(id);
  for (const auto& directory : inventory.delegated_directories())
    local_boundary_ids.push_back(directory.id());
  const std::string other_ids = UniteIdSets(UniteIdSets(online_ids, FindOfflineDuplicates(graph)),
                                            EncodeIdSet(std::move(boundary_ids)));
  return SubtractIdSets(IntersectIdSets(inventory.ids(), other_ids),
                        EncodeIdSet(std::move(local_boundary_ids)));
}

// Both histories of a rolled-back shard have issued the same ids, and may have changed the same
// entry. So only a file that an online shard has unchanged, outside the trash, is a duplicate. Each
// other entry gets a new id, which makes it a last copy for the later steps.
Result<RepairPlan> PlanRenumbering(InventoryCut& cut, const PartitionGraph& graph,
                                   std::string_view online_ids) {
  RepairPlan plan;
  for (const pb::ShardInventory& inventory : graph.inventories()) {
    if (!MayHaveReissuedIds(inventory)) continue;
    const std::string ids = FindAmbiguousIds(graph, inventory, online_ids);
    if (ids.empty()) continue;
    IdSetsByShard searched_ids{{inventory.shard(), ids}};
    for (ShardId shard = kFirstShard; shard <= cut.shard_count(); ++shard) {
      if (!graph.IsOffline(shard)) searched_ids[shard] = ids;
    }
    RIDGEWAY_ASSIGN_OR_RETURN(entries, FindEntries(cut, searched_ids));
    std::set<std::pair<EntryId, uint64_t>> online_files;  // With the hash of the contents.
    for (const auto& [shard, address] : entries) {
      const PartitionCopy& partition = *graph.directories().at(address.directory_id()).copies[0];
      if (shard != inventory.shard() && address.directory_key() == 0 &&
          address.content_hash() != 0 && !IsTrashPath(partition.route().prefix()))
        online_files.emplace(address.id(), address.content_hash());
    }
    for (const EntryCopy& copy : entries) {
      if (copy.shard != inventory.shard()) continue;
      if (online_files.contains({copy.address.id(), copy.address.content_hash()})) {
        RemoveDuplicate(copy, plan);
      } else {
        *plan.AddRepair(copy.shard).mutable_renumber_entry() = copy.address;
      }
    }
    if (!plan.repairs.empty()) break;
  }
  return plan;
}

Result<RepairPlan> PlanNextRemoval(InventoryCut& cut, const PartitionGraph& graph,
                                   std::string_view online_ids) {
  RIDGEWAY_ASSIGN_OR_RETURN(plan, PlanDelegation(cut, graph));
  if (plan.repairs.empty()) plan = PlanOverlapRemoval(graph, online_ids);
  if (!plan.repairs.empty() || IsBugInjected("recovery_keeps_duplicate_ids"))
    return std::move(plan);
  IdSetsByShard duplicate_ids = FindOfflineCopies(graph, online_ids);
  // PlanRenumbering has left only boundaries, which the tree needs.
  std::erase_if(duplicate_ids, [&](const auto& item) {
    return MayHaveReissuedIds(graph.inventories()[item.first - kFirstShard]);
  });
  RIDGEWAY_ASSIGN_OR_RETURN(duplicates, FindEntries(cut, duplicate_ids));
  if (duplicates.empty()) return PlanOfflineDuplicateRemoval(cut, graph);
  for (const EntryCopy& copy : duplicates) RemoveDuplicate(copy, plan);
  return std::move(plan);
}

// Returns the entries of which `plan` would erase every copy.
Result<IdSetsByShard> FindLastCopies(InventoryCut& cut, const RepairPlan& plan,
                                     std::string_view online_ids) {
  std::map<ShardId, pb::InventoryRequest> requests;
  for (const ShardId shard : cut.offline_shards()) requests[shard].set_includes_ids(true);
  for (const auto& [shard, repairs] : plan.repairs) {
    std::vector<EntryId> removed_ids;
    for (const pb::Repair& repair : repairs) {
      if (repair.has_remove_entry()) removed_ids.push_back(repair.remove_entry().id());
      if (repair.has_drop_range()) *requests.at(shard).add_dropped_ranges() = repair.drop_range();
    }
    requests.at(shard).set_removed_ids(EncodeIdSet(std::move(removed_ids)));
  }
  RIDGEWAY_ASSIGN_OR_RETURN(inventories, cut.ReadInventories(std::move(requests)));
  IdSetsByShard last_copies;
  for (const pb::ShardInventory& inventory : inventories) {
    if (inventory.erased_ids().empty()) continue;
    std::string ids = SubtractIdSets(inventory.erased_ids(), online_ids);
    for (const pb::ShardInventory& other : inventories) ids = SubtractIdSets(ids, other.ids());
    if (!ids.empty()) last_copies[inventory.shard()] = std::move(ids);
  }
  return last_copies;
}

}  // namespace

Result<RepairPlan> PlanStaleCopyRemoval(InventoryCut& cut, const PartitionGraph& graph,
                                        std::string_view online_ids) {
  RIDGEWAY_ASSIGN_OR_RETURN(renumbering, PlanRenumbering(cut, graph, online_ids));
  if (!renumbering.repairs.empty()) return std::move(renumbering);
  RIDGEWAY_ASSIGN_OR_RETURN(plan, PlanNextRemoval(cut, graph, online_ids));
  if (plan.repairs.empty()) return std::move(plan);
  RIDGEWAY_ASSIGN_OR_RETURN(ids, FindLastCopies(cut, plan, online_ids));
  if (ids.empty() || IsBugInjected("recovery_erases_last_copies")) return std::move(plan);
  return PlanSalvage(cut, ids);
}

Result<RepairPlan> PlanSalvage(InventoryCut& cut, const IdSetsByShard& ids) {
  RIDGEWAY_ASSIGN_OR_RETURN(entries, FindEntries(cut, ids));
  if (entries.empty())
    return Status(ErrorCode::kUnavailable, "another command is repairing the shards");
  RepairPlan salvage;
  for (const auto& [shard, address] : entries) {
    *salvage.AddRepair(shard).mutable_salvage_entry() = address;
  }
  return salvage;
}

}  // namespace ridgeway::recovery
