#include "shard/cut/scan_cuts.h"

#include <fmt/format.h>

namespace ridgeway {
namespace {

void AddHint(EntryId directory_id, ShardId shard, RouteList& hints) {
  pb::Route& hint = *hints.Add();
  hint.set_directory_id(directory_id);
  hint.set_shard(shard);
}

}  // namespace

Status MakeCutMemoryError(ShardId shard, uint64_t cut_id) {
  return Status(ErrorCode::kNotFound,
                fmt::format("this replica of shard {} dropped cut {}: its node has no memory for "
                            "the cut and the old versions of the entries that were written since; "
                            "retry with fewer writes or scans, or add memory or nodes",
                            shard, cut_id));
}

// The hints name no directory, since `cluster` may be out of date. DescribeScanRoot does.
RouteList ListScanRootHints(const Namespace& name_space, const ClusterView& cluster,
                            std::string_view path) {
  RouteList hints;
  AddHint(/*directory_id=*/0, name_space.shard(), hints);
  for (uint64_t hash = 0; hash <= kMaxNameHash;) {
    const std::optional<pb::Route> route = cluster.FindRoute({path, static_cast<NameHash>(hash)});
    if (!route || route->prefix() != path) break;
    AddHint(/*directory_id=*/0, route->shard(), hints);
    hash = std::max<uint64_t>(hash, route->last_hash()) + 1;
  }
  return hints;
}

bool DescribeScanRoot(const Namespace& name_space, std::string_view path, pb::ShardReply& reply) {
  const Resolution root = name_space.Resolve({path, 0});
  if (!root.found()) return false;
  RouteList& hints = *reply.mutable_boundary_hints();
  if (root.directory_id == root.partition->directory_id) {
    AddHint(root.directory_id, name_space.shard(), hints);
    return true;
  }
  const std::string prefix = std::string(GetRelativePath(path, root.partition->prefix)) + '/';
  const BoundaryMap& boundaries = root.partition->boundaries;
  for (auto item = boundaries.lower_bound(prefix);
       item != boundaries.end() && item->first.starts_with(prefix); ++item) {
    AppendDirectoryRoutes(item->second.directory_id, item->second.hints, hints);
  }
  return true;
}

}  // namespace ridgeway
