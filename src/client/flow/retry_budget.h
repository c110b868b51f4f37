#pragma once

#include <algorithm>

#include "base/time.h"

namespace ridgeway {

// A token bucket that limits extra attempts to a share of a client's useful work. A token is what a
// node pays for one datagram.
class RetryBudget {
 public:
  static constexpr float kFrameCost = 1;
  // Of a lookup or a write that is not the first of its frame.
  static constexpr float kSharedFrameCost = 0.125F;

  // Returns true if the balance exceeds `reserved_share` of the capacity.
  bool HasTokens(TimePoint now, float reserved_share = 0) {
    OnAttemptAnswered(static_cast<float>(ToSeconds(now - refilled_at_)) * kIdleFramesPerSecond);
    refilled_at_ = now;
    return tokens_ > kCapacity * reserved_share;
  }

  // The balance may become negative.
  void Withdraw(float cost) { tokens_ -= cost; }
  void Deposit(float tokens) { tokens_ = std::min(tokens_ + tokens, kCapacity); }
  void OnAttemptAnswered(float cost) { Deposit(cost * kRatio); }

  void Drain(TimePoint now) {
    tokens_ = 0;
    refilled_at_ = now;
  }

 private:
  static constexpr float kCapacity = 20;
  static constexpr float kRatio = 0.1F;  // Of its cost, which an answered attempt earns.
  // Time earns as much as this rate of answered frames.
  static constexpr float kIdleFramesPerSecond = 5;

  float tokens_ = kCapacity;
  TimePoint refilled_at_;
};

}  // namespace ridgeway
