#pragma once

#include <absl/container/inlined_vector.h>

#include <bit>

#include "base/address.h"
#include "protocol/route.pb.h"

namespace ridgeway {

// What a client believes about the members and the leader of one shard.
class ReplicaSet {
 public:
  using Addresses = absl::InlinedVector<Address, 3>;
  using Mask = uint32_t;  // A set of indexes in addresses().

  const Addresses& addresses() const { return addresses_; }
  void Clear() { addresses_.clear(); }

  // Takes the members from `location`, and its leader unless a working one is known already. With
  // `is_redirect` it always takes the leader. Returns true if it took the leader.
  bool ApplyLocation(const pb::GroupLocation& location, bool is_redirect);

  // Each `plan_version` counts once, because later replies may name a newer leader.
  void ApplyPlanLeader(const Address& leader, uint64_t plan_version);

  // Each requires that the replica exists.
  const Address& GetLeader() const { return addresses_[leader_index_]; }
  const Address& GetFollower(size_t index) const {
    return addresses_[(leader_index_ + 1 + index) % addresses_.size()];
  }

  // Returns 0 if `node` is not a replica.
  Mask GetMask(const Address& node) const;
  bool ContainsAll(Mask mask) const { return std::countr_one(mask) >= std::ssize(addresses_); }

  // Returns true for the first answer after a change of the leader.
  bool OnWriteAnswered(const Address& node);
  void OnFailure(const Address& node) { is_leader_confirmed_ &= node != GetLeader(); }

 private:
  // Returns the replica count if `node` is not a replica.
  size_t FindIndex(const Address& node) const;

  Addresses addresses_;
  uint32_t leader_index_ = 0;
  uint16_t plan_version_ = 0;  // The low bits.
  bool is_leader_confirmed_ = false;
  bool has_leader_changed_ = false;  // Since the last answered write.
};

}  // namespace ridgeway
