#pragma once

#include <algorithm>
#include <vector>

#include "base/time.h"
#include "routing/packed_routes.h"

namespace ridgeway {

// The directories that a shard is splitting, by the route feed. Their writes wait in the client for
// the new routes, because the shard would need longer to redirect them than to split.
class WriteHolds {
 public:
  bool empty() const { return holds_.empty(); }

  // Each reply renews a hold that still lasts. A client that gets no further reply cannot learn the
  // new routes either, so it sends its write after `duration_ms`.
  void Renew(PrefixHash directory, ShardId shard, TimePoint now, uint64_t duration_ms) {
    std::erase_if(holds_, [&](const Hold& hold) { return hold.Matches(directory, shard); });
    if (holds_.size() == kMaxCount) return;
    holds_.push_back(
        {directory, shard, now + 1ms * static_cast<int>(std::min(duration_ms, kMaxDurationMs))});
  }

  void RemoveExpired(TimePoint now) {
    std::erase_if(holds_, [now](const Hold& hold) { return hold.expiry <= now; });
  }

  // Requires that there is a hold.
  TimePoint GetNextExpiry() const { return std::ranges::min(holds_, {}, &Hold::expiry).expiry; }

  bool Contains(PrefixHash directory, ShardId shard) const {
    return std::ranges::any_of(holds_,
                               [&](const Hold& hold) { return hold.Matches(directory, shard); });
  }

 private:
  static constexpr size_t kMaxCount = 64;
  static constexpr uint64_t kMaxDurationMs = 200;

  struct Hold {
    PrefixHash directory = 0;
    ShardId shard = 0;
    TimePoint expiry;

    bool Matches(PrefixHash other_directory, ShardId other_shard) const {
      return directory == other_directory && shard == other_shard;
    }
  };

  std::vector<Hold> holds_;
};

}  // namespace ridgeway
