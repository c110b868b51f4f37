#include <algorithm>

#include "base/coverage.h"
#include "base/injected_bug.h"
#include "base/trash_path.h"
#include "namespace/repairs.h"
#include "protocol/frame.h"
#include "recovery/repair_plan.h"

namespace ridgeway::recovery {
namespace {

const std::string& GetPrefix(const BoundaryDirectory& directory) {
  return directory.copies[0]->route().prefix();
}

// An online partition keeps its path if an offline shard has another for it.
bool OverridesLink(const BoundaryDirectory& directory, const std::string& link_path) {
  const auto confirms_path = [&](const PartitionCopy* copy) {
    return !copy->is_offline && copy->route().prefix() == link_path;
  };
  return directory.HasOnlineCopy() && !directory.HasOnlineLink() &&
         std::ranges::none_of(directory.copies, confirms_path) &&
         !IsBugInjected("recovery_reverts_online_paths");
}

class TreeRepairer {
 public:
  explicit TreeRepairer(const PartitionGraph& graph) : graph_(graph) {}

  RepairPlan Run() && {
    VisitTree(kRootId, "/");
    for (const pb::ShardInventory& inventory : graph_.inventories()) {
      VisitTree(GetTrashRootId(inventory.shard()), FormatTrashRootPath(inventory.shard()));
    }
    if (plan_.repairs.empty()) AttachOrphans();
    if (plan_.repairs.empty()) BreakCycle();
    return std::move(plan_);
  }

 private:
  void VisitTree(EntryId root_id, const std::string& root_path) {
    for (std::vector<std::pair<EntryId, std::string>> stack = {{root_id, root_path}};
         !stack.empty();) {
      const auto [id, path] = std::move(stack.back());
      stack.pop_back();
      if (!paths_.emplace(id, path).second) continue;
      const BoundaryDirectory& directory = graph_.directories().at(id);
      directories_by_path_[path] = &directory;
      for (const HashRange gap : FindGaps(directory.GetFragments())) FillGap(directory, path, gap);
      SetPrefixes(directory, path);
      for (const PartitionCopy* copy : directory.copies) {
        for (const pb::Boundary& boundary : copy->partition->boundaries()) {
          std::string child_path = JoinPath(path, boundary.relative_path());
          if (OverridesLink(graph_.directories().at(boundary.directory_id()), child_path)) continue;
          stack.emplace_back(boundary.directory_id(), std::move(child_path));
        }
      }
    }
  }

  void SetPrefixes(const BoundaryDirectory& directory, const std::string& path) {
    for (const PartitionCopy* copy : directory.copies) {
      if (copy->route().prefix() == path) continue;
      if (!copy->is_offline) RIDGEWAY_COVER("recovery.online_prefix_changed");
      (*plan_.AddRepair(copy->shard()).mutable_set_prefix() = copy->route()).set_prefix(path);
    }
  }

  void FillGap(const BoundaryDirectory& directory, const std::string& path, HashRange gap) {
    const pb::ShardInventory::DelegatedDirectory entry = directory.GetEntry();
    pb::Partition partition;
    partition.mutable_route()->set_prefix(path);
    partition.mutable_route()->set_directory_id(directory.id);
    SetFragment({gap}, *partition.mutable_route());
    partition.set_directory_key(entry.directory_key());
    partition.set_mtime_ns(entry.mtime_ns());
    ShardId offline_shard = 0;
    for (const pb::ShardInventory& inventory : graph_.inventories()) {
      if (inventory.recovery().is_offline()) offline_shard = inventory.shard();
      for (const pb::Partition& garbage : inventory.restorable_partitions()) {
        if (garbage.directory_key() != entry.directory_key() || GetRange(garbage.route()) != gap) {
          continue;
        }
        RIDGEWAY_COVER("recovery.partition_restored");
        *partition.mutable_boundaries() = garbage.boundaries();
        partition.set_nesting_bytes(
            kMaxRenamedPathBytes);  // It is measured when a rename needs it.
        *plan_.AddRepair(inventory.shard()).mutable_restore_partition() = std::move(partition);
        plan_.findings.emplace(Finding::kIncomplete, path);
        return;
      }
    }
    RIDGEWAY_COVER("recovery.empty_partition_created");
    *plan_.AddRepair(offline_shard).mutable_create_partition() = std::move(partition);
    plan_.findings.emplace(Finding::kEntriesLost, path);
  }

  // Attaches no two directories of which one is below the other: the first changes the second's
  // parent partition.
  void AttachOrphans() {
    std::vector<const BoundaryDirectory*> orphans;
    for (const auto& [id, directory] : graph_.directories()) {
      const bool follows_parent =
          directory.HasOnlineLink() || (!directory.links.empty() && !directory.HasOnlineCopy());
      if (!paths_.contains(id) && !follows_parent) orphans.push_back(&directory);
    }
    std::ranges::stable_sort(orphans, {}, [](const BoundaryDirectory* orphan) {
      return std::pair(GetPrefix(*orphan).size(), !orphan->HasOnlineCopy());
    });
    std::set<std::string_view> attached_paths;
    for (const BoundaryDirectory* orphan : orphans) {
      std::string_view ancestor = GetPrefix(*orphan);
      while (!IsRootPath(ancestor) && !attached_paths.contains(ancestor)) {
        ancestor = GetParentPath(ancestor);
      }
      if (!IsRootPath(ancestor)) continue;
      attached_paths.insert(GetPrefix(*orphan));
      AttachOrphan(*orphan);
    }
    // An attachment renames an entry that is in its way, and a later removal would miss that.
    for (auto& [shard, repairs] : plan_.repairs)
      std::ranges::stable_partition(repairs, &pb::Repair::has_remove_entry);
  }

  void AttachOrphan(const BoundaryDirectory& orphan) {
    const std::string lost_and_found_path = FormatLostAndFoundPath(orphan.id);
    if (GetPrefix(orphan) != lost_and_found_path && CanAttachAtPrefix(orphan)) {
      RIDGEWAY_COVER("recovery.orphan_reattached");
      return AttachAt(orphan, GetPrefix(orphan), Finding::kReattached);
    }
    // Only some participants have committed a rename, and its destination has not.
    for (const ParentLink& link : orphan.links) {
      const auto parent = paths_.find(link.parent->route().directory_id());
      if (parent == paths_.end()) continue;
      return SetPrefixes(orphan, JoinPath(parent->second, link.boundary->relative_path()));
    }
    if (std::ranges::all_of(orphan.copies, &PartitionCopy::is_empty)) {
      RIDGEWAY_COVER("recovery.empty_orphan_dropped");
      for (const PartitionCopy* copy : orphan.copies) {
        *plan_.AddRepair(copy->shard()).mutable_drop_range() = copy->route();
      }
      return;
    }
    RIDGEWAY_COVER("recovery.orphan_in_lost_and_found");
    AttachAt(orphan, lost_and_found_path, Finding::kLostAndFound);
  }

  // Returns the partition that holds, or would hold, the entry `path`.
  const PartitionCopy& FindOwner(std::string_view path) const {
    std::string_view prefix = GetParentPath(path);
    while (!directories_by_path_.contains(prefix)) prefix = GetParentPath(prefix);
    const NameHash hash =
        HashName(graph_.hash_seed(), GetFirstComponent(GetRelativePath(path, prefix)));
    return **std::ranges::find_if(
        directories_by_path_.find(prefix)->second->copies,
        [&](const PartitionCopy* copy) { return GetRange(copy->route()).Contains(hash); });
  }

  // An online shard knows that it has no such entry.
  bool CanAttachAtPrefix(const BoundaryDirectory& orphan) const {
    if (!FindOwner(GetPrefix(orphan)).is_offline) return false;
    // An offline shard may have missed a restore, and the trash would then purge a live tree.
    if (IsTrashPath(GetPrefix(orphan)) && !orphan.HasOnlineCopy()) return false;
    const auto occupant = directories_by_path_.find(GetPrefix(orphan));
    return occupant == directories_by_path_.end() ||
           (orphan.HasOnlineCopy() && !occupant->second->HasOnlineCopy());
  }

  void AttachAt(const BoundaryDirectory& orphan, const std::string& path, Finding finding) {
    for (const ParentLink& link : orphan.links) RemoveLink(link);
    const PartitionCopy& owner = FindOwner(path);
    const pb::ShardInventory::DelegatedDirectory entry = orphan.GetEntry();
    pb::AttachDirectory& attach = *plan_.AddRepair(owner.shard()).mutable_attach_directory();
    attach.mutable_entry()->set_directory_id(owner.route().directory_id());
    *attach.mutable_entry()->mutable_relative_path() =
        GetRelativePath(path, owner.route().prefix());
    attach.mutable_entry()->set_id(orphan.id);
    attach.set_directory_key(entry.directory_key());
    attach.set_mtime_ns(entry.mtime_ns());
    orphan.GetFragments().AppendTo(*attach.mutable_hints());
    plan_.findings.emplace(finding, path);
  }

  void RemoveLink(const ParentLink& link) {
    *plan_.AddRepair(link.parent->shard()).mutable_remove_entry() = link.GetAddress();
  }

  // Offline shards that describe different times can each have the other's directory as a child.
  void BreakCycle() {
    for (const auto& [id, directory] : graph_.directories()) {
      if (paths_.contains(id) || directory.copies.empty() || directory.HasOnlineLink()) continue;
      RIDGEWAY_COVER("recovery.cycle_broken");
      return RemoveLink(directory.links.at(0));
    }
  }

  const PartitionGraph& graph_;
  RepairPlan plan_;
  // The directories that the root reaches.
  std::map<EntryId, std::string> paths_;
  std::map<std::string, const BoundaryDirectory*, std::less<>> directories_by_path_;
};

}  // namespace

RepairPlan PlanTreeRepair(const PartitionGraph& graph) { return TreeRepairer(graph).Run(); }

}  // namespace ridgeway::recovery
