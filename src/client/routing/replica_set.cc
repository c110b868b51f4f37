#include "client/routing/replica_set.h"

#include <algorithm>
#include <optional>

namespace ridgeway {

size_t ReplicaSet::FindIndex(const Address& node) const {
  return std::ranges::find(replicas_, node, &Replica::address) - replicas_.begin();
}

bool ReplicaSet::ApplyLocation(const pb::GroupLocation& location, bool is_redirect, TimePoint now) {
  Replicas replicas;
  std::optional<uint32_t> named_index;
  std::optional<uint32_t> current_index;
  for (const pb::ReplicaLocation& replica : location.replicas()) {
    const Result<Address> address = Address::Parse(replica.address());
    if (!address.ok()) continue;
    const size_t index = FindIndex(*address);
    const bool is_known = index < replicas_.size();
    if (replica.node() == location.leader()) named_index = replicas.size();
    if (is_known && index == leader_index_) current_index = replicas.size();
    replicas.push_back(is_known ? replicas_[index] : Replica{*address});
  }
  if (replicas.empty()) return false;
  replicas_ = std::move(replicas);
  is_leader_confirmed_ = is_leader_confirmed_ && !is_redirect && current_index &&
                         replicas_[*current_index].suspected_until <= now;
  const bool takes_leader = named_index && !is_leader_confirmed_;
  leader_index_ = takes_leader ? *named_index : current_index.value_or(0);
  return takes_leader;
}

const Address& ReplicaSet::ChooseReplica(bool is_read, EventLoop& loop) const {
  const TimePoint now = loop.Now();
  const size_t first_index =
      is_read && IsBusy(now) ? loop.GenerateRandom() % replicas_.size() : leader_index_;
  const Replica& first = replicas_[first_index];
  if (first.suspected_until <= now) return first.address;
  const Replica& other = ChooseOther(first_index, loop);
  return (other.suspected_until < first.suspected_until ? other : first).address;
}

const Address& ReplicaSet::ChooseFollower(EventLoop& loop) const {
  return ChooseOther(leader_index_, loop).address;
}

// All clients leave a slow leader together, and must not all turn to the same follower. If all
// replicas are suspected, this finds the one that failed longest ago, so retries take turns.
const ReplicaSet::Replica& ReplicaSet::ChooseOther(size_t index, EventLoop& loop) const {
  const size_t other_count = replicas_.size() - 1;
  if (other_count == 0) return replicas_[index];
  const TimePoint now = loop.Now();
  const size_t rotation = loop.GenerateRandom() % other_count;
  const auto get_other = [&](size_t step) {
    return &replicas_[(index + 1 + (rotation + step) % other_count) % replicas_.size()];
  };
  const Replica* best = get_other(0);
  for (size_t step = 1; step < other_count && best->suspected_until > now; ++step) {
    if (get_other(step)->suspected_until < best->suspected_until) best = get_other(step);
  }
  return *best;
}

void ReplicaSet::OnReply(const Address& node, TimePoint now) {
  if (const size_t index = FindIndex(node); index < replicas_.size()) {
    replicas_[index].heard_at = now;
    replicas_[index].suspected_until = {};
  }
}

void ReplicaSet::OnWriteAnswered(const Address& node) {
  if (const size_t index = FindIndex(node); index < replicas_.size()) {
    leader_index_ = index;
    is_leader_confirmed_ = true;
  }
}

void ReplicaSet::SuspectReplica(const Address& node, TimePoint unresponsive_since, TimePoint now) {
  const size_t index = FindIndex(node);
  if (index < replicas_.size() && replicas_[index].heard_at <= unresponsive_since) {
    replicas_[index].suspected_until = now + kSuspicionDuration;
  }
}

}  // namespace ridgeway
