#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/memory_limit.h"

namespace ridgeway::simulation {
namespace {

constexpr Duration kSampleInterval = 20ms;

// No node exceeds its memory limit with its states, pinned pages, images of cuts and verifications.
class NodeMemoryChecker final : public Feature {
 public:
  using Feature::Feature;

  void RunActivePhase(Actor& actor) override {
    const MemoryLimitModel& memory = world_.GetModel<MemoryLimitModel>();
    // After a recovery, the nodes may have states that grew without a limit.
    while (memory.limit_bytes != 0 && world_.SleepWhileActive(actor, kSampleInterval) &&
           !memory.IsGrowthUnlimited()) {
      for (size_t index = 0; index < world_.cluster().GetNodeCount(); ++index) {
        const NodeMemory used = memory.MeasureReplicas(index);
        const uint64_t copy_bytes = used.copy_bytes - used.exempt_bytes;
        if (memory.base_bytes + used.state_bytes + copy_bytes <= memory.limit_bytes) continue;
        return world_.Fail(
            "node index {} has {} bytes of states, {} of copies and {} others, above its limit of "
            "{}",
            index, used.state_bytes, copy_bytes, memory.base_bytes, memory.limit_bytes);
      }
    }
  }
};

const FeatureRegistration<NodeMemoryChecker> kRegistration("check_node_memory", 1);

}  // namespace
}  // namespace ridgeway::simulation
