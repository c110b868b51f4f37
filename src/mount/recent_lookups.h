#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "mount/node.h"

namespace ridgeway::mount {

// The last lookup of each thread. It tells a call by path from one through a bind mount or
// /proc/self/fd, for which the kernel makes no lookup.
class RecentLookups {
 public:
  void Record(ThreadId thread, NodeId node, TimePoint now) {
    if (lookups_.size() >= kMaxThreadCount) lookups_.clear();
    lookups_[thread] = {node, now};
  }

  // Removes the thread's last lookup, and returns its time, if it was that of `node`.
  std::optional<TimePoint> Take(ThreadId thread, NodeId node) {
    const auto found = lookups_.find(thread);
    if (found == lookups_.end() || found->second.first != node) return std::nullopt;
    return lookups_.extract(found).mapped().second;
  }

 private:
  static constexpr size_t kMaxThreadCount = 16384;

  absl::flat_hash_map<ThreadId, std::pair<NodeId, TimePoint>> lookups_;
};

}  // namespace ridgeway::mount
