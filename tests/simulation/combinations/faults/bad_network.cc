#include "simulation/combinations/feature.h"

namespace ridgeway::simulation {
namespace {

// Periods in which messages are slow, lost, duplicated, reordered or delayed for seconds.
class BadNetwork final : public Feature {
 public:
  using Feature::Feature;

  void RunActivePhase(Actor& actor) override {
    NetworkConditions& conditions = world_.simulator().GetNetwork().GetConditions();
    while (WaitForNextAction(actor, 3s)) {
      if (world_.forbids_faults()) continue;
      conditions = {.max_latency = Choose<Duration>({300us, 3ms, 10ms}),
                    .loss_probability = Choose({0.0, 0.01}),
                    .duplication_probability = Choose({0.0, 0.05}),
                    .reorder_probability = Choose({0.0, 0.05}),
                    .long_delay_probability = Choose({0.0, 0.01}),
                    .max_long_delay = Choose<Duration>({100ms, FaultTable::kMaxMessageDelay})};
      world_.Trace("the network is bad");
      const FaultTable::FaultId fault =
          world_.faults().AddFault([&conditions] { conditions = {}; });
      WaitForNextAction(actor, 6s);
      world_.faults().EndFault(fault);
      world_.Trace("the network is good");
    }
  }
};

const FeatureRegistration<BadNetwork> kRegistration("bad_network", 0.25);

}  // namespace
}  // namespace ridgeway::simulation
