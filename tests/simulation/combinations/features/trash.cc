#include "base/trash_path.h"
#include "simulation/combinations/feature.h"
#include "simulation/combinations/path_generator.h"

namespace ridgeway::simulation {
namespace {

// Moves trees to the trash, and lists, restores and purges them.
class TrashWorkload final : public Feature {
 public:
  using Feature::Feature;

  void RunActivePhase(Actor& actor) override {
    const Duration mean_interval = Choose<Duration>({100ms, 400ms});
    while (WaitForNextAction(actor, mean_interval)) {
      const uint64_t choice = random_.GenerateBelow(10);
      if (choice < 4) {
        world_.clients().RemoveTree(paths_.SelectSubdirectory(), /*is_permanent=*/false);
      } else if (choice < 7) {
        world_.clients().StartCall(
            {"list_trash"}, {},
            [](AsyncClient& client, const auto& callback) { client.ListTrash(callback); });
      } else {
        UseTrashedTree();
      }
    }
  }

 private:
  // Sometimes a restore and a purge race.
  void UseTrashedTree() {
    std::vector<TrashId> ids;
    world_.observer().VisitEntries([&](const ShardView&, EntryId, const EntryView& entry) {
      const std::optional<TrashPath> path = ParseTrashPath(entry.path);
      if (path && path->IsTreeRoot()) ids.push_back(path->id);
    });
    if (ids.empty()) return;
    const std::string id = FormatTrashId(ChooseFrom(ids));
    const uint64_t choice = random_.GenerateBelow(10);
    if (choice < 4) world_.clients().PurgeTrash(id);
    if (choice < 3) return;
    const std::string destination = paths_.GenerateDirectoryPath();
    world_.clients().StartCall({"restore_trash", id, destination}, {},
                               [&](AsyncClient& client, const auto& callback) {
                                 client.RestoreTrash(id, {destination}, callback);
                               });
  }

  PathGenerator paths_{world_};
};

const FeatureRegistration<TrashWorkload> kRegistration("trash", 0.6);

}  // namespace
}  // namespace ridgeway::simulation
