#include "namespace/entered_quotas.h"

#include "namespace/quota.h"

namespace ridgeway {

std::vector<std::string_view> ListEnteredRemoteQuotas(const PartitionTable& partitions,
                                                      const Partition& destination,
                                                      std::string_view source_path) {
  std::vector<std::string_view> paths;
  if (!destination.quota || IsTrashPath(destination.prefix)) return paths;
  for (const pb::QuotaRestriction& restriction : destination.quota->restrictions()) {
    const auto path = std::string_view(destination.prefix).substr(0, restriction.path_bytes());
    if (!restriction.has_ceiling() || IsWithinQuota(source_path, path)) continue;
    const Partition* owner = partitions.FindByKey({path, 0});
    if (owner == nullptr || owner->prefix != path) paths.push_back(path);
  }
  return paths;
}

}  // namespace ridgeway
