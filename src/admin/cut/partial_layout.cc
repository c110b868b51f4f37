#include "admin/cut/partial_layout.h"

#include <algorithm>

#include "base/errors.h"
#include "base/trash_path.h"
#include "namespace/fragment_map.h"

namespace ridgeway {
namespace {

// Asks one replica of each shard at a time, and all shards in parallel.
Result<std::map<ShardId, pb::ShardAudit>> ReadAudits(ClusterCut& cut) {
  std::map<ShardId, pb::ShardAudit> audits;
  for (bool is_complete = false; !is_complete; cut.WaitForReplies()) {
    is_complete = true;
    std::vector<ClusterCut::Replica*> replicas;
    for (ClusterCut::Shard& shard : cut.shards()) {
      if (shard.is_skipped || audits.contains(shard.id)) continue;
      const auto replica =
          std::ranges::find_if(shard.replicas, &Status::ok, &ClusterCut::Replica::failure);
      if (replica == shard.replicas.end()) return ClusterCut::MakeUnreadableError(shard);
      replicas.push_back(&*replica);
      is_complete = false;
    }
    for (ClusterCut::Replica* replica : replicas) {
      cut.RequestAudit(*replica, [&, replica](pb::ShardAudit audit) {
        audits[replica->shard] = std::move(audit);
      });
    }
  }
  return audits;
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
  RIDGEWAY_ASSIGN_OR_RETURN(audits, ReadAudits(cut));
  for (const auto& [shard, audit] : audits) {
    // A cut waits for every transaction except those of a skipped coordinator, which may have
    // committed and acknowledged them.
    layout.incomplete_paths.insert(audit.undecided_directories().begin(),
                                   audit.undecided_directories().end());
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
