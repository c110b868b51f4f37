#pragma once

#include <cstdint>
#include <string_view>

#include "ridgeway/status.h"

// A feature version names a set of messages and stored formats. A cluster has one at a time, and
// raises it once every node supports a later one. Until then no node uses a later format, so nodes
// of two releases can run together.
namespace ridgeway {

// The newest version that this release supports. A feature compares the version in use with its own
// constant, and never with this one.
inline constexpr uint8_t kFeatureVersion = 7;

// That of release 0.2.0. The stored data of earlier versions is valid in this one, but their
// messages are not, so a cluster leaves them with a restart of all nodes. Version 1 is release
// 0.1.0, and versions 2 to 4 are development builds between 0.1.0 and 0.2.0.
inline constexpr uint8_t kOldestFeatureVersion = 5;

// The versions in which a node can serve clients and work with other nodes.
struct FeatureVersionRange {
  uint32_t oldest = kOldestFeatureVersion;
  uint32_t newest = kFeatureVersion;

  bool Contains(uint32_t version) const { return version >= oldest && version <= newest; }

  // Fails with version_mismatch unless a node with this range can be a member of a cluster with
  // `cluster_version`. That is 0 in a new cluster. Versions 1 to 4 count as 5, in which their
  // stored data is valid.
  Status CheckClusterVersion(uint32_t cluster_version) const;
};

// Fails with version_mismatch, and a message that names `feature`, if `current_version` is below
// `required_version`.
Status CheckFeatureVersion(uint32_t current_version, uint32_t required_version,
                           std::string_view feature);

}  // namespace ridgeway
