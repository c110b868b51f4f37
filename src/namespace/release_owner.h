#pragma once

#include <string_view>

#include "base/path.h"
#include "namespace/namespace.h"

namespace ridgeway {

// Returns the GarbageRange::owner for the locations of the removed or purged tree `path`: the
// directory of the local partition with a quota state that had its entry, or else 0.
inline EntryId FindReleaseOwner(const Namespace& name_space, std::string_view path) {
  const std::string_view original_path = GetOriginalPath(path);
  if (!IsCanonicalPath(original_path)) return 0;
  const Partition* partition =
      name_space.partitions().FindByKey(GetEntryRouteKey(name_space.hash_seed(), original_path));
  return partition != nullptr && partition->quota ? partition->directory_id : 0;
}

}  // namespace ridgeway
