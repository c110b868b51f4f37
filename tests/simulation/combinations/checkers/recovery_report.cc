#include "base/path.h"
#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/recovery_log.h"

namespace ridgeway::simulation {
namespace {

constexpr Duration kClockTolerance = 30ms;

// The report of a recovery covers each file that it has lost: by the time of the survivor's last
// write, or by a finding. It lists the directories of each recovered shard, and its trash.
class RecoveryReportChecker final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    recoveries_ = &world_.GetModel<RecoveryLog>();
    recoveries_->recovery_completed.Subscribe(this, &RecoveryReportChecker::CheckReport);
    world_.observer().shard_changed.Subscribe(this, &RecoveryReportChecker::RecordPaths);
  }

 private:
  struct Placement {
    std::string path;
    TimePoint time;
  };

  struct Absence {
    TimePoint start_time;
    TimePoint end_time = TimePoint::max();
  };

  bool WasAbsentDuringReport(ShardId shard, EntryId id,
                             const RecoveryRecord::ReportedShard& reported) {
    return std::ranges::any_of(absences_[{shard, id}], [&](const Absence& absence) {
      return absence.start_time <= reported.run_end_time &&
             absence.end_time >= reported.run_start_time;
    });
  }

  void RecordPaths(const ShardView& before, const ShardView& after) {
    const bool is_recovering = !recoveries_->current().lost_states.empty();
    for (const auto& [id, entry] : before.SelectEntries(after.changed_ids)) {
      if (is_recovering && !before.is_offline() && !after.entries.contains(id))
        absences_[{after.id, id}].push_back({.start_time = Now()});
    }
    for (const auto& [id, entry] : after.SelectEntries(after.changed_ids)) {
      if (const auto absence = absences_.find({after.id, id}); absence != absences_.end())
        absence->second.back().end_time = std::min(absence->second.back().end_time, Now());
      if (!after.is_offline() && placements_[id].path != entry.path)
        placements_[id] = {entry.path, Now()};
    }
    if (!is_recovering) return;
    for (const auto& [id, entry] : after.entries) surviving_ids_.insert(id);
  }

  void CheckReport(const RecoveryRecord& recovery) {
    TimePoint loss_start = TimePoint::max();
    for (const auto& [id, shard] : recovery.reported_shards)
      loss_start = std::min(loss_start, shard.last_write_time);
    for (const auto& [id, repaired] : recovery.repaired_states) {
      if (!recovery.reported_shards.contains(id))
        return world_.Fail("no report names the recovered shard {}", id);
      CheckDirectories(repaired, recovery.reported_shards.at(id));
    }
    for (const auto& [id, lost] : recovery.lost_states) {
      if (!world_.has_wrong_clock) CheckLostFiles(recovery, lost, loss_start);
    }
    surviving_ids_.clear();
    absences_.clear();
  }

  // A later run of the command lists what the shard has by then.
  void CheckDirectories(const ShardView& repaired, const RecoveryRecord::ReportedShard& reported) {
    for (const auto& [id, entry] : world_.observer().shards().at(repaired.id).entries) {
      if (!repaired.entries.contains(id) || repaired.entries.at(id).path != entry.path ||
          WasAbsentDuringReport(repaired.id, id, reported))
        continue;
      const auto has_entry = [&path = entry.path](const std::string& directory) {
        return HasPathPrefix(path, directory);
      };
      if (IsTrashPath(entry.path) ? reported.has_trash
                                  : std::ranges::any_of(reported.directories, has_entry))
        continue;
      return world_.Fail("the report of shard {} lists nothing above {}", repaired.id, entry.path);
    }
  }

  void CheckLostFiles(const RecoveryRecord& recovery, const ShardView& lost, TimePoint loss_start) {
    for (const auto& [id, entry] : lost.entries) {
      if (entry.is_directory || surviving_ids_.contains(id) || world_.observer().HasCopyOf(id) ||
          lost.HasLockOn(entry.path) || placements_[id].time + kClockTolerance >= loss_start) {
        continue;
      }
      RIDGEWAY_COVER("combination.old_file_lost");
      if (recovery.HasFinding("entries_lost", entry.path) ||
          recovery.HasFinding("incomplete", entry.path) ||
          recovery.HasFinding("uncertain_write", entry.path)) {
        continue;
      }
      return world_.Fail(
          "the recovery of shard {} lost {}, which is {:.3f} s older than the reported loss, "
          "without a finding",
          lost.id, entry.path, ToSeconds(loss_start - placements_[id].time));
    }
  }

  RecoveryLog* recoveries_ = nullptr;
  std::map<EntryId, Placement> placements_;
  std::set<EntryId> surviving_ids_;
  std::map<std::pair<ShardId, EntryId>, std::vector<Absence>> absences_;  // During the recovery.
};

const FeatureRegistration<RecoveryReportChecker> kRegistration("check_recovery_report", 1);

}  // namespace
}  // namespace ridgeway::simulation
