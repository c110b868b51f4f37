#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "protocol/quota_messages.h"

namespace ridgeway {

// Sums the usage of one quota from the last replies of its shards, and decides its restriction and
// the shards to poll. Does no I/O.
//
// The sum of a round is exact only if no transfer (see UsageReporter) was in progress from the
// round before it to the round after it. Even then its replies are of different instants. If the
// usage of several shards changed in that interval, the sum may never have existed. If one rose and
// another fell, it is skewed: it may be above or below every usage that did exist.
class QuotaAggregator {
 public:
  // An estimate, a skewed sum, or one that lacks or repeats a partition, must persist for this long
  // before it changes the restriction. Each is normal for a moment. A sum that lacks or repeats a
  // partition for less time is no evidence against a change either.
  static constexpr Duration kConfirmationDelay = 700ms;

  // `shard` stores the quota, and has logged `restriction`.
  QuotaAggregator(EntryId directory_id, ShardId shard, pb::QuotaLimits limits,
                  pb::QuotaRestriction restriction);

  const Usage& usage() const { return usage_; }
  bool is_exact() const { return is_exact_; }
  // Returns true if an exact `usage` is that of one instant.
  bool IsSumAtomic() const;
  bool ExceedsGarbageShare() const;
  const pb::QuotaLimits& limits() const { return limits_; }
  // It is unconfirmed if the sum may lack or repeat a partition of a shard that does not answer.
  pb::QuotaRestriction restriction() const;
  // Returns an equal part of the unused limits for each shard. Returns nothing until the first sum,
  // and for kConfirmationDelay after the sum begins to lack or repeat a partition.
  std::optional<Usage> ComputeShare() const;
  uint64_t round() const { return round_; }
  size_t pending_poll_count() const { return pending_poll_count_; }

  // The last replies, for the next leader of the quota's shard.
  using ShardUsageList = google::protobuf::RepeatedPtrField<pb::ShardUsage>;
  ShardUsageList SaveUsages() const;
  void RestoreUsages(const ShardUsageList& usages);

  // Returns true if transfers prevent an exact sum that a reader or the restriction needs.
  bool NeedsTransferPause(bool has_reader) const {
    return has_transfers_ && (has_reader || needs_exact_sum_);
  }

  void SetLimits(const pb::QuotaLimits& limits);

  // Returns the shards to poll, which omit those with a pending poll. If partitions are missing, or
  // may have left a silent shard, it sometimes searches the shards up to `shard_count`.
  std::vector<ShardId> StartRound(ShardId shard_count, TimePoint now);

  // For the pending poll of `shard`.
  uint64_t GetBaseChecksum(ShardId shard) const { return members_.at(shard).base_checksum; }

  // `reply` is null if the shard did not answer. Its previous reply then stays in the sum,
  // corrected by the handovers that other shards report, unless those shards report all its
  // partitions.
  void FinishPoll(ShardId shard, const pb::QuotaPollReply* reply);

  // Updates the usage and the restriction. Returns true if the next round should start at once.
  bool SumReplies(TimePoint now);

  // Returns true if the last sum was exact, and all its replies were to polls that started in
  // `first_round` or later and had the present restriction, of which no change is pending.
  bool IsSettledSince(uint64_t first_round) const;

  // Returns true if the last sum agreed with the restriction, and its polls had that restriction.
  bool IsRestrictionCurrent() const { return is_restriction_current_; }

 private:
  struct Member {
    pb::QuotaPollReply reply;
    uint64_t base_checksum = 0;  // See pb::QuotaPoll.
    uint64_t replied_round = 0;
    uint64_t pending_round = 0;  // 0 without a pending poll.
    bool has_transfers = false;  // Since its previous reply.
    // Bit 0: since its previous reply. Bit 1: between the two replies before.
    uint8_t increase_mask = 0;
    uint8_t decrease_mask = 0;
    bool has_failed_poll = false;
    bool is_silent = false;  // The last poll failed, and an earlier reply had partitions.

    bool IsEmpty() const { return reply.partition_count() == 0 && reply.handovers().empty(); }
  };

  struct RoundSum {
    Usage usage;
    uint64_t round = 0;
  };

  bool HasSilentOwner() const;
  bool IsSumSkewed() const;
  bool IsRestrictionVerified(const pb::QuotaRestriction& restriction) const;
  bool ApplyHandovers();
  void DropObsoleteReplies();
  void VerifySum(bool is_consistent);
  bool UpdateRestriction(TimePoint now);
  bool ReplaceRestriction(const pb::QuotaRestriction& restriction);

  EntryId directory_id_;
  ShardId shard_;
  pb::QuotaLimits limits_;
  pb::QuotaRestriction restriction_;
  bool was_unconfirmed_ = false;    // Under the previous leader, and no sum was complete since.
  uint64_t restriction_round_ = 1;  // The first one that has `restriction_`.
  // The `missing_checksum_` of the sum that began the restriction. 0 after any complete sum.
  uint64_t restriction_missing_checksum_ = 0;
  std::optional<TimePoint> unconfirmed_since_;
  TimePoint doubt_end_time_;  // Until then, an exact sum may change the restriction.
  bool needs_exact_sum_ = false;
  bool is_restriction_current_ = false;

  std::map<ShardId, Member> members_;
  uint64_t round_ = 0;
  size_t pending_poll_count_ = 0;

  // The results of SumReplies.
  Usage usage_;  // Exact if `is_exact_`, and otherwise `latest_usage_`.
  Usage latest_usage_;
  Usage transferred_usage_;
  bool is_exact_ = false;
  bool has_transfers_ = false;
  uint64_t missing_checksum_ = 0;           // 0 if the replies cover each partition once.
  TimePoint incomplete_since_;              // If it is not 0: the time of the first such sum.
  uint64_t exact_round_ = 0;                // Of `usage_`.
  std::optional<RoundSum> unverified_sum_;  // The latest, if only a later round must confirm it.

  std::optional<TimePoint> gap_start_time_;  // Since then, `missing_checksum_` is not 0.
  bool has_share_ = false;

  uint64_t first_search_round_ = 0;
  TimePoint search_time_;
  Duration search_interval_{};
};

}  // namespace ridgeway
