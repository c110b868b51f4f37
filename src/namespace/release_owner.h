#pragma once

#include <string_view>

#include "namespace/namespace.h"

namespace ridgeway {

inline bool MayHaveLocations(const Entry& entry) {
  return entry.is_directory() || !entry.locations.empty();
}

// For the locations that a write in `partition` releases. Adds its quota to QuotaDirectories.
ReleaseOwner RecordReleaseOwner(Namespace& name_space, const Partition& partition);

// For those of the removed or purged tree `path`. The owner's directory is that of the local
// partition that serves its original path, if that has a quota state.
ReleaseOwner FindReleaseOwner(const Namespace& name_space, std::string_view path);

}  // namespace ridgeway
