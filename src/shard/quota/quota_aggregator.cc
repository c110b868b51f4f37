#include "shard/quota/quota_aggregator.h"

#include <algorithm>

#include "base/check.h"
#include "base/coverage.h"
#include "base/injected_bug.h"
#include "namespace/quota.h"

namespace ridgeway {
namespace {

constexpr Duration kMinSearchInterval = 100ms;
constexpr Duration kMaxSearchInterval = 8s;

pb::QuotaRestriction IntersectRestrictions(const pb::QuotaRestriction& left,
                                           const pb::QuotaRestriction& right) {
  pb::QuotaRestriction restriction;
  restriction.set_refuses_entries(left.refuses_entries() && right.refuses_entries());
  restriction.set_refuses_bytes(left.refuses_bytes() && right.refuses_bytes());
  return restriction;
}

uint8_t ShiftChangeMask(uint8_t mask, bool has_changed) {
  return (mask & 1) << 1 | (has_changed ? 1 : 0);
}

}  // namespace

QuotaAggregator::QuotaAggregator(EntryId directory_id, ShardId shard, pb::QuotaLimits limits,
                                 pb::QuotaRestriction restriction)
    : directory_id_(directory_id),
      shard_(shard),
      limits_(std::move(limits)),
      restriction_(std::move(restriction)) {
  if (!HasLimit(limits_) || restriction_.is_local()) restriction_.Clear();
  was_unconfirmed_ = restriction_.is_unconfirmed();
  restriction_.clear_is_unconfirmed();
  restriction_.clear_ceiling();
}

bool QuotaAggregator::HasSilentOwner() const {
  return std::ranges::any_of(members_, [](const auto& member) { return member.second.is_silent; });
}

bool QuotaAggregator::ExceedsGarbageShare() const {
  return std::ranges::any_of(members_, [](const auto& member) {
    return !member.second.is_silent && member.second.reply.exceeds_garbage_share();
  });
}

bool QuotaAggregator::IsSumAtomic() const {
  return std::ranges::count_if(members_, [](const auto& member) {
           return member.second.increase_mask != 0 || member.second.decrease_mask != 0;
         }) <= 1;
}

bool QuotaAggregator::IsSumSkewed() const {
  uint8_t increase_mask = 0;
  uint8_t decrease_mask = 0;
  for (const auto& [shard, member] : members_) {
    increase_mask |= member.increase_mask;
    decrease_mask |= member.decrease_mask;
  }
  return increase_mask != 0 && decrease_mask != 0 && !IsSumAtomic();
}

// After an increase, only the next round shows whether the latest sum is skewed.
bool QuotaAggregator::IsRestrictionVerified(const pb::QuotaRestriction& restriction) const {
  const bool has_increased = std::ranges::any_of(
      members_, [](const auto& member) { return (member.second.increase_mask & 1) != 0; });
  return unverified_sum_ && !IsSumSkewed() &&
         (!has_increased ||
          (is_exact_ && HaveSameEffect(ComputeRestriction(limits_, usage_), restriction)));
}

pb::QuotaRestriction QuotaAggregator::restriction() const {
  pb::QuotaRestriction restriction = restriction_;
  const bool has_failed_poll = std::ranges::any_of(
      members_, [](const auto& member) { return member.second.has_failed_poll; });
  const bool depends_on_unreported_usage =
      !IsRestrictive(ComputeRestriction(limits_, latest_usage_)) &&
      (was_unconfirmed_ || (has_failed_poll && missing_checksum_ != 0));
  const bool depends_on_saved_usage =
      was_unconfirmed_ && std::ranges::any_of(members_, [](const auto& member) {
        return member.second.replied_round == 0 && member.second.reply.partition_count() > 0;
      });
  restriction.set_is_unconfirmed(IsRestrictive(restriction) &&
                                 ((HasSilentOwner() && missing_checksum_ != 0) ||
                                  depends_on_unreported_usage || depends_on_saved_usage));
  return restriction;
}

std::optional<Usage> QuotaAggregator::ComputeShare() const {
  if (!has_share_) return std::nullopt;
  const int64_t shard_count = std::ranges::count_if(
      members_, [](const auto& member) { return member.second.reply.partition_count() > 0; });
  const Usage limits = ToUsage(limits_);
  return ClampUsage(limits - latest_usage_, limits) / std::max<int64_t>(shard_count, 1);
}

QuotaAggregator::ShardUsageList QuotaAggregator::SaveUsages() const {
  ShardUsageList usages;
  for (const auto& [shard, member] : members_) {
    if (member.IsEmpty()) continue;
    pb::ShardUsage& usage = *usages.Add();
    usage.set_shard(shard);
    if (member.base_checksum != member.reply.tiling_checksum()) {
      usage.set_base_checksum(member.base_checksum);
    }
    *usage.mutable_reply()->mutable_handovers() = member.reply.handovers();
    usage.mutable_reply()->set_partition_count(member.reply.partition_count());
    usage.mutable_reply()->set_tiling_checksum(member.reply.tiling_checksum());
    *usage.mutable_reply()->mutable_usage() = member.reply.usage();
  }
  return usages;
}

void QuotaAggregator::RestoreUsages(const ShardUsageList& usages) {
  RIDGEWAY_CHECK(pending_poll_count_ == 0);  // The assignment below would drop a pending poll.
  for (const pb::ShardUsage& usage : usages) {
    members_[usage.shard()] = {.reply = usage.reply(),
                               .base_checksum = usage.has_base_checksum()
                                                    ? usage.base_checksum()
                                                    : usage.reply().tiling_checksum()};
    usage_ += Usage::FromProto(usage.reply().usage());
  }
  latest_usage_ = usage_;
}

// An operator must be able to end a restriction while a shard is down.
void QuotaAggregator::SetLimits(const pb::QuotaLimits& limits) {
  limits_ = limits;
  ReplaceRestriction(IntersectRestrictions(ComputeRestriction(limits_, usage_), restriction_));
}

std::vector<ShardId> QuotaAggregator::StartRound(ShardId shard_count, TimePoint now) {
  ++round_;
  members_.try_emplace(shard_);
  const bool has_gap = missing_checksum_ != 0 && round_ >= first_search_round_;
  if ((has_gap || HasSilentOwner()) && shard_count > 0 && now >= search_time_ + search_interval_) {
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
  // Each member has exactly one pending poll, so no reply is counted twice.
  RIDGEWAY_CHECK(pending_poll_count_ == members_.size());
  return shards;
}

void QuotaAggregator::FinishPoll(ShardId shard, const pb::QuotaPollReply* reply) {
  Member& member = members_.at(shard);
  const uint64_t round = std::exchange(member.pending_round, 0);
  RIDGEWAY_CHECK(round != 0 && round <= round_ && pending_poll_count_ > 0);
  --pending_poll_count_;
  if (reply == nullptr) {
    member.has_failed_poll = true;
    if (member.reply.partition_count() > 0 && !std::exchange(member.is_silent, true)) {
      search_interval_ = kMinSearchInterval;
    }
    return;
  }
  // A shard without partitions no longer reports its changes, so no reply verifies the last sum.
  if (member.reply.partition_count() > 0 && reply->partition_count() == 0) unverified_sum_.reset();
  member = {.reply = *reply,
            .base_checksum = member.base_checksum,
            .replied_round = round,
            .has_transfers = reply->transfer_version() != member.reply.transfer_version(),
            .increase_mask = ShiftChangeMask(
                member.increase_mask, reply->increase_count() != member.reply.increase_count()),
            .decrease_mask = ShiftChangeMask(
                member.decrease_mask, reply->decrease_count() != member.reply.decrease_count())};
  if (member.IsEmpty()) members_.erase(shard);
}

// Applies each handover that only one of its shards has reported to the outdated reply of the
// other, if the replies then have each partition once. Returns true if so.
bool QuotaAggregator::ApplyHandovers() {
  struct Correction {
    Usage usage;
    uint64_t checksum = 0;
  };
  const auto is_outdated = [this](ShardId shard) {
    const auto member = members_.find(shard);
    return member == members_.end() || member->second.replied_round != round_;
  };
  std::map<ShardId, Correction> corrections;
  uint64_t surplus_checksum = -ComputeTilingChecksum(directory_id_);
  uint64_t corrected_checksum = 0;
  for (const auto& [shard, member] : members_) {
    surplus_checksum += member.reply.tiling_checksum();
    // The two reports of one handover cancel.
    for (const pb::Handover& handover : member.reply.handovers()) {
      const ShardId target =
          is_outdated(handover.source()) ? handover.source() : handover.destination();
      if (!is_outdated(target)) continue;
      corrections[target].usage += Usage::FromProto(handover.usage_change());
      corrections[target].checksum += handover.checksum_change();
      corrected_checksum += handover.checksum_change();
    }
  }
  if (surplus_checksum == 0 || surplus_checksum != corrected_checksum) return false;
  for (const auto& [shard, correction] : corrections) {
    if (correction.checksum == 0) continue;
    Member& member = members_[shard];
    pb::QuotaPollReply& reply = member.reply;
    // The partition may have grown between the reply and the handover.
    const Usage usage = Usage::FromProto(reply.usage()) - correction.usage;
    Usage{std::max<int64_t>(usage.entry_count, 0), std::max<Usage::Bytes>(usage.size_bytes, 0)}
        .CopyTo(*reply.mutable_usage());
    reply.set_tiling_checksum(reply.tiling_checksum() - correction.checksum);
    reply.set_partition_count(std::max(reply.partition_count(), 1U));
    if (reply.tiling_checksum() == 0) {
      member = {.pending_round = member.pending_round};
      unverified_sum_.reset();
    }
  }
  return true;
}

void QuotaAggregator::DropObsoleteReplies() {
  uint64_t surplus_checksum = -ComputeTilingChecksum(directory_id_);
  uint64_t silent_checksum = 0;
  for (const auto& [shard, member] : members_) {
    surplus_checksum += member.reply.tiling_checksum();
    if (member.is_silent) silent_checksum += member.reply.tiling_checksum();
  }
  const bool drops_all = surplus_checksum == silent_checksum;
  for (auto& [shard, member] : members_) {
    if (member.is_silent && (drops_all || surplus_checksum == member.reply.tiling_checksum())) {
      surplus_checksum -= member.reply.tiling_checksum();
      member = {.pending_round = member.pending_round};
      unverified_sum_.reset();
    }
  }
}

bool QuotaAggregator::SumReplies(TimePoint now) {
  const bool has_applied_handovers = ApplyHandovers();
  DropObsoleteReplies();
  const uint64_t previous_checksum =
      std::exchange(missing_checksum_, ComputeTilingChecksum(directory_id_));
  latest_usage_ = transferred_usage_ = {};
  has_transfers_ = false;
  bool is_complete = true;
  bool has_estimate = false;
  for (const auto& [shard, member] : members_) {
    if (member.reply.partition_count() == 0) continue;
    latest_usage_ += Usage::FromProto(member.reply.usage());
    transferred_usage_ += Usage::FromProto(member.reply.transferred_usage());
    is_complete &= member.reply.is_exact() && member.replied_round == round_;
    has_estimate |= !member.reply.is_exact() && member.replied_round == round_;
    has_transfers_ |= member.has_transfers && member.replied_round == round_;
    missing_checksum_ -= member.reply.tiling_checksum();
  }
  VerifySum(is_complete && !has_transfers_ && missing_checksum_ == 0);
  // An exact sum covers each partition of the subtree once.
  RIDGEWAY_CHECK(!is_exact_ || missing_checksum_ == 0);
  const bool has_new_gap = missing_checksum_ != 0 && missing_checksum_ != previous_checksum;
  if (has_new_gap) search_interval_ = kMinSearchInterval;
  if (previous_checksum == 0) incomplete_since_ = now;
  // One more round tells whether a partition only moved between two replies.
  if (previous_checksum == 0) first_search_round_ = round_ + 2;
  // A sum that omits entries would give too large a share.
  const bool has_gap = missing_checksum_ != 0 || has_estimate || has_transfers_;
  if (!gap_start_time_ || (has_new_gap && previous_checksum == 0)) gap_start_time_ = now;
  has_share_ = !has_gap || now - *gap_start_time_ >= kConfirmationDelay;
  if (!has_gap) gap_start_time_.reset();
  if (missing_checksum_ == 0) {
    restriction_missing_checksum_ = 0;
    was_unconfirmed_ = false;
    for (auto& [shard, member] : members_) {
      member.base_checksum = member.reply.tiling_checksum();
      member.reply.clear_handovers();
    }
    std::erase_if(members_, [](const auto& member) {
      return member.second.reply.partition_count() == 0 && member.second.pending_round == 0;
    });
  }
  return UpdateRestriction(now) || has_applied_handovers ||
         (missing_checksum_ != 0 && round_ < first_search_round_);
}

void QuotaAggregator::VerifySum(bool is_consistent) {
  if (is_consistent && unverified_sum_ && unverified_sum_->round == round_) return;
  const RoundSum latest{latest_usage_, round_};
  if (IsBugInjected("quota_ignores_renames_in_transit")) unverified_sum_ = latest;
  is_exact_ = is_consistent && unverified_sum_.has_value();
  const RoundSum verified = is_exact_ ? unverified_sum_.value_or(latest) : latest;
  usage_ = verified.usage;
  exact_round_ = usage_ == latest_usage_ ? round_ : verified.round;
  unverified_sum_ = is_consistent ? std::optional(latest) : std::nullopt;
}

// Returns true if the next round should start at once.
bool QuotaAggregator::UpdateRestriction(TimePoint now) {
  // A transfer that no reply shows yet can only have lowered the latest sum.
  pb::QuotaRestriction restriction = ComputeRestriction(limits_, latest_usage_);
  const bool has_transient_gap =
      missing_checksum_ != 0 && now - incomplete_since_ < kConfirmationDelay;
  const bool agrees = HaveSameEffect(restriction, restriction_) && !has_transient_gap;
  is_restriction_current_ = agrees && round_ >= restriction_round_;
  // A restriction that began without some partitions also ends without them.
  const bool lacks_counted_partition =
      missing_checksum_ != 0 && missing_checksum_ != restriction_missing_checksum_;
  const bool may_be_incomplete = lacks_counted_partition || (unverified_sum_ && !is_exact_);
  const pb::QuotaRestriction upper_bound =
      may_be_incomplete ? restriction_ : ComputeRestriction(limits_, usage_ + transferred_usage_);
  restriction.MergeFrom(IntersectRestrictions(upper_bound, restriction_));
  const auto changes_restriction = [this](const Usage& usage) {
    return !HaveSameEffect(ComputeRestriction(limits_, usage), restriction_);
  };
  if (is_exact_) {
    doubt_end_time_ = {};
  } else if ((has_transfers_ || unverified_sum_) &&
             (changes_restriction(latest_usage_) ||
              changes_restriction(latest_usage_ + transferred_usage_))) {
    doubt_end_time_ = now + kConfirmationDelay;
  }
  needs_exact_sum_ = now < doubt_end_time_;
  const bool is_unchanged = HaveSameEffect(restriction, restriction_);
  // Under steady migrations, such sums would otherwise restart the confirmation without end.
  if (is_unchanged && !agrees && (has_transient_gap || (unverified_sum_ && !is_exact_))) {
    return needs_exact_sum_ || unconfirmed_since_.has_value();
  }
  if (!is_unchanged && !IsRestrictionVerified(restriction)) {
    if (!unconfirmed_since_) unconfirmed_since_ = now;
    if (now - *unconfirmed_since_ < kConfirmationDelay || has_transient_gap) {
      return needs_exact_sum_ || unverified_sum_;
    }
    RIDGEWAY_COVER("quota.decides_by_estimate");
  }
  if (!IsRestrictive(restriction_)) restriction_missing_checksum_ = missing_checksum_;
  return ReplaceRestriction(restriction) || needs_exact_sum_;
}

// Returns true after a change.
bool QuotaAggregator::ReplaceRestriction(const pb::QuotaRestriction& restriction) {
  unconfirmed_since_.reset();
  if (HaveSameEffect(restriction, restriction_)) return false;
  restriction_ = restriction;
  was_unconfirmed_ = false;
  restriction_round_ = round_ + 1;
  return true;
}

bool QuotaAggregator::IsSettledSince(uint64_t first_round) const {
  return is_exact_ && !unconfirmed_since_ &&
         exact_round_ >= std::max(first_round, restriction_round_);
}

}  // namespace ridgeway
