#include "node/reporting/route_changes.h"

#include "base/path.h"

namespace ridgeway {

std::optional<pb::RouteDelta> DiffChangedRoutes(const ClusterMap& map,
                                                const Namespace& name_space) {
  const ShardId shard = name_space.shard();
  if (map.GetRouteVersion(shard) == 0) return std::nullopt;
  const ClusterMap::ShardRoutes& known = *map.routes().at(shard);
  const auto keys = name_space.ListPartitionChanges(known.version - 1);
  if (!keys || known.part_count != 0) return std::nullopt;
  pb::RouteDelta delta;
  delta.set_shard(shard);
  delta.set_base_version(known.version);
  delta.set_version(name_space.version_clock() + 1);
  size_t added_bytes = 0;
  for (const PartitionKey& key : *keys) {
    const Partition* partition = name_space.partitions().FindRouted(key);
    if (partition != nullptr && partition->prefix.size() <= kMaxPathBytes) {
      if (added_bytes >= kRouteDeltaBytes) return std::nullopt;
      pb::Route& added = *delta.add_added();
      added = partition->GetRoute(shard);
      added_bytes += added.ByteSizeLong();
    } else if (known.routes.contains(key)) {
      pb::Route& removed = *delta.add_removed();
      removed.set_directory_id(key.first);
      removed.set_first_hash(key.second);
    }
  }
  return delta;
}

}  // namespace ridgeway
