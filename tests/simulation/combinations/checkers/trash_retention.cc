#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/call_log.h"
#include "simulation/combinations/models/trash_trees.h"

namespace ridgeway::simulation {
namespace {

constexpr Duration kRetention = 24h;
constexpr Duration kMaxPurgeDuration = 15s;  // From the shortage to the commit of its last purge.

// A tree stays in the trash for 24 hours of true time, unless a client takes it out or a node has a
// lasting shortage of memory. In the end it expires.
class TrashRetentionChecker final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    calls_ = &world_.GetModel<CallLog>();
    trash_ = &world_.GetModel<TrashModel>();
    trash_->tree_departed.Subscribe(this, &TrashRetentionChecker::CheckDeparture);
  }

  void CheckFinalState(Actor& /*actor*/) override { final_time_ = Now(); }

  std::string DescribeRemainingWork() override {
    for (const auto& [id, tree] : trash_->trees()) {
      if (trash_->HasStayedSince(id, final_time_))
        return fmt::format("tree {} of the trash does not expire", id);
    }
    return {};
  }

 private:
  void CheckDeparture(const std::string& id, const TrashModel::Tree& tree) {
    const TimePoint time = tree.departure_time.value_or(Now());
    if (Now() - tree.removal_time >= kRetention) return;
    if (calls_->HasPossibleCause(time, [&](const CallRecord& call) { return call.path == id; }))
      return;
    RIDGEWAY_COVER("combination.trash_purged_early");
    if (world_.last_shortage_time + kMaxPurgeDuration >= time) return;
    world_.Fail("tree {} was purged after {:.0f} s in the trash, without a shortage of memory", id,
                ToSeconds(Now() - tree.removal_time));
  }

  CallLog* calls_ = nullptr;
  TrashModel* trash_ = nullptr;
  TimePoint final_time_;
};

const FeatureRegistration<TrashRetentionChecker> kRegistration("check_trash_retention", 1);

}  // namespace
}  // namespace ridgeway::simulation
