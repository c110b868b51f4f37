#include <fstream>

#include "base/path.h"
#include "protocol/garbage_messages.h"
#include "simulation/combinations/feature.h"
#include "simulation/combinations/path_generator.h"

namespace ridgeway::simulation {
namespace {

// An administrator exports a directory, and imports or mirrors that export after its files were
// removed, renamed or changed. Some imports are interrupted or killed. None accepts freed data.
class Imports final : public Feature {
 public:
  using Feature::Feature;

  void RunActivePhase(Actor& actor) override {
    while (WaitForNextAction(actor, 1s)) {
      const std::string directory = paths_.SelectSubdirectory();
      const CommandRecord exported = world_.RunCommand(actor, "export --timeout 2 " + directory);
      if (!exported.has_succeeded()) continue;
      const std::string file_name = world_.CreateFileName();
      std::ofstream(file_name) << exported.output;
      const bool is_mirror = random_.GenerateBool(0.4);
      if (!is_mirror || random_.GenerateBool(0.3)) RemoveOrRename(actor, directory);
      actor.Sleep(random_.GenerateDuration({}, 500ms));
      if (AreDeliveriesKnown()) ImportFile(actor, file_name, is_mirror ? directory : "");
    }
  }

 private:
  void RemoveOrRename(Actor& actor, const std::string& directory) {
    World::AwaitCall(actor, [&](const auto& done) {
      if (random_.GenerateBool(0.5)) {
        world_.clients().Rename(directory, paths_.GenerateDirectoryPath(), /*replaces=*/false,
                                done);
      } else {
        world_.clients().RemoveTree(directory, /*is_permanent=*/random_.GenerateBool(0.7), done);
      }
    });
  }

  // An import compares its input only with the deliveries that the shards remember. It checks
  // nothing if the queue has never been enabled.
  bool AreDeliveriesKnown() {
    return std::ranges::all_of(world_.observer().shards(), [](const auto& item) {
      const pb::GarbageQueueHeader& queue = item.second.garbage;
      return queue.settings().version() > 0 && queue.next_sequence() < kMaxFreedLocationCount;
    });
  }

  void ImportFile(Actor& actor, const std::string& file_name, const std::string& mirror_path) {
    std::string command = "import " + file_name + " --keep-going --threads 1 --timeout 2";
    if (!mirror_path.empty()) command += " --mirror " + mirror_path;
    if (random_.GenerateBool(0.3)) {
      world_.RunCommand(actor, command, world_.CreateTimeout(random_.GenerateDuration({}, 80ms)));
      if (random_.GenerateBool(0.5)) return;
    }
    if (!world_.RunCommand(actor, command).has_succeeded()) return;
    if (mirror_path.empty()) {
      RIDGEWAY_COVER("combination.export_imported");
    } else {
      RIDGEWAY_COVER("combination.export_mirrored");
    }
  }

  PathGenerator paths_{world_};
};

const FeatureRegistration<Imports> kRegistration("imports", 0.3);

}  // namespace
}  // namespace ridgeway::simulation
