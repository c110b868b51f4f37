#include "simulation/combinations/feature.h"

namespace ridgeway::simulation {
namespace {

// Suspends all machines for minutes or hours, so that garbage delays and the trash's day pass.
class TimeSkips final : public Feature {
 public:
  using Feature::Feature;

  void RunActivePhase(Actor& actor) override {
    while (WaitForNextAction(actor, 6s)) {
      if (!world_.forbids_faults())
        world_.SkipTime(actor, Choose<Duration>({2min, 50min, 2h, 13h, 23h, 25h}));
    }
  }
};

const FeatureRegistration<TimeSkips> kRegistration("time_skips", 0.35);

}  // namespace
}  // namespace ridgeway::simulation
