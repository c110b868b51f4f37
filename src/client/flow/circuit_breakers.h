#pragma once

#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"

namespace ridgeway {

// One circuit breaker for each node. A node is suspected from a failed attempt until it answers a
// request, and calls prefer other replicas meanwhile. A refusal is about one replica, so it makes
// the node a suspect only for that `shard`. Only suspected nodes take memory.
class CircuitBreakers {
 public:
  // A node that gets neither a request nor a probe for this long is no longer suspected.
  static constexpr Duration kSuspicionLifetime = 5s;

  static constexpr ShardId kAllShards = 0;

  bool IsSuspected(const Address& node, TimePoint now, ShardId shard = kAllShards) const {
    return !suspects_.empty() && FindSuspect(node, now, shard) != nullptr;
  }

  // Returns how long `node` has been suspected.
  Duration OnFailure(const Address& node, TimePoint now, ShardId shard = kAllShards);

  // Only for Disposition::kAnswered. A node that is cut off from its peers still sends the others.
  void OnAnswer(const Address& node, TimePoint now) {
    if (!suspects_.empty()) RemoveSuspect(node, now);
  }

  // Returns true if `node` is suspected and has had no attempt for the probe interval.
  bool IsProbeDue(const Address& node, TimePoint now, ShardId shard) const;

  // Prolongs the suspicion for which IsProbeDue has returned true.
  void OnProbeSent(const Address& node, TimePoint now, ShardId shard) {
    OnFailure(node, now, IsSuspected(node, now) ? kAllShards : shard);
  }

 private:
  struct Suspect {
    Address node;
    ShardId shard = kAllShards;
    TimePoint first_failed_at;
    TimePoint last_failed_at;
  };

  // Prefers the suspicion for all shards.
  const Suspect* FindSuspect(const Address& node, TimePoint now, ShardId shard) const;

  // Also removes the expired suspects.
  void RemoveSuspect(const Address& node, TimePoint now);

  std::vector<Suspect> suspects_;
};

}  // namespace ridgeway
