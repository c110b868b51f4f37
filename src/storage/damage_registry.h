#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "ridgeway/status.h"
#include "runtime/event_loop.h"

namespace ridgeway {

// The files of a data directory that are known to be damaged, and that a restart would need. The
// owner of each file records its damage and its repair, on the event loop.
class DamageRegistry {
 public:
  explicit DamageRegistry(const EventLoop& loop) : loop_(loop) {}

  // `on_damage` runs inside RecordDamage, for each newly damaged file.
  void SetListener(Task on_damage) { on_damage_ = std::move(on_damage); }

  // Each does nothing if the file `name` is already in that state.
  void RecordDamage(const std::string& name, const Status& cause);
  void RecordRepair(const std::string& name);

  // A write that a repair may need has failed; ignored while no file is damaged. After no_space,
  // the log frees `required_bytes` of its reserve if it can, and then runs `on_space_freed`.
  void RecordRepairFailure(
      const Status& error, uint64_t required_bytes = 0, Task on_space_freed = [] {});

  using SpaceProvider = absl::AnyInvocable<void(uint64_t required_bytes, Task on_space_freed)>;
  void SetSpaceProvider(SpaceProvider provider) { space_provider_ = std::move(provider); }

  // The last failure while the present files were damaged.
  const Status& GetRepairError() const { return repair_error_; }

  const std::set<std::string>& GetDamagedNames() const { return damaged_names_; }
  uint64_t GetRepairCount() const { return repair_count_; }
  bool HasRepairWithin(Duration period) const;

 private:
  const EventLoop& loop_;
  Task on_damage_ = [] {};
  SpaceProvider space_provider_;
  std::set<std::string> damaged_names_;
  Status repair_error_;
  uint64_t repair_count_ = 0;
  std::optional<TimePoint> last_repair_time_;
};

}  // namespace ridgeway
