#include "simulation/combinations/models/trash_trees.h"

#include "base/path.h"
#include "base/trash_path.h"

namespace ridgeway::simulation {

namespace {

std::set<std::string> ListTreeIds(const ShardView& shard) {
  std::set<std::string> ids;
  if (shard.is_offline()) return ids;
  for (const auto& [id, entry] : shard.entries) {
    if (!entry.is_directory || !IsTrashPath(entry.path)) continue;
    const std::optional<TrashPath> path = ParseTrashPath(entry.path);
    if (path && path->IsTreeRoot()) ids.insert(FormatTrashId(path->id));
  }
  return ids;
}

}  // namespace

TrashModel::TrashModel(World& world) : world_(world) {
  world.observer().shard_changed.Subscribe(this, &TrashModel::UpdateTrees);
}

void TrashModel::UpdateTrees(const ShardView& before, const ShardView& after) {
  if (before.incarnation() != after.incarnation()) recovery_times_[after.id] = world_.Now();
  const std::set<std::string> old_ids = ListTreeIds(before);
  const std::set<std::string> new_ids = ListTreeIds(after);
  for (const std::string& id : new_ids) {
    if (!old_ids.contains(id))
      trees_[id] = {before.is_offline() ? recovery_times_[after.id] : world_.Now()};
  }
  for (const std::string& id : old_ids) {
    if (new_ids.contains(id)) continue;
    trees_[id].departure_time = before.GetEarliestDecisionTime(world_.Now());
    if (before.incarnation() == after.incarnation()) tree_departed.Emit(id, trees_[id]);
  }
}

bool TrashModel::HasStayedSince(const std::string& id, TimePoint start) const {
  const auto tree = trees_.find(id);
  return tree != trees_.end() && !tree->second.departure_time && tree->second.removal_time < start;
}

}  // namespace ridgeway::simulation
