#pragma once

#include <vector>

#include "base/address.h"
#include "base/time.h"

namespace ridgeway {

// One circuit breaker for each node. A node is suspected from a failed attempt until it answers a
// request, and calls prefer other replicas meanwhile. Only suspected nodes take memory.
class CircuitBreakers {
 public:
  // A node that gets neither a request nor a probe for this long is no longer suspected.
  static constexpr Duration kSuspicionLifetime = 5s;

  bool IsSuspected(const Address& node, TimePoint now) const {
    return !suspects_.empty() && FindSuspect(node, now) != nullptr;
  }

  // Returns how long `node` has been suspected.
  Duration OnFailure(const Address& node, TimePoint now);

  // Only for Disposition::kAnswered. A node that is cut off from its peers still sends the others.
  void OnAnswer(const Address& node, TimePoint now) {
    if (!suspects_.empty()) RemoveSuspect(node, now);
  }

  // Returns true if `node` is suspected and has had no attempt for the probe interval.
  bool IsProbeDue(const Address& node, TimePoint now) const;

 private:
  struct Suspect {
    Address node;
    TimePoint first_failed_at;
    TimePoint last_failed_at;
  };

  const Suspect* FindSuspect(const Address& node, TimePoint now) const;

  // Also removes the expired suspects.
  void RemoveSuspect(const Address& node, TimePoint now);

  std::vector<Suspect> suspects_;
};

}  // namespace ridgeway
