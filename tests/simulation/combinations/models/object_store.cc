#include "simulation/combinations/models/object_store.h"

#include "base/coverage.h"
#include "base/path.h"

namespace ridgeway::simulation {

ObjectStore::ObjectStore(World& world)
    : world_(world), settings_(world.GetModel<GarbageSettingsModel>()) {
  world.observer().shard_changed.Subscribe(this, &ObjectStore::UpdateOwners);
  world.clients().call_ended.Subscribe(this, &ObjectStore::FreeDeliveredObjects);
}

bool ObjectStore::IsOwner(EntryId id, const EntryView& entry, ObjectId object) const {
  if (std::ranges::count(entry.objects, object) == 0) return false;
  const OrphanedCopy* copy = FindOrphanedCopy(id);
  return copy == nullptr || !copy->objects.contains(object);
}

// Ignores the new files of `after` that are not classified yet: one commit can create several files
// with one object, and none of them is the source of another.
bool ObjectStore::HasSource(const ShardView& after, ObjectId object, EntryId copy_id,
                            bool counts_orphans) const {
  return HasFile([&](const auto& item) {
    return (entry_objects_.contains(item.first) || !after.entries.contains(item.first)) &&
           item.first != copy_id && item.second.is_shared &&
           (counts_orphans ? std::ranges::count(item.second.objects, object) > 0
                           : IsOwner(item.first, item.second, object));
  });
}

bool ObjectStore::HasFile(
    absl::FunctionRef<bool(const std::pair<const EntryId, EntryView>&)> is_match) const {
  for (const auto& [shard_id, shard] : world_.observer().shards()) {
    if (std::ranges::any_of(shard.entries, is_match)) return true;
    for (const auto& [intent_id, intent] : shard.intents) {
      if (std::ranges::any_of(intent.incoming_entries, is_match)) return true;
    }
  }
  return false;
}

// True if the object was queued less than one delay ago, and no collector can have read it.
bool ObjectStore::IsWithinDelay(const Object& object) const {
  constexpr Duration kMaxCallTime = 15s;
  const auto is_recovered = [](const auto& item) { return item.second.incarnation() > 0; };
  if (!object.loss_time || object.is_freed || object.has_orphaned_copy ||
      std::ranges::any_of(world_.observer().shards(), is_recovered)) {
    return false;
  }
  const auto settings = settings_.GetPossibilities(*object.loss_time - kMaxCallTime, world_.Now());
  return !settings.may_be_disabled && world_.Now() < *object.loss_time + settings.min_delay;
}

void ObjectStore::RecordDuplicate(const ShardView& after, EntryId id, const EntryView& entry,
                                  ObjectId object_id, bool is_new) {
  Object& object = objects_[object_id];
  if (std::exchange(object.was_owned, true)) {
    object.is_reused |=
        !entry.is_shared || !HasSource(after, object_id, id, /*counts_orphans=*/false);
  }
  const bool is_unguarded =
      is_new && GetBaseName(entry.path).starts_with(kDuplicatePrefix) &&
      duplicate_names_.emplace(GetBaseName(entry.path), id).first->second == id;
  if (!is_unguarded && object.owners.empty() && !object.has_orphaned_copy) return;
  if (!object.has_duplicate) object.duplicate_time = world_.Now();
  bool has_owner = false;
  HasFile([&](const auto& item) {
    if (item.first == id || !IsOwner(item.first, item.second, object_id)) return false;
    object.has_duplicate |= !entry.is_shared || !item.second.is_shared;
    has_owner = true;
    return false;
  });
  object.has_duplicate |= is_unguarded;
  // A recovery can bring back an owner of a freed object. That does not protect a new duplicate.
  if (has_owner && !(is_unguarded && object.is_freed)) return;
  if (is_unguarded && IsWithinDelay(object)) {
    RIDGEWAY_COVER("combination.object_reused_within_delay");
  } else if (is_unguarded || (is_new && object.has_duplicate && object.has_orphaned_copy)) {
    object.has_orphaned_copy = true;
    orphaned_copies_.try_emplace(id, OrphanedCopy{world_.Now()})
        .first->second.objects.insert(object_id);
  }
}

void ObjectStore::RecordSharedFiles(const ShardView& after) {
  for (const auto& [id, entry] : after.SelectEntries(after.changed_ids)) {
    const bool is_new = !entry_objects_.contains(id);
    const std::vector<ObjectId> former_objects = std::exchange(entry_objects_[id], entry.objects);
    for (const ObjectId object : entry.objects) {
      if (std::ranges::count(former_objects, object) == 0)
        RecordDuplicate(after, id, entry, object, is_new);
    }
    if (!entry.is_shared) continue;
    const bool is_staged = entry.path.find(kStagingComponent) != std::string::npos;
    for (const ObjectId object : entry.objects) {
      // A file that replaces a staged one inherits the mark, but has objects of its own.
      const bool was_shared = std::exchange(objects_[object].was_shared, true);
      // A backup may have an orphaned copy that a workload has renamed.
      const bool may_be_orphaned = is_staged ? was_shared : objects_[object].has_orphaned_copy;
      if (!is_new || !may_be_orphaned || HasSource(after, object, id, /*counts_orphans=*/false))
        continue;
      objects_[object].has_orphaned_copy = true;
      OrphanedCopy& copy =
          orphaned_copies_.try_emplace(id, OrphanedCopy{world_.Now()}).first->second;
      copy.objects.insert(object);
      copy.lacks_source |= is_staged && !HasSource(after, object, id, /*counts_orphans=*/true);
    }
  }
}

const ObjectStore::OrphanedCopy* ObjectStore::FindOrphanedCopy(EntryId id) const {
  const auto copy = orphaned_copies_.find(id);
  return copy == orphaned_copies_.end() ? nullptr : &copy->second;
}

void ObjectStore::UpdateOwners(const ShardView& before, const ShardView& after) {
  RecordSharedFiles(after);
  std::map<ObjectId, int> former_counts;
  const auto count_owners = [&](const ShardView& shard, int increment) {
    if (shard.is_offline()) return;
    for (const auto& [id, entry] : shard.SelectEntries(after.changed_ids)) {
      for (const ObjectId object : entry.objects) {
        if (!IsOwner(id, entry, object)) continue;
        int& count = owner_counts_[{after.id, object}];
        former_counts.try_emplace(object, count);
        count += increment;
      }
    }
  };
  count_owners(before, -1);
  count_owners(after, 1);
  for (const auto& [id, former_count] : former_counts) {
    if (former_count == 0 || owner_counts_[{after.id, id}] > 0) continue;
    objects_[id].owners.erase(after.id);
    objects_[id].loss_time = world_.Now();
    object_lost.Emit(id, before, after);
  }
  for (const auto& [id, former_count] : former_counts) {
    if (former_count > 0 || owner_counts_[{after.id, id}] == 0) continue;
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
