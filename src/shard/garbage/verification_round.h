#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "shard/coordination/shard_caller.h"

namespace ridgeway {

// One verification, as its coordinator runs it: begin, cut, scan and finish, each on all shards. It
// keeps no durable state. A failure at any point only leaves entries unverified.
class VerificationRound {
 public:
  struct Summary {
    Status status;
    bool is_truncated = false;  // Due entries remain.
    Duration cut_time{};        // For up to this long, writes have waited.
    Duration scan_cost{};       // That of the slowest shard.
    bool is_long = false;       // A scan has outlasted kScanReplyInterval.
    // If set, the round has ended before its cut, which would have held writes for too long.
    std::optional<TimePoint> deferral_end;
  };

  struct Options {
    std::vector<uint64_t> max_location_counts;  // By shard.
    std::optional<TimePoint> last_cut_time;     // Without it, the cut is never deferred.
    uint32_t max_pause_factor = 0;              // Of the scans, until a shard is urgent.
    bool is_urgent = false;
  };

  // `done` must destroy the round.
  VerificationRound(const ShardContext& context, Options options,
                    std::function<void(Summary)> done);

  bool is_long() const { return summary_.is_long; }

 private:
  using ReplyHandler = std::function<void(ShardId, const pb::VerificationReply&)>;

  ShardId shard_count() const { return scan_.shards_size(); }

  void CallShard(ShardId shard, pb::VerificationRequest request, ReplyHandler handler);
  void OnBegun(ShardId shard, const pb::VerificationReply& reply);
  std::optional<TimePoint> FindDeferralEnd() const;
  void OnCutReply(const pb::ShardReply& reply);
  void StartScan(ShardId shard);
  void RequestHeldBits(ShardId shard, pb::VerificationRequest::Scan scan);
  void OnScanReply(size_t page_index, ShardId shard, const pb::VerificationReply& reply);
  void FinishShards();
  // `page_index` counts the pages of all shards, and `index` those of `shard`.
  void FinishPage(ShardId shard, int index, size_t page_index);
  void Fail(Status status);
  void Complete();

  const ShardContext& context_;
  const TimePoint start_time_;
  Options options_;
  bool has_writes_ = false;
  std::function<void(Summary)> done_;
  Summary summary_;
  pb::VerificationRequest::Scan scan_;
  size_t page_count_ = 0;
  std::vector<uint64_t> cut_ids_;       // By shard.
  std::vector<std::string> held_bits_;  // By page: the union of all scans.
  size_t scanned_shard_count_ = 0;
  size_t open_call_count_ = 0;
  TimePoint cut_start_time_;
  Timer scan_timer_;
  ShardCaller caller_;
};

// Returns the error of a reply of `shard`, or OK.
Status GetVerificationStatus(ShardId shard, const pb::ShardReply& reply);

}  // namespace ridgeway
