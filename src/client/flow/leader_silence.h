#pragma once

#include "base/address.h"
#include "base/time.h"

namespace ridgeway {

// Detects that this client cannot reach a shard's leader, although the followers can. Its writes
// then go through a follower.
class LeaderSilence {
 public:
  // For a timeout, or a refusal by the network.
  void OnWriteLost(const Address& leader, TimePoint sent_at, TimePoint now) {
    if (leader != leader_ || now - last_timeout_at_ > 2 * kForwardingDuration) {
      *this = {};
      leader_ = leader;
      silent_since_ = sent_at;
    }
    if (sent_at >= round_end_) {
      ++round_count_;
      round_end_ = now;
    }
    last_timeout_at_ = now;
  }

  void OnWriteReply(const Address& node) {
    if (node == leader_) *this = {};
  }

  // A follower has named `leader`.
  void OnLeaderNamed(const Address& leader) {
    if (leader == leader_ && round_count_ >= kMinRoundCount &&
        last_timeout_at_ - silent_since_ >= kMinSilentDuration) {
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

  Address leader_;
  uint32_t round_count_ = 0;
  TimePoint forwarding_expiry_;
  TimePoint silent_since_;
  TimePoint last_timeout_at_;
  TimePoint round_end_;
};

}  // namespace ridgeway
