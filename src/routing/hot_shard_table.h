#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "protocol/frame.h"

namespace ridgeway {

// How clients divide the reads of a hot shard among nodes. It is a hint, and affects no answer.
struct ReadPlan {
  static constexpr uint32_t kTotalWeight = 1024;
  static constexpr size_t kMaxTargetCount = 128;
  static constexpr Duration kLifetime = 5s;
  // In place of a shard, for a plan that only says that its `leader` is unresponsive. There is one
  // such plan, so false reports cannot take more than one node out of use.
  static constexpr ShardId kUnresponsiveLeaderKey = 0;

  ShardId shard = 0;
  uint64_t version = 0;  // The higher one wins.
  TimePoint expiry;
  Address leader;

  // The relays have the rest of kTotalWeight. The nodes of one kind have equal parts.
  uint32_t leader_weight = kTotalWeight;
  uint32_t follower_weight = 0;

  // The followers, and then the relays. Empty if the shard is not hot.
  uint32_t follower_count = 0;
  std::vector<Address> targets;
};

void AppendReadPlan(const ReadPlan& plan, TimePoint now, std::string& output);

// The read plans that a node or a client knows. A read carries the digest of the client's table,
// and its reply the plans of the buckets that differ, so no node keeps state for a client.
class HotShardTable {
 public:
  static constexpr size_t kMaxPlansPerBucket = 12;

  // Sorted by shard.
  const std::vector<ReadPlan>& plans() const { return plans_; }
  const HotShardDigest& digest() const { return digest_; }

  // Returns null if `shard` has no plan. Valid until the table changes.
  const ReadPlan* FindAnyPlan(ShardId shard) const;

  bool IsUnresponsive(const Address& node, TimePoint now) const {
    return now < unresponsive_until_ && plans_.front().leader == node;
  }

  // Returns null unless `shard` has a plan with targets. Valid until the table changes.
  const ReadPlan* FindPlan(ShardId shard) const;

  // Returns 0 if `shard` has no plan.
  uint64_t GetVersion(ShardId shard) const;

  // Adopts the newer ones of the `encoded` plans, up to the first that is malformed.
  void MergePlans(std::string_view encoded, TimePoint now);

  void RemoveExpiredPlans(TimePoint now) {
    if (now >= next_expiry_) Rebuild(now);
  }

  // Appends the plans of the buckets in which `other` differs, from bucket `rotation` on, until
  // `output` fills half a datagram.
  void AppendMissingPlans(const HotShardDigest& other, uint64_t rotation, TimePoint now,
                          std::string& output) const;

 private:
  void MergePlan(ReadPlan plan, TimePoint now);
  void Rebuild(TimePoint now);

  std::vector<ReadPlan> plans_;
  HotShardDigest digest_{};
  TimePoint next_expiry_ = TimePoint::max();
  TimePoint unresponsive_until_ = TimePoint::min();
};

// Limits the plans in a sender's replies to kMeanBytesPerReply. Clients never catch up with many
// plans that keep changing, and several datagrams of them in every reply would overload all nodes.
class PlanBudget {
 public:
  static constexpr size_t kMeanBytesPerReply = 512;

  // Call it once for each reply that could carry plans.
  bool AdmitReply() {
    debt_bytes_ -= std::min(debt_bytes_, kMeanBytesPerReply);
    return debt_bytes_ == 0;
  }

  void ChargeBytes(size_t plan_bytes) { debt_bytes_ += plan_bytes; }

 private:
  size_t debt_bytes_ = 0;
};

}  // namespace ridgeway
