#pragma once

#include <cstdint>

#include "ridgeway/status.h"

// A feature version names a set of messages and stored formats. A cluster has one at a time, and
// raises it once every node supports a later one. Until then no node uses a later format, so nodes
// of two releases can run together.
namespace ridgeway {

// The version that this release's clients use, and the newest that its nodes support.
inline constexpr uint8_t kFeatureVersion = 2;

// Version 1 is release 0.1.0. Its stored data is valid in version 2, but its messages are not.
inline constexpr uint8_t kOldestFeatureVersion = 2;

// The versions in which a node can serve clients and work with other nodes.
struct FeatureVersionRange {
  uint32_t oldest = kOldestFeatureVersion;
  uint32_t newest = kFeatureVersion;

  bool Contains(uint32_t version) const { return version >= oldest && version <= newest; }

  // Fails with version_mismatch unless a node with this range can be a member of a cluster with
  // `cluster_version`. A cluster that is new, or was last run by 0.1.0, has the version 0.
  Status CheckClusterVersion(uint32_t cluster_version) const;
};

}  // namespace ridgeway
