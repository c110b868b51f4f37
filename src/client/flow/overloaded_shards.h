#pragma once

#include <algorithm>
#include <array>

#include "base/ids.h"
#include "base/time.h"

namespace ridgeway {

// The shards that have recently stated a send interval. If they are more than two, the overload is
// general, and it contains every shard: a client calls most of them too rarely to learn of theirs.
class OverloadedShards {
 public:
  bool IsGeneral(TimePoint now) const { return now < general_expiry_; }

  bool Contains(ShardId shard, TimePoint now) const {
    return IsGeneral(now) || std::ranges::any_of(entries_, [&](const Entry& entry) {
             return entry.shard == shard && now < entry.expiry;
           });
  }

  void AddShard(ShardId shard, TimePoint now) {
    auto* entry = std::ranges::find(entries_, shard, &Entry::shard);
    if (entry == entries_.end()) {
      entry = std::ranges::min_element(entries_, {}, &Entry::expiry);
      if (now < entry->expiry) general_expiry_ = now + kLifetime;
    }
    *entry = {shard, now + kLifetime};
  }

 private:
  static constexpr Duration kLifetime = 3s;  // A queue can outlast its send interval.

  struct Entry {
    ShardId shard = 0;
    TimePoint expiry;
  };

  std::array<Entry, 2> entries_;
  TimePoint general_expiry_;
};

}  // namespace ridgeway
