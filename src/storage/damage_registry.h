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

  const std::set<std::string>& GetDamagedNames() const { return damaged_names_; }
  uint64_t GetRepairCount() const { return repair_count_; }
  bool HasRepairWithin(Duration period) const;

 private:
  const EventLoop& loop_;
  Task on_damage_ = [] {};
  std::set<std::string> damaged_names_;
  uint64_t repair_count_ = 0;
  std::optional<TimePoint> last_repair_time_;
};

}  // namespace ridgeway
