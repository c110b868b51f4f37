#pragma once

#include <map>
#include <set>
#include <string>

#include "simulation/combinations/world.h"

namespace ridgeway::simulation {

// One recovery: what was lost, and all that the runs of `admin recover-shard` have printed.
struct RecoveryRecord {
  struct ReportedShard {
    TimePoint run_start_time;  // Of the last run that has reported the shard.
    TimePoint run_end_time;
    TimePoint last_write_time;
    std::set<std::string> directories;
    bool has_trash = false;
  };

  std::map<ShardId, ShardView> lost_states;
  std::map<ShardId, ShardView> surviving_states;  // At the start of the new incarnations.
  std::map<ShardId, ShardView> repaired_states;   // When the shards went online.

  std::map<ShardId, ReportedShard> reported_shards;
  std::multimap<std::string, std::string> findings;  // From the kind to the path.
  std::string warnings;
  bool accepts_freed_data = false;
  bool includes_controller = false;

  // True if a finding of `kind` names `path` or one of its ancestors.
  bool HasFinding(const std::string& kind, std::string_view path) const;
};

class RecoveryLog {
 public:
  explicit RecoveryLog(World& world);

  const RecoveryRecord& current() const { return current_; }

  // The operator has been told that no further run is needed.
  void CompleteRecovery();

  Signal<RecoveryRecord> recovery_completed;

 private:
  void RecordStates(const ShardView& before, const ShardView& after);
  void RecordReport(const CommandRecord& command);

  World& world_;
  RecoveryRecord current_;
};

}  // namespace ridgeway::simulation
