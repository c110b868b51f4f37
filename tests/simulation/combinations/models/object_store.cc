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

bool ObjectStore::HasOtherMarkedOwner(ObjectId object, EntryId copy_id) const {
  const auto is_owner = [&](const auto& item) {
    return item.first != copy_id && item.second.is_shared &&
           std::ranges::count(item.second.objects, object) > 0;
  };
  for (const auto& [shard_id, shard] : world_.observer().shards()) {
    if (std::ranges::any_of(shard.entries, is_owner)) return true;
    for (const auto& [intent_id, intent] : shard.intents) {
      if (std::ranges::any_of(intent.incoming_entries, is_owner)) return true;
    }
  }
  return false;
}

void ObjectStore::RecordSharedFiles(const ShardView& after) {
  for (const auto& [id, entry] : after.entries) {
    const bool is_new = known_ids_.insert(id).second;
    if (!entry.is_shared) continue;
    const size_t staging_index = entry.path.find(kStagingComponent);
    const bool is_new_copy = is_new && staging_index != std::string::npos;
    for (const ObjectId object : entry.objects) {
      // A file that replaces a staged one inherits the mark, but has objects of its own.
      const bool was_shared = std::exchange(objects_[object].was_shared, true);
      if (!is_new_copy || !was_shared || HasOtherMarkedOwner(object, id)) continue;
      objects_[object].has_orphaned_copy = true;
      const size_t separator = std::min(entry.path.find('/', staging_index + 1), entry.path.size());
      orphaned_copies_[id] = {world_.Now(), entry.path.substr(separator)};
    }
  }
}

const ObjectStore::OrphanedCopy* ObjectStore::FindOrphanedCopy(EntryId id) const {
  const auto copy = orphaned_copies_.find(id);
  return copy == orphaned_copies_.end() ? nullptr : &copy->second;
}

void ObjectStore::UpdateOwners(const ShardView& before, const ShardView& after) {
  RecordSharedFiles(after);
  const std::vector<ObjectId> old_objects = ListServedObjects(before);
  const std::vector<ObjectId> new_objects = ListServedObjects(after);
  for (const ObjectId id : old_objects) {
    if (std::ranges::binary_search(new_objects, id)) continue;
    objects_[id].owners.erase(after.id);
    if (!objects_[id].has_orphaned_copy) object_lost.Emit(id, before, after);
  }
  for (const ObjectId id : new_objects) {
    if (std::ranges::binary_search(old_objects, id)) continue;
    objects_[id].owners[after.id] = world_.Now();
    if (!objects_[id].has_orphaned_copy) object_gained.Emit(id, before, after);
  }
}

void ObjectStore::FreeDeliveredObjects(const CallRecord& call) {
  if (call.operation != "read_garbage" || !call.status.ok()) return;
  for (const Location& location : call.GetValue<GarbageBatch>().locations) {
    if (location.server != kTrackedServer) continue;
    if (!objects_[location.object].has_orphaned_copy) object_delivered.Emit(location.object, call);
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
