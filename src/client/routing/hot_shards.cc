#include "client/routing/hot_shards.h"

#include <bit>
#include <span>

namespace ridgeway {
namespace {

constexpr int kMinHotReadCount = 25;  // Of the last 32.

std::optional<Address> ChooseUniformly(std::span<const Address> targets, EventLoop& loop,
                                       const Address* excluded = nullptr) {
  if (targets.empty()) return std::nullopt;
  const size_t index = loop.GenerateRandom() % targets.size();
  if (excluded == nullptr || targets[index] != *excluded) return targets[index];
  if (targets.size() == 1) return std::nullopt;
  return targets[(index + 1) % targets.size()];
}

}  // namespace

bool HotShards::MergePlans(std::string_view encoded, TimePoint now) {
  table_.RemoveExpiredPlans(now);
  const auto previous_count = std::ranges::count_if(table_.plans(), HasRelayTargets);
  table_.MergePlans(encoded, now);
  return std::ranges::count_if(table_.plans(), HasRelayTargets) > previous_count;
}

std::optional<Address> HotShards::ChooseFromPlans(ShardId shard, EventLoop& loop,
                                                  const Address* excluded) {
  table_.RemoveExpiredPlans(loop.Now());
  const ReadPlan* plan = table_.FindPlan(shard);
  if (excluded != nullptr) {
    return plan == nullptr ? std::nullopt : ChooseUniformly(plan->targets, loop, excluded);
  }
  // A client that reads mostly hot shards is one of many that read the same paths in the same
  // order. They all move to the next shard at once, before any reply can tell them that it is hot.
  // So its reads of other shards use the targets of the last hot one.
  const bool expects_hot_shard = std::popcount(hot_read_mask_) >= kMinHotReadCount;
  const bool has_relays = plan != nullptr && HasRelayTargets(*plan);
  hot_read_mask_ = hot_read_mask_ << 1 | (has_relays ? 1 : 0);
  if (has_relays) last_hot_shard_ = shard;
  if (plan == nullptr) {
    plan = expects_hot_shard ? table_.FindPlan(last_hot_shard_) : nullptr;
    return plan == nullptr ? std::nullopt : ChooseUniformly(plan->targets, loop);
  }
  const std::span<const Address> targets = plan->targets;
  const uint64_t draw = loop.GenerateRandom() % ReadPlan::kTotalWeight;
  if (draw < plan->leader_weight) return std::nullopt;
  const bool uses_follower = draw < plan->leader_weight + plan->follower_weight;
  if (!uses_follower) ++relayed_frame_count_;
  return ChooseUniformly(
      uses_follower ? targets.first(plan->follower_count) : targets.subspan(plan->follower_count),
      loop);
}

}  // namespace ridgeway
