#include "simulation/combinations/feature.h"
#include "simulation/combinations/path_generator.h"

namespace ridgeway::simulation {
namespace {

constexpr int kFileCount = 36;

// Releases more locations on one shard than fit in a page or in its list of freed locations,
// sometimes after one that the collectors cannot free.
class GarbageBacklog final : public Feature {
 public:
  using Feature::Feature;

  void RunActivePhase(Actor& actor) override {
    ClientPool& clients = world_.clients();
    for (int burst_count = 0; burst_count < 10 && WaitForNextAction(actor, 1500ms); ++burst_count) {
      const std::string path = paths_.SelectDirectory() + "/wide";
      if (random_.GenerateBool(0.15)) {
        clients.StartCall(
            {.operation = "create", .path = path, .replaces = true}, {},
            [&](AsyncClient& client, const auto& callback) {
              client.Create(path,
                            {.locations = {{kFailedServer, random_.Generate()}}, .replace = true},
                            callback);
            });
      }
      for (int count = 0; count < kFileCount; ++count) {
        const auto replace_file = [&](const auto& done) {
          clients.CreateFile(path, /*replaces=*/true, kMaxLocationCount - 2, done);
        };
        if (!World::AwaitCall(actor, replace_file).status.ok()) break;
      }
      clients.Delete(path);
    }
  }

 private:
  PathGenerator paths_{world_};
};

const FeatureRegistration<GarbageBacklog> kRegistration("garbage_backlog", 0.12);

}  // namespace
}  // namespace ridgeway::simulation
