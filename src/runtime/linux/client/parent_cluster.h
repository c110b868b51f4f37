#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/address.h"
#include "runtime/cluster_label.h"

// A forked child must open its own clients, but continues the work of its parent's. These functions
// are thread-safe.
namespace ridgeway {

struct ClusterRegistration;

// Records that a client with the seeds of `seed_hash` belongs to `label`, for the children that are
// forked while the result exists.
std::shared_ptr<ClusterRegistration> RegisterCluster(uint64_t seed_hash, const ClusterLabel& label);
void RegisterNodes(ClusterRegistration& registration, std::span<const Address> nodes);

// Returns a label with ClusterLabel::kNoCluster unless the ancestors of this process have
// registered exactly one cluster for `seed_hash`.
ClusterLabel FindParentCluster(uint64_t seed_hash);

// Returns the nodes that the ancestors have registered for the cluster.
std::vector<Address> FindParentNodes(uint64_t cluster_id);

}  // namespace ridgeway
