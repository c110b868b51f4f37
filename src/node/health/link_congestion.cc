#include "node/health/link_congestion.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"

namespace ridgeway {
namespace {

constexpr size_t kDelayCount = 6;
constexpr size_t kMaxProbeCount = 256;  // For each peer.
constexpr Duration kSampleLifetime = 2s;
// Probes to one peer are 10 ms apart or more. Replies that are closer have waited for a stall.
constexpr Duration kMinReplyGap = 2ms;

constexpr Duration kTargetDelay = 50ms;
constexpr Duration kMinQueueDelay = 3ms;
constexpr double kMinOverflowLossRatio = 0.1;
constexpr double kLossWeight = 0.05;
constexpr Duration kRandomLossLifetime = 500ms;
// A round trip passes two queues of each link. Delays that vary by a larger factor are jitter.
constexpr int kMaxQueueCount = 4;
// While the backlog drains, a short queue is often empty and still drops the peaks of the traffic.
constexpr Duration kDrainPeriod = 10s;
constexpr double kMinDrainLossRatio = 0.02;
// TCP repeats a lost heartbeat after 200 ms, and then after twice as long.
constexpr Duration kOverflowDelay = 300ms;
constexpr Duration kMinPeakDelay = 20ms;
constexpr Duration kMaxPeakDelay = 1s;
constexpr Duration kMinLongRoundTrip = 400ms;  // Twice the timeout of a health probe.

constexpr Duration kMaxSendInterval = 2s;
// In seconds of the interval for each second.
constexpr double kMaxGrowthRate = 0.5;
constexpr double kDecayRate = 0.15;
constexpr double kIdleDecayRatio = 0.3;  // Of the interval, in addition, without a standing queue.
// A transfer over TCP keeps a queue that no send interval shortens.
constexpr int kMaxIntervalPerExcessDelay = 20;

// A queue would have drained or overflowed in this time, so the route has become longer.
constexpr Duration kMaxLosslessDelayDuration = 10s;

}  // namespace

uint64_t LinkCongestion::AddProbe(NodeId peer, TimePoint now) {
  if (now > std::exchange(probed_at_, now) + kSampleLifetime) short_round_trip_time_ = now;
  std::deque<Probe>& probes = peers_[peer].probes;
  if (probes.size() == kMaxProbeCount) probes.pop_front();
  probes.push_back({++last_probe_id_, now});
  return last_probe_id_;
}

// Only the reply to a later probe shows a loss, so a peer that is down shows none. Nor do the
// probes from before its return.
void LinkCongestion::OnReply(NodeId peer_id, uint64_t probe_id, TimePoint now,
                             Duration loop_delay) {
  constexpr ptrdiff_t kMaxCountedLossCount = 2;
  const auto entry = peers_.find(peer_id);
  if (entry == peers_.end()) return;
  Peer& peer = entry->second;
  const auto probe = std::ranges::find(peer.probes, probe_id, &Probe::id);
  if (probe == peer.probes.end()) return;
  for (auto count = std::min(probe - peer.probes.begin(), kMaxCountedLossCount); count > 0;
       --count) {
    loss_ratio_ += kLossWeight * (1 - loss_ratio_);
  }
  loss_ratio_ *= 1 - kLossWeight;
  const Duration round_trip = now - probe->sent_at;
  peer.probes.erase(peer.probes.begin(), std::next(probe));
  long_round_trip_ = round_trip - loop_delay >= kMinLongRoundTrip ? round_trip : Duration();
  if (long_round_trip_ == 0ns) short_round_trip_time_ = now;
  peer.min_round_trip = std::min(peer.min_round_trip, round_trip);
  const Duration delay = std::max(round_trip - peer.min_round_trip - loop_delay, 0ns);
  mean_delay_ += (delay - mean_delay_) / 16;
  if (delay <= std::max(kMinQueueDelay, mean_delay_ / kMaxQueueCount) &&
      loss_ratio_ > kMinOverflowLossRatio) {
    random_loss_expiry_ = now + kRandomLossLifetime;
  }
  if (now < std::exchange(peer.replied_at, now) + kMinReplyGap && !delays_.empty()) {
    delays_.back() = std::min(delays_.back(), delay);
  } else {
    if (delays_.size() == kDelayCount) delays_.pop_front();
    delays_.push_back(delay);
  }
  replied_at_ = now;
}

bool LinkCongestion::IsLastReplyDelayed(TimePoint now) const {
  return !delays_.empty() && delays_.back() > kMinQueueDelay &&
         now <= replied_at_ + kSampleLifetime;
}

Duration LinkCongestion::GetStandingDelay(TimePoint now) const {
  if (delays_.size() < kDelayCount || now > replied_at_ + kSampleLifetime) return {};
  return std::ranges::min(delays_);
}

void LinkCongestion::Update(TimePoint now) {
  const Duration elapsed = std::min<Duration>(now - std::exchange(updated_at_, now), 100ms);
  const Duration delay = GetStandingDelay(now);
  const bool has_queue = delay > kMinQueueDelay;
  const bool is_overflowing =
      has_queue && loss_ratio_ > kMinOverflowLossRatio && now >= random_loss_expiry_;
  if (!IsActive()) uncongested_at_ = now;
  if (is_overflowing) drain_expiry_ = now + kDrainPeriod;
  if (!has_queue || is_overflowing) lossless_delay_since_ = now;
  if (now > lossless_delay_since_ + kMaxLosslessDelayDuration) {
    lossless_delay_since_ = now;
    peers_.clear();
    delays_.clear();
  }
  UpdateSendInterval(delay, is_overflowing, elapsed);

  peak_delay_ -= elapsed / 8;
  if (is_overflowing) peak_delay_ = std::max(peak_delay_, delay + kOverflowDelay);
  if (now < drain_expiry_ && loss_ratio_ > kMinDrainLossRatio) {
    peak_delay_ = std::max(peak_delay_, kOverflowDelay);
  }
  if (delay > kMinPeakDelay) peak_delay_ = std::max(peak_delay_, delay);
  peak_delay_ = std::clamp(peak_delay_, 0ns, kMaxPeakDelay);
}

void LinkCongestion::UpdateSendInterval(Duration delay, bool is_overflowing, Duration elapsed) {
  const Duration excess = std::max(delay - kTargetDelay, 0ns);
  const Duration max_integral =
      is_overflowing ? kMaxSendInterval : kMaxIntervalPerExcessDelay * excess;
  if (integral_ < max_integral) {
    RIDGEWAY_COVER("node.link_is_congested");
    integral_ += FromSeconds(kMaxGrowthRate * ToSeconds(elapsed));
  } else {
    const double idle_rate = delay <= kMinQueueDelay || updated_at_ < random_loss_expiry_
                                 ? kIdleDecayRatio * ToSeconds(integral_)
                                 : 0;
    integral_ -= FromSeconds((kDecayRate + idle_rate) * ToSeconds(elapsed));
  }
  integral_ = std::clamp(integral_, 0ns, kMaxSendInterval);
  send_interval_ = std::min(integral_ + excess, kMaxSendInterval);
}

}  // namespace ridgeway
