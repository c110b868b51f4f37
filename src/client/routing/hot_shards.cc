#include "client/routing/hot_shards.h"

#include <algorithm>
#include <span>

namespace ridgeway {
namespace {

constexpr uint32_t kHotReadsPerPrediction = 16;
constexpr uint32_t kMaxHotReadCredit = 4 * kHotReadsPerPrediction;

std::optional<Address> ChooseUniformly(std::span<const Address> targets, EventLoop& loop,
                                       const Address* excluded = nullptr) {
  if (targets.empty()) return std::nullopt;
  const size_t index = loop.GenerateRandom() % targets.size();
  if (excluded == nullptr || targets[index] != *excluded) return targets[index];
  if (targets.size() == 1) return std::nullopt;
  return targets[(index + 1) % targets.size()];
}

}  // namespace

std::optional<Address> HotShards::ChooseFromPlans(ShardId shard, EventLoop& loop,
                                                  const Address* excluded) {
  table_.RemoveExpiredPlans(loop.Now());
  const ReadPlan* plan = table_.FindPlan(shard);
  if (plan == nullptr) {
    plan = excluded == nullptr ? PredictPlan() : nullptr;
    return plan == nullptr ? std::nullopt : ChooseUniformly(plan->targets, loop);
  }
  const std::span<const Address> targets = plan->targets;
  if (excluded != nullptr) return ChooseUniformly(targets, loop, excluded);
  if (targets.size() > plan->follower_count) {
    last_hot_shard_ = shard;
    hot_read_credit_ = std::min(hot_read_credit_ + 1, kMaxHotReadCredit);
  }
  const uint64_t draw = loop.GenerateRandom() % ReadPlan::kTotalWeight;
  if (draw < plan->leader_weight) return std::nullopt;
  const bool uses_follower = draw < plan->leader_weight + plan->follower_weight;
  return ChooseUniformly(
      uses_follower ? targets.first(plan->follower_count) : targets.subspan(plan->follower_count),
      loop);
}

// A client that reads almost only hot shards is one of many that read the same paths in the same
// order. They all turn to the next shard at once, before any reply can tell them that it is hot. So
// its first reads of another shard use the targets of the last one.
const ReadPlan* HotShards::PredictPlan() {
  const bool has_credit = hot_read_credit_ >= kHotReadsPerPrediction;
  hot_read_credit_ -= std::min(hot_read_credit_, kHotReadsPerPrediction);
  return has_credit ? table_.FindPlan(last_hot_shard_) : nullptr;
}

}  // namespace ridgeway
