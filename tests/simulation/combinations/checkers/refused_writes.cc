#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/object_store.h"
#include "simulation/combinations/models/recovery_log.h"

namespace ridgeway::simulation {
namespace {

// A write that has failed for certain never takes effect. Only a recovery from a deposed leader may
// apply one, and only if no cluster map has recorded a later term.
class RefusedWriteChecker final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    store_ = &world_.GetModel<ObjectStore>();
    store_->object_gained.Subscribe(this, &RefusedWriteChecker::CheckNewObject);
    world_.clients().call_ended.Subscribe(this, &RefusedWriteChecker::RecordRefusal);
    world_.command_started.Subscribe(this, &RefusedWriteChecker::RecordKnownTerms);
  }

 private:
  void RecordRefusal(const CallRecord& call) {
    if (call.status.ok() || call.status.code() == ErrorCode::kOutcomeUnknown) return;
    for (const ObjectId id : call.new_objects) {
      refused_objects_.insert(id);
      if (stored_objects_.contains(id))
        world_.Fail("the write of object {} took effect, but returned {}", id,
                    call.status.ToString());
    }
  }

  void RecordKnownTerms(const CommandRecord& command) {
    const ClusterMap* map = world_.FindNewestMap();
    if (!command.HasArgument("--accept-data-loss") || map == nullptr) return;
    for (const auto& [id, group] : map->groups()) known_terms_.emplace(id, group.observed().term());
  }

  void CheckNewObject(const ObjectId& id, const ShardView& before, const ShardView& after) {
    if (!stored_objects_.insert(id).second || !refused_objects_.contains(id)) return;
    const auto& lost_states = world_.GetModel<RecoveryLog>().current().lost_states;
    if (before.is_offline() && std::ranges::any_of(lost_states, [&](const auto& item) {
          return !known_terms_.contains({item.first, item.second.term});
        })) {
      return;
    }
    world_.Fail("{} on shard {} has object {}, whose write was refused", store_->FindOwnerPath(id),
                after.id, id);
  }

  ObjectStore* store_ = nullptr;
  std::set<ObjectId> refused_objects_;
  std::set<ObjectId> stored_objects_;
  std::set<std::pair<GroupId, uint64_t>> known_terms_;
};

const FeatureRegistration<RefusedWriteChecker> kRegistration("check_refused_writes", 1);

}  // namespace
}  // namespace ridgeway::simulation
