#include "storage/damage_registry.h"

#include <spdlog/spdlog.h>

namespace ridgeway {

void DamageRegistry::RecordDamage(const std::string& name, const Status& cause) {
  if (!damaged_names_.insert(name).second) return;
  spdlog::error("event=file_damaged file={} cause=[{}]", name, cause.ToString());
  on_damage_();
}

void DamageRegistry::RecordRepair(const std::string& name) {
  if (damaged_names_.erase(name) == 0) return;
  spdlog::warn("event=file_repaired file={}", name);
  ++repair_count_;
  last_repair_time_ = loop_.Now();
  if (damaged_names_.empty()) repair_error_ = {};
}

void DamageRegistry::RecordRepairFailure(const Status& error, uint64_t required_bytes,
                                         Task on_space_freed) {
  if (damaged_names_.empty()) return;
  repair_error_ = error;
  if (error.code() != ErrorCode::kNoSpace || !space_provider_) return;
  space_provider_(required_bytes, std::move(on_space_freed));
}

bool DamageRegistry::HasRepairWithin(Duration period) const {
  return last_repair_time_ && loop_.Now() < *last_repair_time_ + period;
}

}  // namespace ridgeway
