#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace ridgeway {

// A token bucket for hedges, in the units of RetryBudget. Most hedges are unnecessary, and all
// clients want one when a busy cluster has a short queue. So tokens beyond the first expire, and
// only a client with over 50 answered frames a second can hedge twice in a row.
class HedgeBudget {
 public:
  bool HasToken(TimePoint now, bool allows_debt) {
    AdvanceTime(now);
    return tokens_ >= (allows_debt ? 1 - kCapacity : 1);
  }

  void Withdraw(float cost) { tokens_ = std::max(tokens_ - cost, -kCapacity); }

  void Refund() { tokens_ = std::max(tokens_, 1.0F); }

  void OnAttemptAnswered(float cost, TimePoint now) {
    AdvanceTime(now);
    tokens_ = std::min(tokens_ + cost * kRatio, kCapacity);
  }

  void Drain(TimePoint now) {
    tokens_ = 0;
    updated_at_ = now;
  }

 private:
  static constexpr float kCapacity = 3;
  static constexpr float kRatio = 0.02F;
  static constexpr float kIdleTokensPerSecond = 0.2F;

  // Moves the balance towards one token.
  void AdvanceTime(TimePoint now) {
    const auto seconds = static_cast<float>(ToSeconds(now - std::exchange(updated_at_, now)));
    tokens_ = std::clamp(1.0F, tokens_ - seconds, tokens_ + seconds * kIdleTokensPerSecond);
  }

  float tokens_ = 1;
  TimePoint updated_at_;
};

}  // namespace ridgeway
