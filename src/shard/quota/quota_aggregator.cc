#include "shard/quota/quota_aggregator.h"

#include "base/coverage.h"
#include "namespace/quota.h"

namespace ridgeway {
namespace {

constexpr Duration kMinSearchInterval = 100ms;
constexpr Duration kMaxSearchInterval = 8s;

}  // namespace

QuotaAggregator::QuotaAggregator(EntryId directory_id, ShardId shard, pb::QuotaLimits limits,
                                 pb::QuotaRestriction restriction)
    : directory_id_(directory_id),
      shard_(shard),
      limits_(std::move(limits)),
      restriction_(std::move(restriction)) {}

// An operator must be able to end a restriction while a shard is down.
void QuotaAggregator::SetLimits(const pb::QuotaLimits& limits) {
  limits_ = limits;
  pb::QuotaRestriction remaining = ComputeRestriction(limits_, usage_);
  remaining.set_refuses_entries(remaining.refuses_entries() && restriction_.refuses_entries());
  remaining.set_refuses_bytes(remaining.refuses_bytes() && restriction_.refuses_bytes());
  ReplaceRestriction(remaining);
}

std::vector<ShardId> QuotaAggregator::StartRound(ShardId shard_count, TimePoint now) {
  ++round_;
  members_.try_emplace(shard_);
  if (missing_checksum_ != 0 && shard_count > 0 && round_ >= first_search_round_ &&
      now >= search_time_ + search_interval_) {
    RIDGEWAY_COVER("quota.searches_all_shards");
    search_time_ = now;
    search_interval_ = std::min(2 * search_interval_, kMaxSearchInterval);
    for (ShardId shard = kFirstShard; shard <= shard_count; ++shard) members_.try_emplace(shard);
  }
  std::vector<ShardId> shards;
  for (auto& [shard, member] : members_) {
    if (member.pending_round != 0) continue;
    member.pending_round = round_;
    shards.push_back(shard);
  }
  pending_poll_count_ += shards.size();
  return shards;
}

void QuotaAggregator::FinishPoll(ShardId shard, const pb::QuotaPollReply* reply) {
  Member& member = members_.at(shard);
  const uint64_t round = std::exchange(member.pending_round, 0);
  --pending_poll_count_;
  if (reply == nullptr) return;
  member = {*reply, round};
  if (reply->partition_count() == 0) members_.erase(shard);
}

bool QuotaAggregator::SumReplies(TimePoint now) {
  const uint64_t previous_checksum =
      std::exchange(missing_checksum_, ComputeTilingChecksum(directory_id_));
  usage_ = {};
  is_exact_ = true;
  oldest_replied_round_ = round_;
  for (const auto& [shard, member] : members_) {
    if (member.replied_round == 0) continue;
    usage_ += Usage::FromProto(member.reply.usage());
    is_exact_ &= member.reply.is_exact();
    missing_checksum_ -= member.reply.tiling_checksum();
    oldest_replied_round_ = std::min(oldest_replied_round_, member.replied_round);
  }
  is_exact_ &= missing_checksum_ == 0;
  const bool has_new_gap = missing_checksum_ != 0 && missing_checksum_ != previous_checksum;
  if (has_new_gap) search_interval_ = kMinSearchInterval;
  // One more round tells whether a partition only moved between two replies.
  if (previous_checksum == 0) first_search_round_ = round_ + 2;
  if (missing_checksum_ == 0) {
    std::erase_if(members_, [](const auto& member) {
      return member.second.replied_round == 0 && member.second.pending_round == 0;
    });
  }
  return UpdateRestriction(now) || (missing_checksum_ != 0 && round_ < first_search_round_);
}

bool QuotaAggregator::UpdateRestriction(TimePoint now) {
  pb::QuotaRestriction restriction = ComputeRestriction(limits_, usage_);
  if (missing_checksum_ != 0) {
    restriction.set_refuses_entries(restriction.refuses_entries() ||
                                    restriction_.refuses_entries());
    restriction.set_refuses_bytes(restriction.refuses_bytes() || restriction_.refuses_bytes());
  }
  if (!is_exact_ && !HaveSameEffect(restriction, restriction_)) {
    if (!unconfirmed_since_) unconfirmed_since_ = now;
    if (now - *unconfirmed_since_ < kConfirmationDelay) return false;
    RIDGEWAY_COVER("quota.decides_by_estimate");
  }
  return ReplaceRestriction(restriction);
}

// Returns true after a change.
bool QuotaAggregator::ReplaceRestriction(const pb::QuotaRestriction& restriction) {
  unconfirmed_since_.reset();
  if (HaveSameEffect(restriction, restriction_)) return false;
  restriction_ = restriction;
  restriction_round_ = round_ + 1;
  return true;
}

bool QuotaAggregator::IsSettledSince(uint64_t first_round) const {
  return is_exact_ && oldest_replied_round_ >= std::max(first_round, restriction_round_);
}

}  // namespace ridgeway
