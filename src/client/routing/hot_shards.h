#pragma once

#include <optional>
#include <span>

#include "base/prefetch.h"
#include "client/routing/replica_set.h"
#include "routing/hot_shard_table.h"
#include "runtime/event_loop.h"

namespace ridgeway {

inline bool HasRelayTargets(const ReadPlan& plan) {
  return plan.targets.size() > plan.follower_count;
}

// What a client knows about hot shards, and where it sends their reads.
class HotShards {
 public:
  // Call it for each reply, from any node. Returns true if more shards have relays than before.
  bool OnReply(const Reply& reply, TimePoint now) {
    return !reply.read_plans.empty() && MergePlans(reply.read_plans, now);
  }

  bool HasRelays(ShardId shard) const {
    const ReadPlan* const plan = table_.FindPlan(shard);
    return plan != nullptr && HasRelayTargets(*plan);
  }

  // Returns the follower or relay for one datagram of reads, or nothing if the usual replica should
  // get it. A hedge or a retry passes the node of the previous attempt as `excluded`. Requests to
  // the returned node need Request::allows_relay.
  std::optional<Address> ChooseReadTarget(ShardId shard, EventLoop& loop,
                                          const Address* excluded = nullptr) {
    if (table_.plans().empty()) return std::nullopt;
    return ChooseFromPlans(shard, loop, excluded);
  }

  // Reads over TCP gain nothing from a relay. Those of a hot shard go to a random replica.
  bool IsHot(ShardId shard, TimePoint now) {
    table_.RemoveExpiredPlans(now);
    return table_.FindPlan(shard) != nullptr;
  }

  bool IsUnresponsive(const Address& node, TimePoint now) const {
    return table_.IsUnresponsive(node, now);
  }

  // Gives `replicas` the leader that the plan of `shard` names, if it has one.
  void UpdateLeader(ShardId shard, ReplicaSet& replicas) const {
    if (table_.plans().empty()) return;
    if (const ReadPlan* plan = table_.FindAnyPlan(shard))
      replicas.ApplyPlanLeader(plan->leader, plan->version);
  }

  // Starts to load the plans that ChooseReadTarget searches, unless there are many.
  void PrefetchPlans() const {
    constexpr size_t kMaxPlanCount = 8;
    const std::span<const ReadPlan> plans = table_.plans();
    if (!plans.empty() && plans.size() <= kMaxPlanCount)
      PrefetchBytes(plans.data(), plans.size_bytes());
  }

  // For Request::hot_shard_digest.
  const HotShardDigest& digest() const { return table_.digest(); }

  // The datagrams of first attempts for which a plan chose a relay.
  uint64_t relayed_frame_count() const { return relayed_frame_count_; }

 private:
  bool MergePlans(std::string_view encoded, TimePoint now);
  std::optional<Address> ChooseFromPlans(ShardId shard, EventLoop& loop, const Address* excluded);

  HotShardTable table_;
  uint64_t relayed_frame_count_ = 0;
  ShardId last_hot_shard_ = 0;
  uint32_t hot_read_mask_ = 0;  // For each recent read, whether its shard had relays.
};

}  // namespace ridgeway
