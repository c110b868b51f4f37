#include "base/path.h"
#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/object_store.h"
#include "simulation/combinations/path_generator.h"

namespace ridgeway::simulation {
namespace {

// A writer that ignores the rules of ownership, as an import without the admin role may. It gives
// the objects of a file to an unmarked second one, sometimes after it has deleted the first.
class Duplicates final : public Feature {
 public:
  using Feature::Feature;

  void RunActivePhase(Actor& actor) override {
    const Duration mean_interval = Choose<Duration>({100ms, 500ms});
    while (WaitForNextAction(actor, mean_interval)) CreateDuplicate(actor);
  }

 private:
  void CreateDuplicate(Actor& actor) {
    const std::string source = paths_.SelectFile();
    CreateOptions options{.size = 1};
    world_.observer().VisitEntries([&](const ShardView&, EntryId, const EntryView& entry) {
      if (entry.path != source || !options.locations.empty()) return;
      for (const ObjectId object : entry.objects)
        options.locations.push_back({kTrackedServer, object});
    });
    if (options.locations.empty()) return;
    const bool deletes_source_first = random_.GenerateBool(0.3);
    if (deletes_source_first) {
      World::AwaitCall(actor, [&](const auto& done) { world_.clients().Delete(source, done); });
      actor.Sleep(random_.GenerateDuration({}, 500ms));
    }
    const std::string path =
        JoinPath(paths_.SelectDirectory(), fmt::format("{}{}", kDuplicatePrefix, ++file_count_));
    World::AwaitCall(actor, [&](const auto& done) {
      world_.clients().StartCall({.operation = "create", .path = path, .size = options.size}, done,
                                 [&](AsyncClient& client, const auto& callback) {
                                   client.Create(path, options, callback);
                                 });
    });
    if (!deletes_source_first && random_.GenerateBool(0.7))
      world_.clients().Delete(random_.GenerateBool(0.5) ? source : path);
  }

  PathGenerator paths_{world_};
  int file_count_ = 0;
};

const FeatureRegistration<Duplicates> kRegistration("duplicates", 0.35);

}  // namespace
}  // namespace ridgeway::simulation
