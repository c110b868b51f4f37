#include "simulation/combinations/procedures.h"

#include "base/trash_path.h"

namespace ridgeway::simulation {

void RemoveSharingFiles(World& world, Actor& actor) {
  for (const auto& [object, paths] : world.observer().FindSharedObjects()) {
    for (const std::string& path : std::span(paths).subspan(1)) {
      const std::optional<TrashPath> trash_path = ParseTrashPath(path);
      trash_path ? world.clients().PurgeTrash(FormatTrashId(trash_path->id))
                 : world.clients().Delete(path);
    }
  }
  actor.Sleep(200ms);
}

}  // namespace ridgeway::simulation
