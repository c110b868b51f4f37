#include "namespace/release_owner.h"

#include "base/path.h"
#include "namespace/quota.h"

namespace ridgeway {

ReleaseOwner RecordReleaseOwner(Namespace& name_space, const Partition& partition) {
  if (!partition.quota) return {};
  const std::string_view directory = GetOriginalPath(partition.prefix);
  return {partition.directory_id,
          name_space.quota_directories().RecordQuota(
              directory, FindNearestQuotaPath(name_space.partitions(), partition))};
}

ReleaseOwner FindReleaseOwner(const Namespace& name_space, std::string_view path) {
  const std::string_view original_path = GetOriginalPath(path);
  if (!IsCanonicalPath(original_path) || IsRootPath(original_path)) return {};
  const QuotaKey quota = name_space.quota_directories().FindKey(GetParentPath(original_path));
  const Partition* parent =
      name_space.partitions().FindByKey(GetEntryRouteKey(name_space.hash_seed(), original_path));
  // The partition of a distant ancestor may belong to another quota.
  const bool is_parent_owner = parent != nullptr && parent->quota &&
                               name_space.quota_directories().FindKey(parent->prefix) == quota;
  return {is_parent_owner ? parent->directory_id : 0, quota};
}

}  // namespace ridgeway
