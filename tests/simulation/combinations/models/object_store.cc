#include "simulation/combinations/models/object_store.h"

namespace ridgeway::simulation {

ObjectStore::ObjectStore(World& world) : world_(world) {
  world.observer().shard_changed.Subscribe(this, &ObjectStore::UpdateOwners);
  world.clients().call_ended.Subscribe(this, &ObjectStore::FreeDeliveredObjects);
}

bool ObjectStore::IsOwner(EntryId id, const EntryView& entry, ObjectId object) const {
  if (std::ranges::count(entry.objects, object) == 0) return false;
  const OrphanedCopy* copy = FindOrphanedCopy(id);
  return copy == nullptr || !copy->objects.contains(object);
}

// Sorted and distinct.
std::vector<ObjectId> ObjectStore::ListServedObjects(const ShardView& shard) const {
  std::vector<ObjectId> objects;
  if (shard.is_offline()) return objects;
  for (const auto& [id, entry] : shard.entries) {
    for (const ObjectId object : entry.objects) {
      if (IsOwner(id, entry, object)) objects.push_back(object);
    }
  }
  std::ranges::sort(objects);
  objects.erase(std::unique(objects.begin(), objects.end()), objects.end());
  return objects;
}

bool ObjectStore::HasOtherMarkedFile(ObjectId object, EntryId copy_id, bool counts_orphans) const {
  const auto is_owner = [&](const auto& item) {
    return item.first != copy_id && item.second.is_shared &&
           (counts_orphans ? std::ranges::count(item.second.objects, object) > 0
                           : IsOwner(item.first, item.second, object));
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
    const bool is_staged = entry.path.find(kStagingComponent) != std::string::npos;
    for (const ObjectId object : entry.objects) {
      // A file that replaces a staged one inherits the mark, but has objects of its own.
      const bool was_shared = std::exchange(objects_[object].was_shared, true);
      // A backup may have an orphaned copy that a workload has renamed.
      const bool may_be_orphaned = is_staged ? was_shared : objects_[object].has_orphaned_copy;
      if (!is_new || !may_be_orphaned || HasOtherMarkedFile(object, id, /*counts_orphans=*/false))
        continue;
      objects_[object].has_orphaned_copy = true;
      OrphanedCopy& copy =
          orphaned_copies_.try_emplace(id, OrphanedCopy{world_.Now()}).first->second;
      copy.objects.insert(object);
      copy.lacks_source |= is_staged && !HasOtherMarkedFile(object, id, /*counts_orphans=*/true);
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
  world_.observer().VisitEntries(
      [&](const ShardView& shard, EntryId entry_id, const EntryView& entry) {
        if (!shard.is_offline() && IsOwner(entry_id, entry, id)) path = entry.path;
      });
  return path;
}

}  // namespace ridgeway::simulation
