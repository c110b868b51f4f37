#pragma once

#include "base/time.h"

namespace ridgeway {

// Tells whether a client may have missed route changes. They reach it only with replies (see
// RouteFeed), so its routes are stale from an idle period until a shard has no change to report.
class RouteFreshness {
 public:
  bool IsStale() const { return is_stale_; }

  // For a call that starts while no other is pending. A client that waits for an overloaded shard
  // is not idle, or the overload would add requests.
  void OnFirstCall(TimePoint now) { is_stale_ |= now - kMinIdleDuration > received_at_; }

  void OnFrame(TimePoint now) { received_at_ = now; }

  // For the first reply of a shard's frame, which is the only one that carries changes.
  void OnFirstReply(bool advances_feed) { is_stale_ &= advances_feed; }

 private:
  static constexpr Duration kMinIdleDuration = 250ms;

  TimePoint received_at_ = TimePoint::max();  // A new client has no routes that could be stale.
  bool is_stale_ = false;
};

}  // namespace ridgeway
