#include "client/routing/hot_shards.h"

#include <span>
#include <utility>

namespace ridgeway {
namespace {

constexpr uint64_t kMinHotReadCount = 16;
constexpr uint32_t kReadsPerPrediction = 8;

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
    plan = excluded == nullptr ? PredictPlan(shard) : nullptr;
    return plan == nullptr ? std::nullopt : ChooseUniformly(plan->targets, loop);
  }
  const std::span<const Address> targets = plan->targets;
  if (excluded != nullptr) return ChooseUniformly(targets, loop, excluded);
  if (shard == predicted_shard_) unconfirmed_prediction_count_ = 0;
  if (targets.size() > plan->follower_count) {
    last_hot_shard_ = shard;
    ++hot_read_count_;
  }
  const uint64_t draw = loop.GenerateRandom() % ReadPlan::kTotalWeight;
  if (draw < plan->leader_weight) return std::nullopt;
  const bool uses_follower = draw < plan->leader_weight + plan->follower_weight;
  if (!uses_follower) ++relayed_frame_count_;
  return ChooseUniformly(
      uses_follower ? targets.first(plan->follower_count) : targets.subspan(plan->follower_count),
      loop);
}

// A client that reads almost only hot shards is one of many that read the same paths in the same
// order. They all move to the next shard at once, before any reply can tell them that it is hot. So
// its first reads of another shard use the targets of the last one.
// Each prediction that stays unconfirmed quadruples the consecutive hot reads that the next needs.
const ReadPlan* HotShards::PredictPlan(ShardId shard) {
  if (std::exchange(hot_read_count_, 0) >= kMinHotReadCount << 2 * unconfirmed_prediction_count_) {
    predicted_shard_ = shard;
    remaining_prediction_count_ = kReadsPerPrediction;
    ++unconfirmed_prediction_count_;
  }
  if (remaining_prediction_count_ == 0) return nullptr;
  --remaining_prediction_count_;
  return table_.FindPlan(last_hot_shard_);
}

}  // namespace ridgeway
