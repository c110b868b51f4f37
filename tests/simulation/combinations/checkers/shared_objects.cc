#include <algorithm>

#include "base/trash_path.h"
#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/recovery_log.h"

namespace ridgeway::simulation {
namespace {

// No shard delivers garbage while a recovery waits for the removal of files that share an object.
// It completes despite such files only if the queue is off, and then names them.
class SharedObjectChecker final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    world_.GetModel<RecoveryLog>().recovery_completed.Subscribe(this,
                                                                &SharedObjectChecker::CheckReport);
    world_.command_started.Subscribe(this, &SharedObjectChecker::RecordCommand);
    world_.command_ended.Subscribe(this, &SharedObjectChecker::RecordCommand);
    world_.observer().shard_changed.Subscribe(this, &SharedObjectChecker::CheckSuspension);
  }

 private:
  void RecordCommand(const CommandRecord& command) {
    if (command.IsSubcommand("admin", "recover-shard")) {
      is_recovery_waiting_ = command.HasError("share a location");
    }
  }

  // A new shard has only its empty trash root. It inherits the suspension with its first migration.
  static bool CanHaveGarbage(const ShardView& shard) {
    const auto is_trash_root = [&](const pb::Partition& partition) {
      return partition.route().directory_id() == GetTrashRootId(shard.id);
    };
    return !std::ranges::all_of(shard.partitions, is_trash_root) || !shard.entries.empty() ||
           shard.garbage.location_count() > 0 || shard.candidate_count > 0;
  }

  void CheckSuspension(const ShardView& before, const ShardView& after) {
    if (before.is_offline() && !after.is_offline() && after.garbage.settings().version() > 0) {
      recovered_paths_ = world_.observer().FindSharedObjects();
    }
    if (!recovered_paths_.empty()) ForgetUnsharedObjects();
    if (is_recovery_waiting_ && CanHaveGarbage(after) && after.garbage.suspensions().empty()) {
      world_.Fail("shard {} delivers garbage, although the recovery has found shared locations",
                  after.id);
    }
  }

  // The recovery searches one cut, which can precede a later owner, such as a restored file. So the
  // report must name the objects that were shared without interruption. A file that moves between
  // shards is temporarily only in an intent.
  void ForgetUnsharedObjects() {
    std::map<ObjectId, std::set<EntryId>> owner_ids;
    std::set<ObjectId> unmarked_objects;
    const auto add_owners = [&](const std::map<EntryId, EntryView>& entries) {
      for (const auto& [id, entry] : entries) {
        for (const ObjectId object : entry.objects) {
          if (!recovered_paths_.contains(object)) continue;
          owner_ids[object].insert(id);
          if (!entry.is_shared) unmarked_objects.insert(object);
        }
      }
    };
    for (const auto& [shard_id, shard] : world_.observer().shards()) {
      add_owners(shard.entries);
      for (const auto& [intent_id, intent] : shard.intents) add_owners(intent.incoming_entries);
    }
    std::erase_if(recovered_paths_, [&](const auto& item) {
      return owner_ids[item.first].size() < 2 || !unmarked_objects.contains(item.first);
    });
  }

  void CheckReport(const RecoveryRecord& recovery) {
    for (const auto& [object, paths] : world_.observer().FindSharedObjects()) {
      if (!recovered_paths_.contains(object)) continue;
      const bool has_moved = recovered_paths_[object] != paths;
      if (recovery.warnings.find(has_moved ? "location" : GetOriginalPath(paths.front())) !=
          std::string::npos)
        continue;
      world_.Fail("the recovery completed without a warning that {} and {} share object {}",
                  paths[0], paths[1], object);
    }
    recovered_paths_.clear();
  }

  bool is_recovery_waiting_ = false;
  std::map<ObjectId, std::vector<std::string>> recovered_paths_;
};

const FeatureRegistration<SharedObjectChecker> kRegistration("check_shared_objects", 1);

}  // namespace
}  // namespace ridgeway::simulation
