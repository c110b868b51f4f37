#include "node/health/link_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/coding.h"

namespace ridgeway {
namespace {

// Nodes of earlier versions answer no probe.
constexpr uint32_t kLinkProbeFeatureVersion = 7;

constexpr Duration kTickInterval = 10ms;
// A node that gets fewer than kFramesPerProbe frames in this time is idle.
constexpr Duration kMaxProbeInterval = 125ms;
constexpr Duration kPeerDelayLifetime = 2s;
constexpr uint64_t kMaxStatedDelayMs = 1000;
// A full queue may drop two of three datagrams.
constexpr int kNoticeCopyCount = 4;
// The send interval would have relieved the link in this time, if clients had filled it.
constexpr Duration kMaxReliefDuration = 10s;
// A long delay counts as shared only if a third of the peers state a quarter of it.
constexpr int kMaxSimilarDelayFactor = 4;
constexpr size_t kSharingPeerDivisor = 3;

Duration ReadDelay(ByteReader& reader) {
  return static_cast<int64_t>(std::min(reader.ReadVarint(), kMaxStatedDelayMs)) * 1ms;
}

}  // namespace

bool LinkMonitor::IsCongestedByLoad() const {
  return IsCongested() && !HasLongDelayAlone() &&
         (!peer_delays_.empty() ||
          dependencies_.loop.Now() < congestion_.uncongested_at() + kMaxReliefDuration);
}

// In a busy cluster, some peer nearly always has a short queue. That explains no long one.
bool LinkMonitor::HasLongDelayAlone() const {
  const Duration round_trip =
      congestion_.GetLongRoundTrip(dependencies_.loop.Now() - kMaxReliefDuration);
  if (round_trip == 0ns) return false;
  const Duration min_similar_delay =
      std::min<Duration>(round_trip, kMaxStatedDelayMs * 1ms) / kMaxSimilarDelayFactor;
  const size_t similar_count = std::ranges::count_if(
      peer_delays_, [&](const auto& item) { return item.second.delay >= min_similar_delay; });
  return kSharingPeerDivisor * similar_count < dependencies_.get_replica_peers().size();
}

// The first round trips are measured at once, before a burst has built a queue.
void LinkMonitor::StartIfBusy() {
  const TimePoint now = dependencies_.loop.Now();
  frame_count_ = 0;
  if (now > std::exchange(counted_since_, now) + kMaxProbeInterval ||
      dependencies_.map.GetFeatureVersion() < kLinkProbeFeatureVersion) {
    return;
  }
  do {
    ProbeNextPeer();
  } while (!remaining_peers_.empty());
  StartTimer();
}

void LinkMonitor::StartTimer() {
  if (timer_.IsRunning()) return;
  next_tick_time_ = dependencies_.loop.Now() + kTickInterval;
  timer_.Start(kTickInterval, [this] { RunTick(); });
}

// A message that is read now has waited about as long as the tick just before or after it.
Duration LinkMonitor::GetLoopDelay() const {
  if (!timer_.IsRunning()) return {};
  return std::max(tick_lateness_, dependencies_.loop.Now() - next_tick_time_);
}

void LinkMonitor::RunTick() {
  const TimePoint now = dependencies_.loop.Now();
  tick_lateness_ = std::max(now - next_tick_time_, 0ns);
  congestion_.Update(now);
  PublishResults();
  absl::erase_if(peer_delays_, [&](const auto& item) {
    if (now < item.second.expiry) return false;
    dependencies_.replicas.host().SetLinkDelay(item.first, 0ns);
    return true;
  });
  if (frame_count_ >= kFramesPerProbe || congestion_.IsActive() ||
      congestion_.IsLastReplyDelayed(now)) {
    frame_count_ = 0;
    counted_since_ = now;
    ProbeNextPeer();
  }
  if (now <= counted_since_ + kMaxProbeInterval || !peer_delays_.empty()) StartTimer();
}

void LinkMonitor::PublishResults() {
  const Duration interval = congestion_.GetSendInterval();
  const Duration previous_interval = std::exchange(published_send_interval_, interval);
  if (interval != 0ns || previous_interval != 0ns) {
    for (const auto& [id, member] : dependencies_.replicas.members()) {
      if (member->context) member->context->link_send_interval = interval;
    }
  }
  const Duration delay = congestion_.GetPeakDelay();
  if (delay == 0ns && announced_delay_ == 0ns) return;
  dependencies_.replicas.host().SetLinkDelay(dependencies_.messenger.local_node(), delay);
  if (delay == 0ns || announced_delay_ == 0ns) {
    spdlog::info("event={}", delay == 0ns ? "link_congestion_ended" : "link_congested");
  }
  // The next round of probes could come too late for a follower's timeout.
  if (delay > 2 * announced_delay_) {
    announced_delay_ = delay;
    for (const NodeId peer : dependencies_.get_replica_peers()) {
      for (int count = 0; count < kNoticeCopyCount; ++count) {
        SendMessage(peer, MessageType::kNotice, /*probe_id=*/0);
      }
    }
  }
  announced_delay_ = std::min(announced_delay_, delay);
}

void LinkMonitor::ProbeNextPeer() {
  if (remaining_peers_.empty()) remaining_peers_ = dependencies_.get_replica_peers();
  if (remaining_peers_.empty()) return;
  const NodeId peer = remaining_peers_.back();
  remaining_peers_.pop_back();
  SendMessage(peer, MessageType::kProbe, congestion_.AddProbe(peer, dependencies_.loop.Now()));
}

void LinkMonitor::SendMessage(NodeId peer, MessageType type, uint64_t probe_id) {
  std::string body;
  AppendFixed(type, body);
  AppendVarint(probe_id, body);
  AppendVarint(congestion_.GetPeakDelay() / 1ms, body);
  AppendVarint(GetLoopDelay() / 1ms, body);
  dependencies_.messenger.SendOnChannel(peer, PeerPriority::kDatagramOnly,
                                        PeerChannel::kLinkMonitor, {}, body);
}

void LinkMonitor::HandleMessage(NodeId sender, std::string_view body) {
  ByteReader reader(body);
  const auto type = reader.ReadFixed<MessageType>();
  const uint64_t probe_id = reader.ReadVarint();
  const Duration delay = ReadDelay(reader);
  const Duration peer_loop_delay = ReadDelay(reader);
  if (!reader.ok()) return;
  const TimePoint now = dependencies_.loop.Now();
  if (type == MessageType::kProbe) SendMessage(sender, MessageType::kReply, probe_id);
  if (type == MessageType::kReply) {
    congestion_.OnReply(sender, probe_id, now, GetLoopDelay() + peer_loop_delay);
  }
  if (delay > 0ns) {
    peer_delays_[sender] = {delay, now + kPeerDelayLifetime};
    StartTimer();
  } else if (peer_delays_.erase(sender) == 0) {
    return;
  }
  dependencies_.replicas.host().SetLinkDelay(sender, delay);
}

}  // namespace ridgeway
