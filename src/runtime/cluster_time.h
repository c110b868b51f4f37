#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace ridgeway {

// A node's wall clock that differs from the cluster's by more than this is wrong.
inline constexpr Duration kMaxClockSkew = 2s;

// Times since the Unix epoch.
struct TimeBounds {
  // Returns the wall time to use for deciding whether `delay` has passed since a timestamp.
  Duration GetExpiryTime(Duration delay) const {
    return delay < steady_duration ? Duration::max() : earliest;
  }

  Duration earliest{};
  Duration latest{};

  // Only if the cluster has lost all hosts but one, whose wall clock then bounds nothing: the issue
  // time has followed the monotonic clock for this long, so it alone measures any shorter delay.
  Duration steady_duration{};
};

// The two clocks that the nodes of a cluster share. `now` is EventLoop::Now().
class ClusterTime {
 public:
  virtual ~ClusterTime() = default;

  // The time since the Unix epoch on most clocks. It decides which credentials have expired, and is
  // the default mtime. It jumps, in either direction, only if most clocks do.
  virtual Duration GetWallTime(TimePoint now) const = 0;

  // False after a start until another host has confirmed or corrected the wall time, unless this
  // node leads a group that needs no other host.
  virtual bool HasWallTime() const = 0;

  // Returns bounds that include the true time even if one host's clock is wrong, or nothing while
  // no other host answers. Only these may decide that data is old enough to be destroyed.
  virtual std::optional<TimeBounds> GetWallTimeBounds(TimePoint now) const = 0;

  // The clock of WriteId::issued_at_us. It follows the wall time forward and never goes back, so it
  // may be ahead by any amount.
  virtual int64_t GetIssueTimeUs(TimePoint now) const = 0;

  // Sets the issue clocks of all nodes forward to `time_us`, unless they are ahead of it.
  virtual void AdvanceIssueTime(int64_t time_us) = 0;

  // False while the node is cut off from the other hosts or replays its logs, so that its issue
  // time may be behind.
  virtual bool IsSynchronized() const = 0;

  // False unless IsSynchronized, and while a restart could undo a large step of the issue time.
  virtual bool CanReportIssueTime() const = 0;
};

}  // namespace ridgeway
