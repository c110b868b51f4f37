#include "client/replica_set.h"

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
      is_read && IsBusy(now) ? loop.DrawRandom() % replicas_.size() : leader_index_;
  const Replica* best = &replicas_[first_index];
  // If all are suspected, this finds the one that failed longest ago, so retries take turns.
  for (size_t offset = 1; offset < replicas_.size() && best->suspected_until > now; ++offset) {
    const Replica& replica = replicas_[(first_index + offset) % replicas_.size()];
    if (replica.suspected_until < best->suspected_until) best = &replica;
  }
  return best->address;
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

void ReplicaSet::SuspectReplica(const Address& node, TimePoint silent_since, TimePoint now) {
  const size_t index = FindIndex(node);
  if (index < replicas_.size() && replicas_[index].heard_at <= silent_since) {
    replicas_[index].suspected_until = now + kSuspicionDuration;
  }
}

}  // namespace ridgeway
