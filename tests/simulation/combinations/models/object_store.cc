#include "simulation/combinations/models/object_store.h"

namespace ridgeway::simulation {

namespace {

// Sorted and distinct.
std::vector<ObjectId> ListServedObjects(const ShardView& shard) {
  std::vector<ObjectId> objects;
  if (shard.is_offline()) return objects;
  for (const auto& [id, entry] : shard.entries)
    std::ranges::copy(entry.objects, std::back_inserter(objects));
  std::ranges::sort(objects);
  objects.erase(std::unique(objects.begin(), objects.end()), objects.end());
  return objects;
}

}  // namespace

ObjectStore::ObjectStore(World& world) : world_(world) {
  world.observer().shard_changed.Subscribe(this, &ObjectStore::UpdateOwners);
  world.clients().call_ended.Subscribe(this, &ObjectStore::FreeDeliveredObjects);
}

void ObjectStore::UpdateOwners(const ShardView& before, const ShardView& after) {
  const std::vector<ObjectId> old_objects = ListServedObjects(before);
  const std::vector<ObjectId> new_objects = ListServedObjects(after);
  for (const ObjectId id : old_objects) {
    if (std::ranges::binary_search(new_objects, id)) continue;
    objects_[id].owners.erase(after.id);
    object_lost.Emit(id, before, after);
  }
  for (const ObjectId id : new_objects) {
    if (std::ranges::binary_search(old_objects, id)) continue;
    objects_[id].owners[after.id] = world_.Now();
    object_gained.Emit(id, before, after);
  }
}

void ObjectStore::FreeDeliveredObjects(const CallRecord& call) {
  if (call.operation != "read_garbage" || !call.status.ok()) return;
  for (const Location& location : call.GetValue<GarbageBatch>().locations) {
    if (location.server != kTrackedServer) continue;
    object_delivered.Emit(location.object, call);
    objects_[location.object].is_freed = true;
  }
}

std::set<ObjectId> ObjectStore::ListFreedObjects() const {
  std::set<ObjectId> ids;
  for (const auto& [id, object] : objects_) {
    if (object.is_freed) ids.insert(id);
  }
  return ids;
}

std::string ObjectStore::FindOwnerPath(ObjectId id) const {
  std::string path;
  world_.observer().VisitEntries([&](const ShardView& shard, EntryId, const EntryView& entry) {
    if (!shard.is_offline() && std::ranges::count(entry.objects, id) > 0) path = entry.path;
  });
  return path;
}

}  // namespace ridgeway::simulation
