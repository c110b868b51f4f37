#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/object_store.h"
#include "simulation/combinations/models/recovery_log.h"
#include "simulation/combinations/path_generator.h"

namespace ridgeway::simulation {
namespace {

// No file that is live, or restorable from the trash, has an object that a collector has freed. A
// recovery may bring one back only with the operator's --accept-freed-data, in lost+found too.
// Unless it has said that it may not know all such files, it moves each there and reports it.
class FreedObjectChecker final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    recoveries_ = &world_.GetModel<RecoveryLog>();
    store_ = &world_.GetModel<ObjectStore>();
    store_->object_delivered.Subscribe(this, &FreedObjectChecker::CheckDelivery);
    store_->object_gained.Subscribe(this, &FreedObjectChecker::CheckNewOwner);
    recoveries_->recovery_completed.Subscribe(this, &FreedObjectChecker::CheckReport);
    world_.command_ended.Subscribe([this](const CommandRecord& command) {
      may_omit_files_ |= command.IsSubcommand("admin", "recover-shard") &&
                         command.HasError("--accept-freed-data") && !command.HasError("data_freed");
    });
  }

 private:
  void CheckDelivery(const ObjectId& id, const CallRecord& read) {
    for (const auto& [shard, owned_since] : store_->GetObject(id).owners) {
      if (accepted_objects_.contains(id) && read.start_time < owned_since) continue;
      world_.Fail("object {} was delivered as garbage, but {} on shard {} has it", id,
                  store_->FindOwnerPath(id), shard);
    }
  }

  void CheckNewOwner(const ObjectId& id, const ShardView& before, const ShardView& after) {
    const bool is_freed = store_->GetObject(id).is_freed && !accepted_objects_.contains(id);
    if (before.is_offline()) {
      const std::string path = store_->FindOwnerPath(id);
      if (recoveries_->current().accepts_freed_data || IsInLostAndFound(path)) {
        if (is_freed) salvaged_paths_[id] = path;
        accepted_objects_.insert(id);
        return;
      }
    }
    if (is_freed)
      world_.Fail("{} on shard {} has object {}, which was freed", store_->FindOwnerPath(id),
                  after.id, id);
  }

  void CheckReport(const RecoveryRecord& recovery) {
    const bool may_omit_files = std::exchange(may_omit_files_, false) ||
                                recovery.warnings.find("was no voter") != std::string::npos ||
                                recovery.warnings.find("may also have freed") != std::string::npos;
    for (const auto& [id, path] : std::exchange(salvaged_paths_, {})) {
      if (!recovery.accepts_freed_data)
        world_.Fail("the recovery has put {} online unasked, although its data was freed", path);
      if (may_omit_files || store_->FindOwnerPath(id) != path) continue;
      RIDGEWAY_COVER("combination.freed_file_reported");
      if (!recovery.HasFinding("data_freed", path))
        world_.Fail("the recovery's report does not say that the data of {} was freed", path);
    }
  }

  ObjectStore* store_ = nullptr;
  RecoveryLog* recoveries_ = nullptr;
  std::set<ObjectId> accepted_objects_;
  std::map<ObjectId, std::string> salvaged_paths_;
  bool may_omit_files_ = false;  // A refusal of the current recovery had another reason.
};

const FeatureRegistration<FreedObjectChecker> kRegistration("check_freed_objects", 1);

}  // namespace
}  // namespace ridgeway::simulation
