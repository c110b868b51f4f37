#pragma once

#include "base/address.h"
#include "base/time.h"

namespace ridgeway {

// Detects that this client cannot reach a shard's leader, although the followers can. Its writes
// then go through a follower.
//
// An overloaded leader drops writes too. So in an overload the evidence is the loss of probes to
// the leader's node service, which has a queue of its own. A client may miss every statement of an
// overload, so an answered probe counts as one.
class LeaderFailureDetector {
 public:
  // For a timeout, or a refusal by the network. Returns true if the caller must send a probe.
  bool OnWriteLost(const Address& leader, TimePoint sent_at, TimePoint now) {
    if (leader != leader_ || now - last_timeout_at_ > 2 * kForwardingDuration) {
      *this = {};
      leader_ = leader;
      next_probe_at_ = sent_at + kFirstProbeDelay;
    }
    last_timeout_at_ = now;
    if (sent_at < round_end_) return false;
    if (round_count_++ == 0) silent_since_ = sent_at;
    round_end_ = now;
    // The reply arrives before the next round can start the forwarding.
    if (!has_seen_overload_) return round_count_ == kMinRoundCount - 1;
    if (now < next_probe_at_) return false;
    next_probe_at_ = now + kMinProbeInterval;
    ++unanswered_probe_count_;
    return true;
  }

  void OnProbeReply(const Address& node, TimePoint now) {
    if (node != leader_) return;
    has_seen_overload_ = true;
    unanswered_probe_count_ = 0;
    next_probe_at_ = now + kFirstProbeDelay;
  }

  void OnWriteReply(const Address& node) {
    if (node == leader_) *this = {};
  }

  // For each reply with a send interval, also a late one.
  void OnOverload() { has_seen_overload_ = true; }

  // A follower has named `leader`.
  void OnLeaderNamed(const Address& leader, bool is_overloaded) {
    if (is_overloaded) {
      has_seen_overload_ = true;
      round_count_ = 0;
      round_end_ = forwarding_expiry_ = {};
    }
    const Duration min_duration = has_seen_overload_ ? kMaxBacklogDuration : kMinSilentDuration;
    const bool has_lost_writes =
        round_count_ >= kMinRoundCount && last_timeout_at_ - silent_since_ >= min_duration;
    if (leader == leader_ && (has_lost_writes || unanswered_probe_count_ >= kMinProbeCount)) {
      forwarding_expiry_ = last_timeout_at_ + kForwardingDuration;
    }
  }

  bool NeedsForwarding(const Address& leader, TimePoint now) const {
    return now < forwarding_expiry_ && leader == leader_;
  }

 private:
  // A leader answers or refuses each write within this time.
  static constexpr Duration kMinSilentDuration = 500ms;
  // A busy leader drops some overdue attempts. The attempts of one round are in flight together.
  static constexpr uint32_t kMinRoundCount = 4;
  // One write tests the leader after this time, and its timeout starts the next period.
  static constexpr Duration kForwardingDuration = 5s;
  // After an overload, a leader may drop overdue attempts for this long. A longer silence counts
  // although probes pass, because the network may lose only large writes, which use TCP.
  static constexpr Duration kMaxBacklogDuration = 5s;
  // Few writes of a connected client wait this long, so an overload causes few probes.
  static constexpr Duration kFirstProbeDelay = 1500ms;
  static constexpr Duration kMinProbeInterval = 200ms;
  static constexpr uint32_t kMinProbeCount = 3;  // The last one may still be in flight.

  Address leader_;
  bool has_seen_overload_ = false;
  uint32_t round_count_ = 0;
  uint32_t unanswered_probe_count_ = 0;
  TimePoint next_probe_at_;
  TimePoint forwarding_expiry_;
  TimePoint silent_since_;
  TimePoint last_timeout_at_;
  TimePoint round_end_;
};

}  // namespace ridgeway
