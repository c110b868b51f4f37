#pragma once

#include <absl/container/inlined_vector.h>

#include "base/address.h"
#include "protocol/route.pb.h"
#include "runtime/event_loop.h"

namespace ridgeway {

// What a client believes about the replicas of one shard. It is kept for each shard, not for each
// node, so that an unresponsive shard does not divert the traffic of its neighbours.
class ReplicaSet {
 public:
  struct Replica {
    Address address;
    TimePoint heard_at;
    TimePoint suspected_until;
  };
  using Replicas = absl::InlinedVector<Replica, 3>;

  const Replicas& replicas() const { return replicas_; }

  // Takes the members from `location`, and its leader unless a working one is known already. With
  // `is_redirect` it always takes the leader. Returns true if it took the leader.
  bool ApplyLocation(const pb::GroupLocation& location, bool is_redirect, TimePoint now);

  const Address& GetLeader() const { return replicas_[leader_index_].address; }

  // Returns the leader, or another replica that is not suspected. Requires a replica.
  const Address& ChooseReplica(bool is_read, EventLoop& loop) const;

  // Returns the leader only if it is the only replica.
  const Address& ChooseFollower(EventLoop& loop) const;

  void OnReply(const Address& node, TimePoint now);
  void OnWriteAnswered(const Address& node);

  // Suspects `node` unless it has replied after `unresponsive_since`.
  void SuspectReplica(const Address& node, TimePoint unresponsive_since, TimePoint now);

  void SpreadReads(TimePoint now) { spread_until_ = now + kSpreadDuration; }
  bool IsBusy(TimePoint now) const { return now < spread_until_; }

 private:
  // Both outlast the gap between one client's requests to one shard, which is about a second.
  static constexpr Duration kSpreadDuration = 5s;
  static constexpr Duration kSuspicionDuration = 5s;

  // Returns the replica count if `node` is not a replica.
  size_t FindIndex(const Address& node) const;

  // Returns another replica than that of `index`, if any. Prefers one that is not suspected.
  const Replica& ChooseOther(size_t index, EventLoop& loop) const;

  Replicas replicas_;
  uint32_t leader_index_ = 0;
  bool is_leader_confirmed_ = false;
  TimePoint spread_until_;
};

}  // namespace ridgeway
