#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/address.h"
#include "base/time.h"

namespace ridgeway {

// Tells a client that is cut off from the whole cluster from one that uses an unresponsive shard.
// The former holds its requests back and sends one probe at a time, so that an outage adds no
// attempts.
class OutageDetector {
 public:
  bool IsOffline() const { return is_offline_; }

  // Records that `node`, one of `node_count`, did not reply.
  void OnUnresponsive(const Address& node, size_t node_count, TimePoint now) {
    if (unresponsive_nodes_.empty()) unresponsive_since_ = now;
    if (unresponsive_nodes_.size() < kUnresponsiveNodeLimit &&
        std::ranges::count(unresponsive_nodes_, node) == 0) {
      unresponsive_nodes_.push_back(node);
    }
    is_offline_ |= unresponsive_nodes_.size() >= std::min(kUnresponsiveNodeLimit, node_count) &&
                   now - unresponsive_since_ >= GetMinOutageDuration(now);
  }

  // A reply has stated an overload, so a missing reply may only be queued.
  void OnOverload(TimePoint now) { cooldown_end_ = now + kCooldownDuration; }

  // Returns true if this frame ends an outage.
  bool OnFrame(TimePoint now) {
    unresponsive_nodes_.clear();
    if (!std::exchange(is_offline_, false)) return false;
    cooldown_end_ = now + kCooldownDuration;
    return true;
  }

 private:
  static constexpr size_t kUnresponsiveNodeLimit = 6;  // More than the replicas of one shard.
  static constexpr Duration kCooldownDuration = 10s;

  // An overloaded cluster is silent often and briefly, and probes would add to its load. A
  // queue delays a reply by at most 200 ms.
  Duration GetMinOutageDuration(TimePoint now) const { return now < cooldown_end_ ? 2s : 300ms; }

  std::vector<Address> unresponsive_nodes_;
  TimePoint unresponsive_since_;
  TimePoint cooldown_end_;
  bool is_offline_ = false;
};

}  // namespace ridgeway
