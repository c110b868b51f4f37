#include "shard/watermark_clock.h"

#include <algorithm>
#include <functional>
#include <vector>

namespace ridgeway {
namespace {

constexpr size_t kSampleCount = WatermarkClock::kRetention / WatermarkClock::kSampleInterval + 1;
constexpr Duration kVoteLifetime = 2 * WatermarkClock::kSampleInterval;
constexpr Duration kVoteTimeout = 1s;

}  // namespace

WatermarkClock::WatermarkClock(const ShardContext& context)
    : context_(context), caller_(context), timer_(context.loop) {
  SampleWallTime();
}

std::optional<int64_t> WatermarkClock::ChooseWatermarkUs() const {
  const std::optional<int64_t> local_us = GetLocalWatermarkUs();
  if (!local_us) return std::nullopt;
  const std::vector<NodeId>& voters = context_.group.GetMembership().voters;
  std::vector<int64_t> supported_us;
  for (const NodeId voter : voters) {
    if (voter == context_.node.id) {
      supported_us.push_back(*local_us);
    } else if (const auto vote = votes_.find(voter); vote != votes_.end()) {
      supported_us.push_back(std::min(*local_us, vote->second.watermark_us));
    }
  }
  const size_t majority_count = voters.size() / 2 + 1;
  if (supported_us.size() < majority_count) return std::nullopt;
  std::ranges::sort(supported_us, std::greater());
  return supported_us[majority_count - 1];
}

void WatermarkClock::RecordVote(const pb::WatermarkVote& vote) {
  votes_[vote.node()] = {vote.watermark_us(), context_.loop.Now()};
}

std::optional<int64_t> WatermarkClock::GetLocalWatermarkUs() const {
  const ShardState& state = context_.state;
  if (samples_us_.size() < kSampleCount ||
      (state.retries.GetClientCount() == 0 && state.fences.fences().empty())) {
    return std::nullopt;
  }
  return std::min(samples_us_.front(), samples_us_.back() - kRetention / 1us);
}

void WatermarkClock::SampleWallTime() {
  samples_us_.push_back(context_.loop.GetWallTimeNs() / 1000);
  if (samples_us_.size() > kSampleCount) samples_us_.pop_front();
  std::erase_if(votes_, [now = context_.loop.Now()](const auto& item) {
    return now - item.second.received_at > kVoteLifetime;
  });
  SendVote();
  timer_.Start(kSampleInterval, [this] { SampleWallTime(); });
}

void WatermarkClock::SendVote() {
  const std::optional<int64_t> local_us = GetLocalWatermarkUs();
  if (!local_us || context_.group.IsLeader()) return;
  pb::ShardRequest request;
  request.mutable_watermark_vote()->set_node(context_.node.id);
  request.mutable_watermark_vote()->set_watermark_us(*local_us);
  caller_.Call(context_.state.shard(), request, kVoteTimeout,
               [](const pb::ShardReply& /*reply*/) {});
}

}  // namespace ridgeway
