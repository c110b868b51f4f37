#pragma once

#include <string_view>

#include "storage/atomic_file.h"

namespace ridgeway {

inline constexpr char kIdentityFileName[] = "identity";
inline constexpr char kClusterMapFileName[] = "cluster-map";

// True if the entry `name` of a data directory holds a node's state. A directory without such an
// entry counts as empty, whatever else it has, such as lost+found or quarantined files.
inline bool IsNodeFileName(std::string_view name) {
  if (name.ends_with(kTemporaryFileSuffix)) return false;
  name = name.substr(0, name.rfind(kSecondCopySuffix));
  return name == kIdentityFileName || name == kClusterMapFileName || name.starts_with("log-") ||
         name.starts_with("log.") || name.starts_with("snapshot-");
}

}  // namespace ridgeway
