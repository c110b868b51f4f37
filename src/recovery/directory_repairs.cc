#include <algorithm>

#include "base/attribute_block.h"
#include "base/coverage.h"
#include "base/injected_bug.h"
#include "base/trash_path.h"
#include "recovery/repair_plan.h"

namespace ridgeway::recovery {
namespace {

pb::DirectoryChange GetState(const ParentLink& link) {
  pb::DirectoryChange state;
  state.set_mtime_ns(link.entry->mtime_ns());
  state.set_update_count(link.entry->update_count());
  state.set_attribute_block(link.entry->attribute_block());
  return state;
}

pb::DirectoryChange GetState(const PartitionCopy* copy) {
  pb::DirectoryChange state;
  state.set_mtime_ns(copy->partition->mtime_ns());
  state.set_update_count(copy->partition->directory_update_count());
  state.set_attribute_block(copy->partition->directory_attribute_block());
  return state;
}

// A directory that was never updated needs no repair, which feature version 5 would lack.
bool IsOutdated(const pb::DirectoryChange& state, const pb::DirectoryChange& newest) {
  return state.update_count() != newest.update_count() ||
         state.attribute_block() != newest.attribute_block() ||
         (newest.update_count() > 0 && state.mtime_ns() != newest.mtime_ns());
}

// An entry or a partition that the recovery has created has no attributes.
pb::DirectoryChange FindNewestState(const BoundaryDirectory& directory) {
  std::vector<pb::DirectoryChange> states;
  states.reserve(directory.links.size() + directory.copies.size());
  for (const ParentLink& link : directory.links) states.push_back(GetState(link));
  for (const PartitionCopy* copy : directory.copies) states.push_back(GetState(copy));
  pb::DirectoryChange newest = std::ranges::max(states, {}, [](const pb::DirectoryChange& state) {
    return std::pair(state.update_count(), !state.attribute_block().empty());
  });
  newest.set_directory_id(directory.id);
  newest.set_seal_id(AttributeFields::ParseValid(newest.attribute_block()).seal_id);
  return newest;
}

class DirectoryRepairer {
 public:
  explicit DirectoryRepairer(const PartitionGraph& graph) : graph_(graph) {}

  RepairPlan Run() && {
    for (const auto& [id, directory] : graph_.directories()) {
      states_[id] = FindNewestState(directory);
    }
    std::map<EntryId, uint64_t> inherited_seal_ids;
    for (auto& [id, state] : states_) {
      if (AttributeFields::ParseValid(state.attribute_block()).seal_id == 0) continue;
      const std::vector<EntryId> tree = ListBoundaries(id);
      if (!IsIntact(tree)) {
        broken_root_ids_.push_back(id);
        continue;
      }
      for (const EntryId boundary_id : tree) inherited_seal_ids[boundary_id] = state.seal_id();
    }
    for (const EntryId id : broken_root_ids_) RemoveSeal(id);
    for (auto& [id, state] : states_) {
      state.set_seal_id(inherited_seal_ids[id]);
      RepairCopies(graph_.directories().at(id), state);
    }
    return std::move(plan_);
  }

 private:
  const std::string& GetPath(EntryId id) const {
    return graph_.directories().at(id).copies.at(0)->route().prefix();
  }

  // Returns `root_id`, and then the boundaries below it.
  std::vector<EntryId> ListBoundaries(EntryId root_id) const {
    std::vector<EntryId> ids = {root_id};
    for (size_t index = 0; index < ids.size(); ++index) {
      for (const PartitionCopy* copy : graph_.directories().at(ids[index]).copies) {
        for (const pb::Boundary& boundary : copy->partition->boundaries()) {
          ids.push_back(boundary.directory_id());
        }
      }
    }
    return ids;
  }

  // A partition without the seal is from before it, or has lost entries. No purge could remove a
  // sealed tree from the trash.
  bool IsIntact(const std::vector<EntryId>& tree) const {
    const uint64_t seal_id = states_.at(tree[0]).seal_id();
    const auto has_seal = [&](const PartitionCopy* copy) {
      return copy->partition->seal_id() == seal_id;
    };
    return IsBugInjected("recovery_keeps_broken_seal") ||
           (!IsTrashPath(GetPath(tree[0])) && std::ranges::all_of(tree, [&](EntryId id) {
             return (id == tree[0] || states_.at(id).seal_id() == 0) &&
                    std::ranges::all_of(graph_.directories().at(id).copies, has_seal);
           }));
  }

  void RemoveSeal(EntryId id) {
    RIDGEWAY_COVER("recovery.tree_unsealed");
    pb::DirectoryChange& state = states_.at(id);
    state.set_attribute_block(ReplaceSealId(state.attribute_block(), 0));
    state.set_update_count(state.update_count() + 1);
    plan_.findings.emplace(Finding::kUnsealed, GetPath(id));
  }

  void RepairCopies(const BoundaryDirectory& directory, const pb::DirectoryChange& state) {
    const auto add_repair = [&](ShardId shard) -> pb::ChangeDirectory& {
      pb::ChangeDirectory& repair = *plan_.AddRepair(shard).mutable_change_directory();
      *repair.mutable_change() = state;
      return repair;
    };
    for (const ParentLink& link : directory.links) {
      if (IsOutdated(GetState(link), state))
        *add_repair(link.parent->shard()).mutable_entry() = link.GetAddress();
    }
    for (const PartitionCopy* copy : directory.copies) {
      if (IsOutdated(GetState(copy), state) || copy->partition->seal_id() != state.seal_id()) {
        *add_repair(copy->shard()).mutable_partition() = copy->route();
      }
    }
  }

  const PartitionGraph& graph_;
  std::map<EntryId, pb::DirectoryChange> states_;
  std::vector<EntryId> broken_root_ids_;
  RepairPlan plan_;
};

}  // namespace

RepairPlan PlanDirectoryRepair(const PartitionGraph& graph) {
  return DirectoryRepairer(graph).Run();
}

}  // namespace ridgeway::recovery
