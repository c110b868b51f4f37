#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/garbage_settings.h"
#include "simulation/combinations/models/object_store.h"

namespace ridgeway::simulation {
namespace {

// An object is delivered only when the present delay has passed, in true time, since its release.
class GarbageDelayChecker final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    settings_ = &world_.GetModel<GarbageSettingsModel>();
    ObjectStore& store = *(store_ = &world_.GetModel<ObjectStore>());
    store.object_lost.Subscribe([this](const ObjectId& id, const ShardView&, const ShardView&) {
      releases_.try_emplace(id, Releases{Now()}).first->second.last_time = Now();
    });
    store.object_delivered.Subscribe(this, &GarbageDelayChecker::CheckDelivery);
    world_.observer().shard_changed.Subscribe(
        [this](const ShardView& before, const ShardView& after) {
          if (after.is_offline()) last_recovery_time_ = Now();
          if (before.garbage.settings().version() != after.garbage.settings().version())
            last_settings_time_ = Now();
        });
  }

 private:
  struct Releases {
    TimePoint first_time;
    TimePoint last_time;
  };

  void CheckDelivery(const ObjectId& id, const CallRecord& read) {
    if (!releases_.contains(id)) return;  // One log step has created and released it.
    // A recovery can lose the restore of a file, and with it the file's second release.
    const Releases& releases = releases_.at(id);
    // The queue misses the release of a duplicate while it is off, or before a raise of the delay.
    const ObjectStore::Object& object = store_->GetObject(id);
    // No signal tells of a release on a shard that has another owner.
    const TimePoint first_time = object.has_duplicate
                                     ? std::min(releases.first_time, object.duplicate_time)
                                     : releases.first_time;
    const bool may_miss_release = last_recovery_time_ >= first_time ||
                                  (object.has_duplicate && last_settings_time_ >= first_time);
    const Duration age = Now() - (may_miss_release ? first_time : releases.last_time);
    const Duration delay = settings_->GetPossibilities(read.start_time, Now()).min_delay;
    if (delay >= 1h) RIDGEWAY_COVER("combination.long_delay_passed");
    if (age < delay) {
      world_.Fail("object {} was delivered {:.3f} s after its release, but the delay is {} s", id,
                  ToSeconds(age), delay / 1s);
    }
  }

  GarbageSettingsModel* settings_ = nullptr;
  ObjectStore* store_ = nullptr;
  std::map<ObjectId, Releases> releases_;
  TimePoint last_recovery_time_;
  TimePoint last_settings_time_;
};

const FeatureRegistration<GarbageDelayChecker> kRegistration("check_garbage_delay", 1);

}  // namespace
}  // namespace ridgeway::simulation
