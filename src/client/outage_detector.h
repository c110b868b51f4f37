#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>

#include "base/address.h"
#include "base/time.h"

namespace ridgeway {

// Tells a client that is cut off from the whole cluster from one that uses a sick shard. The former
// holds its requests back and sends one probe at a time, so that an outage adds no attempts.
class OutageDetector {
 public:
  bool IsOffline() const { return is_offline_; }

  // Records that `node`, one of `node_count`, did not reply.
  void OnSilence(const Address& node, size_t node_count, TimePoint now) {
    if (silent_nodes_.empty()) silent_since_ = now;
    if (silent_nodes_.size() < kSilentNodeLimit && std::ranges::count(silent_nodes_, node) == 0) {
      silent_nodes_.push_back(node);
    }
    is_offline_ |= silent_nodes_.size() >= std::min(kSilentNodeLimit, node_count) &&
                   now - silent_since_ >= kMinOutageDuration;
  }

  // Returns the duration of the outage that this frame ends, if there was one.
  std::optional<Duration> OnFrame(TimePoint now) {
    silent_nodes_.clear();
    if (!std::exchange(is_offline_, false)) return std::nullopt;
    return now - silent_since_;
  }

 private:
  static constexpr size_t kSilentNodeLimit = 6;  // More than the replicas of one shard.
  static constexpr Duration kMinOutageDuration = 100ms;

  absl::InlinedVector<Address, kSilentNodeLimit> silent_nodes_;
  TimePoint silent_since_;
  bool is_offline_ = false;
};

}  // namespace ridgeway
