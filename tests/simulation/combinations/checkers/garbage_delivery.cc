#include "admin/garbage/queue_start.h"
#include "base/path.h"
#include "base/trash_path.h"
#include "shard/recovery/suspension.h"
#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/garbage_settings.h"
#include "simulation/combinations/models/object_store.h"

namespace ridgeway::simulation {
namespace {

constexpr Duration kSettlingTime = 3s;

// Starts the reason of the suspension under which `garbage resume` ends that of another command.
constexpr std::string_view kResumePrefix = "restore-search-";

// A restart drops the timestamps of the backlog. At a delay of 0 there may be none to drop, and
// the restart still counts once the delay is raised.
bool HasDelayRestarted(const pb::GarbageQueueHeader& before, const pb::GarbageQueueHeader& after) {
  if (after.suspension_count() == before.suspension_count()) return false;
  if (before.timestamps().empty()) return before.settings().delay_s() == 0;
  return after.timestamps().empty() ||
         after.timestamps(0).time_us() != before.timestamps(0).time_us();
}

// A collector gets exactly the objects that files have lost while the queue was on: none leaks, and
// none is queued while it is off. An empty batch means that none is due.
// The object of a shared file is due only after a sweep.
class GarbageDeliveryChecker final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    settings_ = &world_.GetModel<GarbageSettingsModel>();
    store_ = &world_.GetModel<ObjectStore>();
    store_->object_lost.Subscribe(this, &GarbageDeliveryChecker::RecordRelease);
    store_->object_gained.Subscribe([this](const ObjectId& id, const ShardView&, const ShardView&) {
      undelivered_.erase(id);
      removal_times_.erase(id);
    });
    store_->object_delivered.Subscribe(this, &GarbageDeliveryChecker::CheckDelivery);
    world_.observer().shard_changed.Subscribe(this, &GarbageDeliveryChecker::RecordShardChange);
    world_.command_ended.Subscribe(this, &GarbageDeliveryChecker::RecordSweep);
    world_.command_ended.Subscribe([this](const CommandRecord& command) {
      if (command.IsSubcommand("garbage", "disable"))
        has_interrupted_disable_ |= !command.has_succeeded();
    });
    world_.clients().call_ended.Subscribe([this](const CallRecord& call) {
      if (!call.status.ok()) return;
      RecordAcknowledgedRemoval(call);
      if (call.operation == "read_garbage" && call.GetValue<GarbageBatch>().locations.empty())
        CheckEmptyBatch(call);
    });
  }

  std::string DescribeRemainingWork() override {
    // An orphaned copy keeps a sweep from queueing the object, and may then go with the queue off.
    std::erase_if(undelivered_, [&](const auto& item) {
      return store_->GetObject(item.first).has_orphaned_copy;
    });
    if (undelivered_.empty()) return {};
    const auto& [id, release] = *undelivered_.begin();
    return fmt::format("object {}, which shard {} released at index {}, has leaked", id,
                       release.shard, release.index);
  }

 private:
  struct Release {
    TimePoint time;
    ShardId shard = 0;
    LogIndex index = 0;
    std::optional<TimePoint> sweep_end_time;  // Of the first successful one that started later.
  };

  void RecordSweep(const CommandRecord& command) {
    if (!command.IsSubcommand("garbage", "sweep") || !command.has_succeeded()) return;
    for (auto& [id, release] : undelivered_) {
      if (release.time < command.start_time && !release.sweep_end_time)
        release.sweep_end_time = Now();
    }
  }

  // No signal tells of a release on a shard that has another owner.
  void RecordSharedReleases(const ShardView& before, const ShardView& after) {
    for (const auto& [entry_id, entry] : before.SelectEntries(after.changed_ids)) {
      const auto later = after.entries.find(entry_id);
      for (const ObjectId id : entry.objects) {
        const ObjectStore::Object& object = store_->GetObject(id);
        if ((!object.was_shared && !object.has_duplicate) ||
            (later != after.entries.end() && std::ranges::count(later->second.objects, id) > 0)) {
          continue;
        }
        releasing_shards_[id].insert(after.id);
        may_be_queued_[id] |=
            after.is_offline() ||
            settings_->GetPossibilities(before.GetEarliestDecisionTime(Now()), Now())
                .may_be_enabled;
      }
    }
  }

  bool IsInTransit(ObjectId id) const {
    for (const auto& [shard_id, shard] : world_.observer().shards()) {
      for (const auto& [intent_id, intent] : shard.intents) {
        for (const auto& [entry_id, entry] : intent.incoming_entries) {
          if (std::ranges::count(entry.objects, id) > 0) return true;
        }
      }
    }
    return false;
  }

  // A write that has returned follows the settings of that time, even if a participant is late.
  void RecordAcknowledgedRemoval(const CallRecord& call) {
    std::string path;
    if (call.operation == "remove_tree") path = call.path;
    if (call.operation == "purge_trash")
      path = FormatTrashItemPath(ParseTrashId(call.path).value());
    if (call.operation == "rename" && call.GetValue<std::optional<Entry>>()) {
      for (const Location& location : call.GetValue<std::optional<Entry>>()->locations)
        removal_times_[location.object] = Now();
    }
    if (path.empty()) return;
    world_.observer().VisitEntries([&](const ShardView& shard, EntryId, const EntryView& entry) {
      if (!HasPathPrefix(entry.path, path) || !shard.HasLockOn(entry.path)) return;
      for (const ObjectId id : entry.objects) removal_times_[id] = Now();
    });
  }

  void RecordRelease(const ObjectId& id, const ShardView& before, const ShardView& after) {
    const TimePoint start = before.GetEarliestDecisionTime(Now());
    const auto removal = removal_times_.find(id);
    const auto settings = settings_->GetPossibilities(
        start,
        removal != removal_times_.end() && removal->second > start ? removal->second : Now());
    // The commit of a rename that a recovery is unsure of frees nothing.
    const bool is_decided_by_recovery = start <= last_recovery_time_;
    const bool is_certain = !is_decided_by_recovery &&
                            before.incarnation() == after.incarnation() &&
                            store_->GetObject(id).owners.empty() && !IsInTransit(id);
    releasing_shards_[id].insert(after.id);
    may_be_queued_[id] |= settings.may_be_enabled || after.is_offline();
    if (is_certain && !settings.may_be_disabled) undelivered_[id] = {Now(), after.id, after.index};
  }

  // A sweep queues an object on any of the shards that have released it.
  std::set<ShardId> ListQueueingShards(ObjectId id, const Release& release) {
    return store_->GetObject(id).was_shared ? releasing_shards_[id] : std::set{release.shard};
  }

  // Only a command that ends `shared-locations`, or the suspension of another restore or of a
  // failed `garbage disable`, may restart the delay. It does so before it ends its own suspension.
  // Any other restart excuses nothing.
  void RecordDelayRestart(const ShardView& before, const ShardView& after) {
    const auto& reasons = after.garbage.suspensions();
    for (const std::string& reason : before.garbage.suspensions()) {
      if ((reason == kSharingSuspension || reason.starts_with(kRestorePrefix)) &&
          std::ranges::count(reasons, reason) == 0) {
        successor_reasons_.insert(reasons.begin(), reasons.end());
      }
    }
    const auto may_restart_delay = [&](const std::string& reason) {
      return reason.starts_with(kResumePrefix) ||
             (reason == kDisableSuspension && has_interrupted_disable_) ||
             (reason.starts_with(kRestorePrefix) && successor_reasons_.contains(reason));
    };
    if (HasDelayRestarted(before.garbage, after.garbage) &&
        std::ranges::any_of(before.garbage.suspensions(), may_restart_delay)) {
      restart_times_[after.id] = Now();
    }
  }

  void RecordShardChange(const ShardView& before, const ShardView& after) {
    RecordSharedReleases(before, after);
    if (!before.garbage.suspensions().empty()) last_suspension_time_ = Now();
    if (before.voters != after.voters) blocked_times_[after.id] = Now();
    RecordDelayRestart(before, after);
    if (before.incarnation() == after.incarnation()) return;
    last_recovery_time_ = Now();
    std::erase_if(undelivered_, [&](const auto& item) {
      return ListQueueingShards(item.first, item.second).contains(after.id);
    });
    for (auto& [id, may_be_queued] : may_be_queued_) may_be_queued = true;
  }

  void CheckDelivery(const ObjectId& id, const CallRecord& /*read*/) {
    undelivered_.erase(id);
    if (may_be_queued_.contains(id) && !may_be_queued_[id]) {
      world_.Fail("object {} was delivered, but its file lost it while the queue was off", id);
    }
  }

  // A shard's delivery waits for each voter, and for the end of the suspensions of all shards.
  bool MustDeliver(ShardId id, TimePoint start) {
    const ShardView& shard = world_.observer().shards().at(id);
    const auto is_suspended = [](const auto& item) {
      return !item.second.garbage.suspensions().empty();
    };
    return std::ranges::none_of(world_.observer().shards(), is_suspended) &&
           last_suspension_time_ < start && blocked_times_[id] < start &&
           std::ranges::all_of(shard.voters, [&](NodeId voter) {
             const std::optional<size_t> index = world_.cluster().FindIndex(voter);
             return index && world_.cluster().FindMember(*index) != nullptr;
           });
  }

  void CheckEmptyBatch(const CallRecord& read) {
    const TimePoint start = read.start_time - kSettlingTime;
    if (world_.has_wrong_clock) return;
    const Duration delay = settings_->GetPossibilities(start, Now()).max_delay;
    for (const auto& [id, release] : undelivered_) {
      const ObjectStore::Object& object = store_->GetObject(id);
      if (object.has_orphaned_copy || (object.was_shared && !release.sweep_end_time)) continue;
      const TimePoint queue_time = object.was_shared ? *release.sweep_end_time : release.time;
      const auto is_due_on = [&](ShardId shard) {
        // A fault can postpone the dating of a release.
        const TimePoint dating_time =
            std::max({queue_time, restart_times_[shard], world_.GetStableSince()});
        return dating_time + delay * 1.02 <= start && MustDeliver(shard, start);
      };
      if (!std::ranges::all_of(ListQueueingShards(id, release), is_due_on)) continue;
      return world_.Fail("a batch of garbage was empty, but object {} on shard {} is due", id,
                         release.shard);
    }
  }

  GarbageSettingsModel* settings_ = nullptr;
  ObjectStore* store_ = nullptr;
  std::map<ObjectId, Release> undelivered_;
  std::map<ObjectId, bool> may_be_queued_;
  std::map<ObjectId, std::set<ShardId>> releasing_shards_;
  std::map<ObjectId, TimePoint> removal_times_;
  std::map<ShardId, TimePoint> blocked_times_;
  std::map<ShardId, TimePoint> restart_times_;
  std::set<std::string> successor_reasons_;  // Of the suspensions during which another has ended.
  bool has_interrupted_disable_ = false;
  TimePoint last_suspension_time_;
  TimePoint last_recovery_time_;
};

const FeatureRegistration<GarbageDeliveryChecker> kRegistration("check_garbage_delivery", 1);

}  // namespace
}  // namespace ridgeway::simulation
