#include "shard/garbage/delivery_demand.h"

#include <algorithm>

#include "shard/recovery/suspension.h"

namespace ridgeway {
namespace {

// A reader that is slower than the backlog gets this much time in each pause of the suspensions.
constexpr Duration kMaxDeliveryTime = 10s;
// A probe after a longer interval counts as that of a new reader.
constexpr Duration kMaxProbeInterval = 2min;
// A reader counts as stopped after twice its longest interval, and this time.
constexpr Duration kProbeMargin = 3s;
// A suspension counts as lasting after twice the longest one that has ended, and this time.
constexpr Duration kSuspensionMargin = 3s;

}  // namespace

bool DeliveryDemand::IsOpen(TimePoint now, const Position& position) const {
  return demand_ && position.undelivered_first < demand_->end &&
         now - demand_->probe_time <= kMaxProbeInterval &&
         now - demand_->delivery_time.value_or(now) <= kMaxDeliveryTime;
}

void DeliveryDemand::RecordProbe(TimePoint now, const Position& position, uint64_t due_end) {
  if (IsOpen(now, position)) {
    demand_->max_probe_interval = std::max(demand_->max_probe_interval, now - demand_->probe_time);
    demand_->probe_time = now;
    return;
  }
  demand_ = Demand{.end = due_end,
                   .suspension_count = position.suspension_count,
                   .start_time = now,
                   .probe_time = now};
}

void DeliveryDemand::RecordDelivery(TimePoint now) {
  if (demand_ && !demand_->delivery_time) demand_->delivery_time = now;
}

Duration DeliveryDemand::GetStarvationTime(TimePoint now, const Position& position) const {
  if (!IsOpen(now, position) || position.suspension_count == demand_->suspension_count ||
      now - demand_->probe_time > 2 * demand_->max_probe_interval + kProbeMargin) {
    return {};
  }
  return now - demand_->start_time;
}

void DeliveryDemand::RecordSuspensions(TimePoint now, const pb::GarbageQueueHeader& header) {
  for (const std::string& reason : header.suspensions())
    suspension_start_times_.try_emplace(reason, now);
  std::erase_if(suspension_start_times_, [&](const auto& item) {
    const auto& [reason, start_time] = item;
    if (std::ranges::count(header.suspensions(), reason) > 0) return false;
    if (demand_)
      demand_->max_suspension_time = std::max(demand_->max_suspension_time, now - start_time);
    return true;
  });
}

bool DeliveryDemand::ExpectsResumption(TimePoint now, const pb::GarbageQueueHeader& header) const {
  return std::ranges::all_of(header.suspensions(), [&](const std::string& reason) {
    const auto start = suspension_start_times_.find(reason);
    return demand_ && reason.starts_with(kRestorePrefix) &&
           start != suspension_start_times_.end() &&
           now - start->second <= 2 * demand_->max_suspension_time + kSuspensionMargin;
  });
}

}  // namespace ridgeway
