#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/recovery_log.h"

namespace ridgeway::simulation {
namespace {

// The repairs of a recovery erase no file's last copy, unless a committed write has removed the
// file.
class LastCopyChecker final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    recoveries_ = &world_.GetModel<RecoveryLog>();
    recoveries_->recovery_completed.Subscribe(
        [this](const RecoveryRecord&) { online_ids_.clear(); });
    world_.observer().shard_changed.Subscribe(this, &LastCopyChecker::CheckRepair);
  }

 private:
  bool WasLive(EntryId id) const {
    return std::ranges::any_of(recoveries_->current().lost_states,
                               [&](const auto& item) { return item.second.entries.contains(id); });
  }

  void CheckRepair(const ShardView& before, const ShardView& after) {
    if (recoveries_->current().lost_states.empty() || before.incarnation() != after.incarnation())
      return;
    if (!before.is_offline()) {
      for (const auto& [id, entry] : before.entries) online_ids_.insert(id);
      return;
    }
    const auto check_file = [&](EntryId id, const EntryView& entry) {
      if (entry.is_directory || online_ids_.contains(id) || world_.observer().HasCopyOf(id)) return;
      world_.Fail("the recovery of shard {} erased the last copy of file {:x} at or below {}",
                  after.id, id, entry.path);
    };
    for (const auto& [id, entry] : before.entries) {
      const auto is_removed = [&, &path = entry.path](const auto& item) {
        return item.second.LocksPath(path) && world_.observer().IsCommitted(before.id, item.second);
      };
      if (std::ranges::none_of(before.intents, is_removed)) check_file(id, entry);
    }
    for (const auto& [intent_id, intent] : before.intents) {
      for (const auto& [id, entry] : intent.incoming_entries) {
        if (WasLive(id)) check_file(id, entry);
      }
    }
  }

  RecoveryLog* recoveries_ = nullptr;
  std::set<EntryId> online_ids_;  // A client may have deleted these during the recovery.
};

const FeatureRegistration<LastCopyChecker> kRegistration("check_last_copies", 1);

}  // namespace
}  // namespace ridgeway::simulation
