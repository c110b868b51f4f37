#include "client/routing/replica_set.h"

#include <algorithm>
#include <limits>
#include <optional>
#include <utility>

#include "base/coverage.h"

namespace ridgeway {

size_t ReplicaSet::FindIndex(const Address& node) const {
  return std::ranges::find(addresses_, node) - addresses_.begin();
}

ReplicaSet::Mask ReplicaSet::GetMask(const Address& node) const {
  const size_t index = FindIndex(node);
  return index < addresses_.size() ? Mask{1} << index : 0;
}

bool ReplicaSet::ApplyLocation(const pb::GroupLocation& location, bool is_redirect) {
  Addresses addresses;
  std::optional<uint32_t> named_index;
  std::optional<uint32_t> current_index;
  for (const pb::ReplicaLocation& replica : location.replicas()) {
    const Result<Address> address = Address::Parse(replica.address());
    if (!address.ok() || addresses.size() == std::numeric_limits<Mask>::digits) continue;
    if (replica.node() == location.leader()) named_index = addresses.size();
    if (!addresses_.empty() && *address == GetLeader()) current_index = addresses.size();
    addresses.push_back(*address);
  }
  if (addresses.empty()) return false;
  addresses_ = std::move(addresses);
  is_leader_confirmed_ = is_leader_confirmed_ && !is_redirect && current_index;
  const bool takes_leader = named_index && !is_leader_confirmed_;
  leader_index_ = takes_leader ? *named_index : current_index.value_or(0);
  has_leader_changed_ |= leader_index_ != current_index;
  return takes_leader;
}

void ReplicaSet::ApplyPlanLeader(const Address& leader, uint64_t plan_version) {
  const auto version = static_cast<uint16_t>(plan_version);
  if (std::exchange(plan_version_, version) == version) return;
  const size_t index = FindIndex(leader);
  if (index == addresses_.size() || index == leader_index_) return;
  RIDGEWAY_COVER("client.takes_leader_from_plan");
  leader_index_ = index;
  is_leader_confirmed_ = has_leader_changed_ = true;
}

bool ReplicaSet::OnWriteAnswered(const Address& node) {
  const size_t index = FindIndex(node);
  if (index == addresses_.size()) return false;
  has_leader_changed_ |= leader_index_ != index;
  leader_index_ = index;
  is_leader_confirmed_ = true;
  return std::exchange(has_leader_changed_, false);
}

}  // namespace ridgeway
