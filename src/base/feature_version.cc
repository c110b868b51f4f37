#include "base/feature_version.h"

#include <fmt/format.h>

#include <algorithm>

namespace ridgeway {

Status FeatureVersionRange::CheckClusterVersion(uint32_t cluster_version) const {
  // Not kOldestFeatureVersion: once that rises, a cluster that skips a release must not pass.
  constexpr uint32_t kFirstRollingVersion = 5;
  if (cluster_version == 0 || Contains(std::max(cluster_version, kFirstRollingVersion))) return {};
  return Status(
      ErrorCode::kVersionMismatch,
      fmt::format("the cluster has feature version {}, and this node supports {} to {}; {}",
                  cluster_version, oldest, newest,
                  cluster_version > newest ? "install a later release on this node"
                                           : "upgrade the cluster one release at a time"));
}

Status CheckFeatureVersion(uint32_t current_version, uint32_t required_version,
                           std::string_view feature) {
  if (current_version >= required_version) return {};
  return Status(ErrorCode::kVersionMismatch,
                fmt::format("{} needs feature version {}, and the cluster has version {}; upgrade "
                            "every node, and end any hold with 'ridgeway admin upgrade resume'",
                            feature, required_version, current_version));
}

}  // namespace ridgeway
