#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <string>
#include <string_view>

#include "routing/cluster_view.h"
#include "runtime/event_loop.h"

namespace ridgeway {

// Reuses the result of ClusterView::AddLocations for a few milliseconds, and only while the loop
// batches. After a split, thousands of clients need the same one within a second. To them, a reused
// result equals one that the network has delayed. See journal/design/node-cpu.md.
class LocationCache {
 public:
  enum class Encoding : uint8_t { kGroups, kPacked };  // See PackLocations.

  LocationCache(const EventLoop& loop, const ClusterView& cluster, Encoding encoding)
      : loop_(loop), cluster_(cluster), encoding_(encoding) {}

  // Returns a serialized pb::RouteUpdate with the fields that AddLocations would add to `routes`.
  // It is valid until the next call.
  std::string_view EncodeLocations(ShardId shard, const pb::RouteUpdate& routes);

 private:
  using ShardList = absl::InlinedVector<ShardId, 8>;

  const EventLoop& loop_;
  const ClusterView& cluster_;
  const Encoding encoding_;
  absl::flat_hash_map<ShardList, std::string> encodings_;
  size_t total_bytes_ = 0;
  TimePoint expiry_;
};

}  // namespace ridgeway
