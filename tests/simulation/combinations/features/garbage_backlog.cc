#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/memory_limit.h"
#include "simulation/combinations/path_generator.h"

namespace ridgeway::simulation {
namespace {

constexpr int kFileCount = 36;
constexpr uint64_t kLocationBytes = 10;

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
      for (int count = 0; count < kFileCount && !MayExceedMemoryLimit(); ++count) {
        const auto replace_file = [&](const auto& done) {
          clients.CreateFile(path, /*replaces=*/true, kMaxLocationCount - 2, done);
        };
        if (!World::AwaitCall(actor, replace_file).status.ok()) break;
      }
      clients.Delete(path);
    }
  }

 private:
  // A shard that is larger than the limit can get no new replica, so the cluster would never
  // settle.
  bool MayExceedMemoryLimit() {
    const MemoryLimitModel& memory = world_.GetModel<MemoryLimitModel>();
    if (memory.limit_bytes == 0 || !memory.IsGrowthUnlimited()) return false;
    return std::ranges::any_of(world_.observer().shards(), [&](const auto& item) {
      const uint64_t location_count =
          item.second.garbage.location_count() + item.second.candidate_count;
      return location_count * kLocationBytes > memory.limit_bytes / 2;
    });
  }

  PathGenerator paths_{world_};
};

const FeatureRegistration<GarbageBacklog> kRegistration("garbage_backlog", 0.12);

}  // namespace
}  // namespace ridgeway::simulation
