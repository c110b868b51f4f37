#pragma once

#include <algorithm>

#include "base/time.h"

namespace ridgeway {

// One token bucket for all retries, hedges and probes of a client. A token is what a node pays for
// one datagram, so the bucket limits the work that failed retries add to a tenth of the useful
// work.
class RetryBudget {
 public:
  static constexpr float kFrameCost = 1;
  // Of a lookup or a write that is not the first of its frame.
  static constexpr float kSharedFrameCost = 0.125F;

  // Most hedges are unnecessary, and all clients hedge when a busy cluster has a short queue. At
  // this price, without a refund, they add at most 2% to its load.
  static constexpr float kHedgeCostFactor = 5;

  // Retries to suspected nodes get only the upper half of the bucket, so that a shard that is down
  // leaves tokens for the others.
  bool HasTokens(bool is_node_suspected, bool is_hedge, TimePoint now) {
    Deposit(static_cast<float>(ToSeconds(now - refilled_at_)) * kTokensPerSecond);
    refilled_at_ = now;
    if (is_node_suspected) return !is_hedge && tokens_ > kCapacity / 2;
    return tokens_ > (is_hedge ? kHedgeCostFactor * kFrameCost : 0);
  }

  // Requires HasTokens. The balance may become negative by less than `cost`.
  void Withdraw(float cost) { tokens_ -= cost; }

  // An answered retry was necessary, so its `cost` is refunded too.
  void OnAttemptAnswered(float cost, bool is_retry) {
    Deposit(cost * (kRetryRatio + (is_retry ? 1.0F : 0.0F)));
  }

  void Drain(TimePoint now) {
    tokens_ = 0;
    refilled_at_ = now;
  }

 private:
  static constexpr float kCapacity = 20;
  static constexpr float kRetryRatio = 0.1F;
  static constexpr float kTokensPerSecond = 0.5F;

  void Deposit(float tokens) { tokens_ = std::min(tokens_ + tokens, kCapacity); }

  float tokens_ = kCapacity;
  TimePoint refilled_at_;
};

}  // namespace ridgeway
