#include "node/read_relay/arrival_rate.h"

#include <algorithm>
#include <utility>

namespace ridgeway {
namespace {

constexpr Duration kLateFrameLifetime = 1s;
constexpr Duration kMaxStall = 400ms;  // A longer gap is a fall of the rate.
constexpr int kMaxOfferedRatio = 2;
constexpr Duration kMinBacklogDelay = 5ms;
constexpr double kMinBacklogCount = 256;

}  // namespace

void ArrivalRate::Update(TimePoint now, Duration elapsed) {
  const double count = std::exchange(count_, 0);
  // Without a frame, the queue is taken to be empty. The lower limit bounds the error if it is not.
  const Duration delay = now - std::exchange(last_arrival_, std::nullopt).value_or(now);
  const Duration arrival_time =
      std::max(elapsed - delay + queue_delay_, elapsed / kMaxOfferedRatio);
  queue_delay_ += elapsed - arrival_time;
  const double arrival_seconds = ToSeconds(arrival_time);
  const double seconds = ToSeconds(elapsed);

  const double long_gain = GetAveragingGain(elapsed, kLongTimeConstant);
  const double previous_late_count = late_count_;
  late_count_ = std::clamp(late_count_ + long_term_rate_ * arrival_seconds - count, 0.0,
                           long_term_rate_ * ToSeconds(kMaxStall));
  const double sent_count = std::max(count + late_count_ - previous_late_count, 0.0);
  if (delay < kMinBacklogDelay) {
    backlog_.reset();
  } else {
    if (!backlog_) backlog_ = {now - elapsed, now - elapsed, now - delay};
    backlog_->first_arrival = std::min(backlog_->first_arrival, now - delay);
    backlog_->last_arrival = std::max(backlog_->last_arrival, now - delay);
    backlog_->count += count;
  }
  // Late frames that never arrive were never sent.
  const double unsent_count = GetAveragingGain(elapsed, kLateFrameLifetime) * late_count_;
  late_count_ -= unsent_count;
  long_term_rate_ +=
      long_gain * (std::max(sent_count - unsent_count, 0.0) / seconds - long_term_rate_);

  const double gain = GetAveragingGain(elapsed, kTimeConstant);
  frames_per_second_ += gain * (sent_count / seconds - frames_per_second_);
  received_per_second_ += gain * (count / seconds - received_per_second_);
  arrival_time_per_second_ += gain * (arrival_seconds / seconds - arrival_time_per_second_);
  rate_ = frames_per_second_ / arrival_time_per_second_;
}

Duration ArrivalRate::GetBacklogAge(TimePoint now) const {
  return backlog_ && backlog_->count >= kMinBacklogCount ? now - backlog_->start_time : 0ns;
}

bool ArrivalRate::IsBacklogLarge() const {
  return backlog_ &&
         backlog_->count >= kMinBacklogCount + long_term_rate_ * ToSeconds(kMaxStall / 4);
}

double ArrivalRate::GetBacklogRate() const {
  if (!backlog_) return 0;
  return backlog_->count / ToSeconds(std::max(backlog_->last_arrival - backlog_->first_arrival,
                                              kMinBacklogDelay / 5));
}

}  // namespace ridgeway
