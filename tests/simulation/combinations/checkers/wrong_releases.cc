#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/object_store.h"

namespace ridgeway::simulation {
namespace {

// No write or sweep queues an object that a file still has, unless a program has broken the rules
// of ownership for it, or a recovery has brought a file back. The verification would drop such an
// entry, and so hide the wrong release from the collectors.
//
// The check waits for the verification, whose cut has no second copy of a file that is moving.
class WrongReleaseChecker final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    store_ = &world_.GetModel<ObjectStore>();
    world_.observer().shard_changed.Subscribe(this, &WrongReleaseChecker::CheckVerifiedEntries);
  }

 private:
  void CheckVerifiedEntries(const ShardView& /*before*/, const ShardView& after) {
    has_recovered_ |= after.incarnation() > 0;
    if (has_recovered_) return;
    std::map<uint64_t, ObjectId>& unverified = unverified_objects_[after.id];
    unverified.insert(after.queued_objects.begin(), after.queued_objects.end());
    while (!unverified.empty() && unverified.begin()->first < after.garbage.verified_end()) {
      const ObjectId id = unverified.extract(unverified.begin()).mapped();
      const ObjectStore::Object& object = store_->GetObject(id);
      if (object.owners.empty() || object.is_reused) continue;
      world_.Fail("shard {} has queued object {}, but {} has it", after.id, id,
                  store_->FindOwnerPath(id));
    }
  }

  ObjectStore* store_ = nullptr;
  std::map<ShardId, std::map<uint64_t, ObjectId>> unverified_objects_;  // By sequence.
  bool has_recovered_ = false;
};

const FeatureRegistration<WrongReleaseChecker> kRegistration("check_wrong_releases", 1);

}  // namespace
}  // namespace ridgeway::simulation
