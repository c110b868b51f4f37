#pragma once

#include <cstdint>

namespace ridgeway {

// Says which cluster a node belongs to, or which one a client expects. Several clusters may have
// the same credentials, so a certificate does not tell.
struct ClusterLabel {
  static constexpr uint64_t kNoCluster = 0;            // Of a node that has not joined yet.
  static constexpr uint64_t kAnyCluster = UINT64_MAX;  // Only in a client's label.

  // Returns true if a client with this label may use a node with the label `node`.
  bool Accepts(const ClusterLabel& node) const {
    return cluster_id == kAnyCluster ||
           (node.cluster_id == cluster_id && node.incarnation >= incarnation);
  }

  bool operator==(const ClusterLabel&) const = default;

  uint64_t cluster_id = kNoCluster;
  // It rises with each recovery from a lost majority. A revoked node that still runs has a lower
  // one than the recovered cluster.
  uint64_t incarnation = 0;
  // The source of the last backup that was completely restored into the cluster.
  uint64_t restored_cluster_id = kNoCluster;
};

}  // namespace ridgeway
