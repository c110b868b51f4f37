#include "base/feature_version.h"

#include <fmt/format.h>

namespace ridgeway {

Status FeatureVersionRange::CheckClusterVersion(uint32_t cluster_version) const {
  if (cluster_version < kOldestFeatureVersion || Contains(cluster_version)) return {};
  return Status(
      ErrorCode::kVersionMismatch,
      fmt::format("the cluster has feature version {}, and this node supports {} to {}; {}",
                  cluster_version, oldest, newest,
                  cluster_version > newest ? "install a later release on this node"
                                           : "upgrade the cluster one release at a time"));
}

}  // namespace ridgeway
