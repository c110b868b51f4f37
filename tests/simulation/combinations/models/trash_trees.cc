#include "simulation/combinations/models/trash_trees.h"

#include "base/path.h"
#include "base/trash_path.h"

namespace ridgeway::simulation {

namespace {

// Returns the former path for the id of each tree whose root is one of `entry_ids`.
std::map<std::string, std::string_view> ListTreeIds(const ShardView& shard,
                                                    const std::vector<EntryId>& entry_ids) {
  std::map<std::string, std::string_view> ids;
  if (shard.is_offline()) return ids;
  for (const auto& [id, entry] : shard.SelectEntries(entry_ids)) {
    if (!entry.is_directory || !IsTrashPath(entry.path)) continue;
    const std::optional<TrashPath> path = ParseTrashPath(entry.path);
    if (path && path->IsTreeRoot()) ids[FormatTrashId(path->id)] = path->original_path;
  }
  return ids;
}

}  // namespace

TrashModel::TrashModel(World& world) : world_(world), calls_(world.GetModel<CallLog>()) {
  world.observer().shard_changed.Subscribe(this, &TrashModel::UpdateTrees);
}

TimePoint TrashModel::FindRemovalTime(const ShardView& before, std::string_view path) const {
  TimePoint time = world_.Now();
  calls_.HasPossibleCause(before.GetEarliestDecisionTime(time), [&](const CallRecord& call) {
    if (call.operation == "trash_tree" && call.path == path) time = std::min(time, call.start_time);
    return false;
  });
  return time;
}

void TrashModel::UpdateTrees(const ShardView& before, const ShardView& after) {
  if (before.incarnation() != after.incarnation()) recovery_times_[after.id] = world_.Now();
  const auto old_ids = ListTreeIds(before, after.changed_ids);
  const auto new_ids = ListTreeIds(after, after.changed_ids);
  for (const auto& [id, path] : new_ids) {
    if (!old_ids.contains(id))
      trees_[id] = {before.is_offline() ? recovery_times_[after.id] : FindRemovalTime(before, path),
                    world_.Now()};
  }
  for (const auto& [id, path] : old_ids) {
    if (new_ids.contains(id)) continue;
    trees_[id].departure_time = before.GetEarliestDecisionTime(world_.Now());
    if (before.incarnation() == after.incarnation()) tree_departed.Emit(id, trees_[id]);
  }
}

bool TrashModel::HasStayedSince(const std::string& id, TimePoint start) const {
  const auto tree = trees_.find(id);
  return tree != trees_.end() && !tree->second.departure_time && tree->second.arrival_time < start;
}

}  // namespace ridgeway::simulation
