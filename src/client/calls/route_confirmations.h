#pragma once

#include <map>

#include "client/calls/call.h"

namespace ridgeway {

// The writes that wait for a lookup to confirm their route. A lookup has the path of its first
// write. Its replies also update the other routes, so further writes to the same shard share it.
class RouteConfirmations {
 public:
  // Returns false if `write` needs a lookup of its own.
  bool TryShareLookup(Call& write) {
    const auto newest = newest_lookups_.find(write.progress.route.route.shard);
    if (newest == newest_lookups_.end() ||
        std::chrono::abs(write.progress.started_at - newest->second->progress.started_at) >
            kMaxSharedLookupAge) {
      return false;
    }
    confirmations_.at(newest->second).writes.push_back(write);
    return true;
  }

  void AddLookup(const Call& lookup, Call& write) {
    Confirmation& confirmation = confirmations_[&lookup];
    confirmation.shard = write.progress.route.route.shard;
    confirmation.writes.push_back(write);
    newest_lookups_[confirmation.shard] = &lookup;
  }

  // Returns true if `call` is one of the lookups, and its route has left the shard of its writes.
  bool HasLeftShard(const Call& call) const {
    const auto found = confirmations_.find(&call);
    return found != confirmations_.end() && found->second.shard != call.progress.route.route.shard;
  }

  // If `call` is one of the lookups, removes its writes but the first, and lets no other share it.
  CallQueue TakeSharingWrites(const Call& call) {
    CallQueue writes;
    const auto found = confirmations_.find(&call);
    if (found == confirmations_.end()) return writes;
    auto& [shard, waiting] = found->second;
    StopSharing(call, shard);
    if (!waiting.empty()) writes.splice(writes.end(), waiting, ++waiting.begin(), waiting.end());
    return writes;
  }

  // Returns the writes of `lookup`.
  CallQueue RemoveLookup(const Call& lookup) {
    auto node = confirmations_.extract(&lookup);
    StopSharing(lookup, node.mapped().shard);
    return std::move(node.mapped().writes);
  }

 private:
  // An older lookup may be held with the backlog of an outage, or wait for a lock.
  static constexpr Duration kMaxSharedLookupAge = 50ms;

  struct Confirmation {
    ShardId shard = 0;
    CallQueue writes;
  };

  void StopSharing(const Call& lookup, ShardId shard) {
    const auto newest = newest_lookups_.find(shard);
    if (newest != newest_lookups_.end() && newest->second == &lookup) newest_lookups_.erase(newest);
  }

  std::map<const Call*, Confirmation> confirmations_;  // By lookup.
  std::map<ShardId, const Call*> newest_lookups_;
};

}  // namespace ridgeway
