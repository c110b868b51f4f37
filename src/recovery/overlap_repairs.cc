#include <algorithm>

#include "base/coverage.h"
#include "recovery/repair_plan.h"
#include "shard/recovery/id_set.h"

namespace ridgeway::recovery {
namespace {

// Returns the directories that an online shard holds with all their children, and without a
// boundary.
std::set<EntryId> FindMergedDirectories(const PartitionGraph& graph, std::string_view online_ids) {
  std::vector<EntryId> ids;
  for (const auto& [id, directory] : graph.directories()) {
    if (!directory.HasOnlineCopy() && !directory.HasOnlineLink()) ids.push_back(id);
  }
  ids = DecodeIdSet(IntersectIdSets(EncodeIdSet(std::move(ids)), online_ids), SIZE_MAX);
  return {ids.begin(), ids.end()};
}

void DropRange(const PartitionCopy& copy, HashRange range, RepairPlan& plan) {
  RIDGEWAY_COVER("recovery.moved_range_dropped");
  pb::Route& route = *plan.AddRepair(copy.shard()).mutable_drop_range();
  route.set_directory_id(copy.route().directory_id());
  SetFragment({range, copy.shard(), copy.route().version()}, route);
}

// A rename that copies a directory gives it a new key, so a copy with another key precedes that.
void DropOverlappingCopies(const BoundaryDirectory& directory, bool is_merged, RepairPlan& plan) {
  const uint64_t directory_key = directory.GetEntry().directory_key();
  FragmentMap kept;
  for (const PartitionCopy* copy : directory.copies) {
    const HashRange range = GetRange(copy->route());
    if (copy->is_offline && (is_merged || copy->partition->directory_key() != directory_key)) {
      DropRange(*copy, range, plan);
      continue;
    }
    for (const Fragment& other : kept.fragments()) {
      if (!copy->is_offline || !other.range.Overlaps(range)) continue;
      DropRange(*copy,
                {std::max(range.first, other.range.first), std::min(range.last, other.range.last)},
                plan);
    }
    kept.Assign({range});
  }
}

void RemoveSurplusLinks(const BoundaryDirectory& directory, bool is_merged, RepairPlan& plan) {
  const uint64_t directory_key = directory.GetEntry().directory_key();
  const auto is_valid = [&](const ParentLink& link) {
    return !is_merged && link.entry->directory_key() == directory_key;
  };
  const auto best = std::ranges::max_element(directory.links, {}, [&](const ParentLink& link) {
    return std::tuple(
        !link.parent->is_offline, is_valid(link),
        !directory.copies.empty() && directory.copies[0]->route().prefix() == link.GetPath());
  });
  for (const ParentLink& link : directory.links) {
    if (!link.parent->is_offline || (&link == &*best && is_valid(link))) continue;
    RIDGEWAY_COVER("recovery.surplus_link_removed");
    *plan.AddRepair(link.parent->shard()).mutable_remove_entry() = link.GetAddress();
  }
}

}  // namespace

RepairPlan PlanOverlapRemoval(const PartitionGraph& graph, std::string_view online_ids) {
  const std::set<EntryId> merged_ids = FindMergedDirectories(graph, online_ids);
  RepairPlan plan;
  // The links come second, because one in a dropped copy must not displace another.
  for (const auto add_repairs : {DropOverlappingCopies, RemoveSurplusLinks}) {
    for (const auto& [id, directory] : graph.directories()) {
      add_repairs(directory, merged_ids.contains(id), plan);
    }
    if (!plan.repairs.empty()) break;
  }
  return plan;
}

}  // namespace ridgeway::recovery
