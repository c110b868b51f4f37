#pragma once

#include "base/address.h"
#include "base/time.h"

namespace ridgeway {

// Detects that this client cannot reach a shard's leader, although the followers can. Its writes
// then go through a follower.
class LeaderSilence {
 public:
  void OnWriteTimeout(const Address& leader, TimePoint sent_at, TimePoint now) {
    if (leader != leader_ || now - last_timeout_at_ > 2 * kForwardingDuration) {
      leader_ = leader;
      silent_since_ = sent_at;
      forwarding_expiry_ = {};
    }
    last_timeout_at_ = now;
  }

  void OnReply(const Address& node) {
    if (node == leader_) *this = {};
  }

  // A follower has named `leader`.
  void OnLeaderNamed(const Address& leader) {
    if (leader == leader_ && last_timeout_at_ - silent_since_ >= kMinSilentDuration) {
      forwarding_expiry_ = last_timeout_at_ + kForwardingDuration;
    }
  }

  bool NeedsForwarding(const Address& leader, TimePoint now) const {
    return now < forwarding_expiry_ && leader == leader_;
  }

 private:
  // A leader answers or refuses each write within this time.
  static constexpr Duration kMinSilentDuration = 500ms;
  // One write tests the leader after this time, and its timeout starts the next period.
  static constexpr Duration kForwardingDuration = 5s;

  Address leader_;
  TimePoint forwarding_expiry_;
  TimePoint silent_since_;
  TimePoint last_timeout_at_;
};

}  // namespace ridgeway
