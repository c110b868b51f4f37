#pragma once

#include <set>
#include <vector>

#include "simulation/combinations/models/recovery_log.h"
#include "simulation/combinations/world.h"

namespace ridgeway::simulation {

// The garbage settings that may be in effect, as far as the operator can know from the commands.
class GarbageSettingsModel {
 public:
  struct Possibilities {
    bool may_be_enabled = false;
    bool may_be_disabled = true;
    Duration min_delay{};
    Duration max_delay{};

    void Include(const Possibilities& other);
  };

  explicit GarbageSettingsModel(World& world);

  // The union over the period from `start` to `end`.
  Possibilities GetPossibilities(TimePoint start, TimePoint end) const;

 private:
  void RecordCommand(bool is_start, const CommandRecord& command);
  void RecordLostSettings(const ShardView& before, const ShardView& after);
  void CheckWarning(const RecoveryRecord& recovery);

  World& world_;
  std::vector<std::pair<TimePoint, Possibilities>> history_ = {{}};
  int running_command_count_ = 0;
  bool has_overlap_ = false;          // Of commands, so any of them may have been the last.
  bool is_warning_required_ = false;  // Of the current recovery.
};

}  // namespace ridgeway::simulation
