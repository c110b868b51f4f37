#pragma once

#include <cstdint>

#include "base/time.h"

namespace ridgeway {

// A node's wall clock that differs from the cluster's by more than this is wrong.
inline constexpr Duration kMaxClockSkew = 2s;

// The two clocks that the nodes of a cluster share. `now` is EventLoop::Now().
class ClusterTime {
 public:
  virtual ~ClusterTime() = default;

  // The time since the Unix epoch on most clocks. It decides what has expired, and is the default
  // mtime. It jumps, in either direction, only if most clocks do.
  virtual Duration GetWallTime(TimePoint now) const = 0;

  // The clock of WriteId::issued_at_us. It follows the wall time forward and never goes back, so it
  // may be ahead by any amount.
  virtual int64_t GetIssueTimeUs(TimePoint now) const = 0;

  // Sets the issue clocks of all nodes forward to `time_us`, unless they are ahead of it.
  virtual void AdvanceIssueTime(int64_t time_us) = 0;

  // False while the node has no recent reading from another node, and its clocks may be wrong.
  virtual bool IsSynchronized() const = 0;
};

}  // namespace ridgeway
