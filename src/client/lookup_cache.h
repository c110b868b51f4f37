#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "ridgeway/entry.h"
#include "runtime/event_loop.h"

namespace ridgeway {

// The start of a lookup.
struct LookupStart {
  TimePoint time;
  Duration wall_time{};
  uint64_t generation = 0;  // Changes with each invalidation.
};

// The results of lookups with max_staleness, ordered so that a write invalidates a whole subtree.
class LookupCache {
 public:
  struct Lease {
    std::optional<Entry> entry;  // Absent for not_found.
    LookupStart requested_at;
    float renewal_fraction = 1;
  };

  LookupCache(EventLoop& loop, size_t max_entry_count)
      : loop_(loop), max_entry_count_(max_entry_count) {}

  // Returns nullptr if there is no lease that is younger than `max_staleness`. Each lease ends up
  // to a fifth early, so that clients that read together do not renew together.
  const Lease* FindLease(std::string_view path, Duration max_staleness) const;

  LookupStart GetLookupStart() const {
    return {loop_.Now(), Duration(loop_.GetWallTimeNs()), generation_};
  }

  // Does nothing after an invalidation since `requested_at`: the result may be older
  // than a write of this client.
  void InsertLease(const std::string& path, std::optional<Entry> entry,
                   const LookupStart& requested_at);

  // Removes `path` and everything below it, and the leases that deny that an ancestor is a
  // directory.
  void InvalidateTree(const std::string& path);

  // Removes all leases if `number` differs from the previous one.
  void SetClusterNumber(uint32_t number) {
    if (std::exchange(cluster_number_, number) != number) leases_.clear();
  }

 private:
  EventLoop& loop_;
  size_t max_entry_count_;
  uint64_t generation_ = 0;
  uint32_t cluster_number_ = 0;
  absl::btree_map<std::string, Lease> leases_;
};

}  // namespace ridgeway
