#pragma once

#include "shard/state/shard_state.h"
#include "simulation/combinations/world.h"

namespace ridgeway::simulation {

struct NodeMemory {
  uint64_t state_bytes = 0;
  uint64_t copy_bytes = 0;  // Pinned pages, the images of cuts, and the filters of verifications.
  // A part of that: the mean image of a replica with a backup, check or recovery. One always fits.
  uint64_t exempt_bytes = 0;
};

// The memory limit of each node. At the end, and for a recovery, the operator provides memory for
// all that a node has. The limit then applies only to the placement and the snapshot of a replica.
class MemoryLimitModel {
 public:
  explicit MemoryLimitModel(World& world) : world_(world) {}

  bool IsGrowthUnlimited() const { return !world_.IsActive() || world_.forbids_faults(); }

  NodeMemory MeasureReplicas(size_t node_index) const {
    NodeMemory memory;
    ClusterMember* node = world_.cluster().FindMember(node_index);
    if (node == nullptr) return memory;
    for (const auto& [id, member] : node->replicas().members()) {
      if (member->replica == nullptr) continue;
      const ShardState& state = member->replica->state();
      const pb::OpenCuts cuts = member->replica->DescribeCuts();
      if (cuts.cut_count() > cuts.scan_count()) {
        memory.exempt_bytes += cuts.image_bytes() / cuts.cut_count();
      }
      memory.state_bytes += state.GetBytes();
      memory.copy_bytes += state.name_space.tree().GetPinnedBytes() + cuts.image_bytes() +
                           member->context->verification_bytes;
    }
    return memory;
  }

  uint64_t limit_bytes = 0;  // 0 if the seed has no limit.
  uint64_t base_bytes = 0;   // The resident size of a node without replicas.

 private:
  World& world_;
};

}  // namespace ridgeway::simulation
