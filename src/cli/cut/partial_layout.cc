#include "cli/cut/partial_layout.h"

#include <algorithm>
#include <optional>

#include "base/errors.h"
#include "base/trash_path.h"
#include "namespace/fragment_map.h"

namespace ridgeway {
namespace {

Result<pb::ShardAudit> ReadAnyAudit(ClusterCut& cut, ClusterCut::Shard& shard) {
  for (ClusterCut::Replica& replica : shard.replicas) {
    if (!replica.failure.ok()) continue;
    std::optional<pb::ShardAudit> result;
    cut.RequestAudit(replica, [&](pb::ShardAudit audit) { result = std::move(audit); });
    cut.WaitForReplies();
    if (result) return *std::move(result);
  }
  return ClusterCut::MakeUnreadableError(shard);
}

void AddPartition(const pb::Route& route, PartialLayout& layout) {
  size_t depth = 0;
  for (std::string_view path = route.prefix();
       !IsRootPath(path) && GetParentPath(path) != kTrashPath; path = GetParentPath(path)) {
    layout.ancestor_paths.emplace(path);
    ++depth;
  }
  layout.partitions_by_depth[depth].push_back(route);
}

}  // namespace

Result<PartialLayout> ReadPartialLayout(ClusterCut& cut) {
  PartialLayout layout;
  std::map<EntryId, std::string> boundary_paths = {{kRootId, "/"}};
  std::map<EntryId, FragmentMap> fragments;
  for (ClusterCut::Shard& shard : cut.shards()) {
    if (shard.is_skipped) continue;
    RIDGEWAY_ASSIGN_OR_RETURN(audit, ReadAnyAudit(cut, shard));
    for (const pb::Partition& partition : audit.space().partitions()) {
      const pb::Route& route = partition.route();
      AddPartition(route, layout);
      fragments[route.directory_id()].Assign(ToFragment(route));
      boundary_paths[route.directory_id()] = route.prefix();
      for (const pb::Boundary& boundary : partition.boundaries()) {
        boundary_paths[boundary.directory_id()] =
            JoinPath(route.prefix(), boundary.relative_path());
      }
    }
  }
  for (const auto& [id, path] : boundary_paths) {
    layout.boundary_ids.insert(id);
    if (!fragments[id].CoversAllHashes()) layout.incomplete_paths.insert(path);
  }
  return layout;
}

}  // namespace ridgeway
