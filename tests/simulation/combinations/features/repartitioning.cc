#include "simulation/combinations/feature.h"
#include "simulation/combinations/path_generator.h"
#include "simulation/faults/random_repartitioner.h"

namespace ridgeway::simulation {
namespace {

// The operator's `admin migrate`, `split` and `merge`, and in some seeds a balancer without a
// policy.
class Repartitioning final : public Feature {
 public:
  using Feature::Feature;

  void RunActivePhase(Actor& actor) override {
    std::optional<RandomRepartitioner> repartitioner;
    if (random_.GenerateBool(0.5)) {
      repartitioner.emplace(world_.simulator(), world_.cluster(),
                            Choose<Duration>({40ms, 150ms, 600ms}));
    }
    if (random_.GenerateBool(0.5)) world_.RunCommand(actor, "admin balancer off");
    const Duration mean_interval = Choose<Duration>({300ms, 1500ms});
    while (WaitForNextAction(actor, mean_interval)) {
      world_.RunCommand(actor, GenerateCommand() + " --timeout 1");
    }
  }

 private:
  std::string GenerateCommand() {
    const std::string path = random_.GenerateBool(0.03) ? "/" : paths_.SelectDirectory();
    if (random_.GenerateBool(0.15)) return "admin merge " + path;
    if (random_.GenerateBool(0.15))
      return fmt::format("admin split {} --fragments {}", path, random_.GenerateBetween(2, 3));
    return fmt::format("admin migrate {} --to {}", path,
                       random_.GenerateBetween(kFirstShard, world_.observer().shards().size()));
  }

  PathGenerator paths_{world_};
};

const FeatureRegistration<Repartitioning> kRegistration("repartitioning", 0.7);

}  // namespace
}  // namespace ridgeway::simulation
