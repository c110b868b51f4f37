#pragma once

#include <map>
#include <set>

#include "simulation/combinations/models/garbage_settings.h"
#include "simulation/combinations/world.h"

namespace ridgeway::simulation {

// Starts the name of a copy of shared files that is not published yet.
inline constexpr std::string_view kStagingComponent = "/.ridgeway-clone-";

// Starts the name of a file to which a writer gives the objects of another, without any guard.
inline constexpr std::string_view kDuplicatePrefix = "duplicate-";

// The storage servers: which shards have a file with each object, and whether a collector has freed
// it.
class ObjectStore {
 public:
  struct Object {
    // The shards with such a file, live or in the trash, and since when each has been online with
    // it.
    std::map<ShardId, TimePoint> owners;
    bool is_freed = false;
    bool was_shared = false;
    bool has_orphaned_copy = false;
    bool is_reused = false;  // A file has got it after its first one, and is no clone of an owner.
    bool was_owned = false;
    bool has_duplicate = false;          // A second file has got it, and not both were marked.
    TimePoint duplicate_time;            // When that first happened.
    std::optional<TimePoint> loss_time;  // When a shard last lost it.
  };

  // A staged file that was created after all marked files had lost its `objects`, or a later marked
  // copy of such a file. Also a duplicate outside the queue's guarantee, or a copy of one. It does
  // not count as their owner.
  struct OrphanedCopy {
    TimePoint time;
    std::set<ObjectId> objects;
    bool lacks_source = false;  // Not even another orphaned copy had one of them.
  };

  explicit ObjectStore(World& world);

  const Object& GetObject(ObjectId id) { return objects_[id]; }

  const OrphanedCopy* FindOrphanedCopy(EntryId id) const;

  std::set<ObjectId> ListFreedObjects() const;

  // Returns the path of a file that has `id`, or an empty string.
  std::string FindOwnerPath(ObjectId id) const;

  // An online shard has gained a file with the object, also by going online.
  Signal<ObjectId, ShardView, ShardView> object_gained;
  // It has lost the last one, also by a rename, a migration or the start of a recovery.
  Signal<ObjectId, ShardView, ShardView> object_lost;
  // The call has delivered the object. The collector frees it afterwards.
  Signal<ObjectId, CallRecord> object_delivered;

 private:
  bool IsOwner(EntryId id, const EntryView& entry, ObjectId object) const;
  void RecordSharedFiles(const ShardView& after);
  void RecordDuplicate(const ShardView& after, EntryId id, const EntryView& entry, ObjectId object,
                       bool is_new);
  bool IsWithinDelay(const Object& object) const;
  bool HasFile(absl::FunctionRef<bool(const std::pair<const EntryId, EntryView>&)> is_match) const;
  bool HasSource(const ShardView& after, ObjectId object, EntryId copy_id,
                 bool counts_orphans) const;
  void UpdateOwners(const ShardView& before, const ShardView& after);
  void FreeDeliveredObjects(const CallRecord& call);

  World& world_;
  const GarbageSettingsModel& settings_;
  std::map<ObjectId, Object> objects_;
  std::map<EntryId, std::vector<ObjectId>> entry_objects_;    // The last known ones.
  std::map<std::pair<ShardId, ObjectId>, int> owner_counts_;  // On online shards.
  std::map<std::string, EntryId> duplicate_names_;  // A restored file has a name, but not its id.
  std::map<EntryId, OrphanedCopy> orphaned_copies_;
};

}  // namespace ridgeway::simulation
