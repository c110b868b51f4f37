#include "simulation/combinations/feature.h"

namespace ridgeway::simulation {
namespace {

// The clock of one failure domain is wrong by up to two days.
class WrongClock final : public Feature {
 public:
  using Feature::Feature;

  void RunActivePhase(Actor& actor) override {
    world_.has_wrong_clock = true;
    const size_t domain = random_.GenerateBelow(world_.domain_count());
    while (WaitForNextAction(actor, 2s)) {
      const Duration error = Choose<Duration>({48h, 48h, -48h, 10min});
      const size_t node_count = world_.cluster().GetNodeCount();
      JumpClocks(domain, node_count, error);
      if (random_.GenerateBool(0.6) && WaitForNextAction(actor, 2s)) LeaveDomainAlone(domain);
      WaitForNextAction(actor, 15s);
      JumpClocks(domain, node_count, -error);
    }
  }

 private:
  // After its restart, the domain hears only its own clock.
  void LeaveDomainAlone(size_t domain) {
    if (world_.forbids_faults()) return;
    FaultTable& faults = world_.faults();
    for (size_t index = 0; index < world_.cluster().GetNodeCount(); ++index) {
      faults.EndFaultAfter(faults.CrashNode(index), index % world_.domain_count() == domain
                                                        ? 0s
                                                        : random_.GenerateDuration(2s, 8s));
    }
  }

  void JumpClocks(size_t domain, size_t node_count, Duration offset) {
    world_.Trace("the clock of domain {} jumps by {:.0f} s", domain, ToSeconds(offset));
    for (size_t index = domain; index < node_count; index += world_.domain_count()) {
      world_.cluster().GetMachine(index).JumpWallClock(offset);
    }
  }
};

const FeatureRegistration<WrongClock> kRegistration("wrong_clock", 0.15);

}  // namespace
}  // namespace ridgeway::simulation
