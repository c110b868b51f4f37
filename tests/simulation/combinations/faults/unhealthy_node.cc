#include "simulation/combinations/feature.h"

namespace ridgeway::simulation {
namespace {

// One node is starved or flaps, for long enough that the controller may replace it.
class UnhealthyNode final : public Feature {
 public:
  using Feature::Feature;

  void RunActivePhase(Actor& actor) override {
    if (!WaitForNextAction(actor, 5s)) return;
    const size_t index = random_.GenerateBelow(world_.cluster().GetNodeCount());
    const bool is_starved = Choose({false, true});
    world_.Trace("node index {} {}", index, is_starved ? "is starved" : "flaps");
    const TimePoint end_time = Now() + 40s;
    while (Now() < end_time) {
      if (!world_.forbids_faults()) {
        FaultTable& faults = world_.faults();
        faults.EndFaultAfter(is_starved ? faults.PauseNode(index) : faults.IsolateNodes({index}),
                             is_starved ? 90ms : 2s);
      }
      if (!world_.SleepWhileActive(actor, is_starved ? 100ms : 2500ms)) return;
    }
  }
};

const FeatureRegistration<UnhealthyNode> kRegistration("unhealthy_node", 0.1);

}  // namespace
}  // namespace ridgeway::simulation
