#include "simulation/combinations/procedures.h"

#include "base/trash_path.h"

namespace ridgeway::simulation {

void RemoveSharingFiles(World& world, Actor& actor) {
  for (const std::string& sealed_path : ListSealedPaths(world)) {
    bool has_obsolete_file = false;
    for (const auto& [object, paths] : world.observer().FindSharedObjects()) {
      for (const std::string& path : std::span(paths).subspan(1))
        has_obsolete_file |= !ParseTrashPath(path) && path.starts_with(sealed_path + "/");
    }
    if (has_obsolete_file) UnsealTree(world, actor, sealed_path);
  }
  for (const auto& [object, paths] : world.observer().FindSharedObjects()) {
    for (const std::string& path : std::span(paths).subspan(1)) {
      const std::optional<TrashPath> trash_path = ParseTrashPath(path);
      trash_path ? world.clients().PurgeTrash(FormatTrashId(trash_path->id))
                 : world.clients().Delete(path);
    }
  }
  actor.Sleep(200ms);
}

std::vector<std::string> ListSealedPaths(World& world) {
  std::vector<std::string> paths;
  for (const auto& [id, shard] : world.observer().shards()) {
    for (const pb::Partition& partition : shard.partitions) {
      if (Entry{.attribute_block = partition.directory_attribute_block()}.GetSealId()) {
        paths.push_back(partition.route().prefix());
      }
    }
  }
  return paths;
}

void UnsealTree(World& world, Actor& actor, const std::string& path) {
  World::AwaitCall(actor, [&](const auto& done) {
    world.clients().StartCall(
        {.operation = "unseal_tree", .path = path}, done,
        [&](AsyncClient& client, const auto& callback) { client.UnsealTree(path, callback); });
  });
}

void UnsealAllTrees(World& world, Actor& actor) {
  for (const std::string& path : ListSealedPaths(world)) UnsealTree(world, actor, path);
}

}  // namespace ridgeway::simulation
