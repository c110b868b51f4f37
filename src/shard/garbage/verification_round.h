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
    // If set, the round has ended before its cut, which would have held writes for too long.
    std::optional<TimePoint> deferral_end;
  };

  // `max_location_counts` has a limit for each shard. Without `last_cut_time`, the cut is never
  // deferred. `done` must destroy the round.
  VerificationRound(const ShardContext& context, const std::vector<uint64_t>& max_location_counts,
                    std::optional<TimePoint> last_cut_time, std::function<void(Summary)> done);

 private:
  using ReplyHandler = std::function<void(ShardId, const pb::VerificationReply&)>;

  ShardId shard_count() const { return scan_.shards_size(); }

  // Repeats the call while its reply is pending.
  void CallShard(ShardId shard, pb::VerificationRequest request, ReplyHandler handler);
  void OnBegun(ShardId shard, const pb::VerificationReply& reply);
  std::optional<TimePoint> FindDeferralEnd() const;
  void OnCutReply(const pb::ShardReply& reply);
  void OnScanned(ShardId shard, const pb::VerificationReply& reply);
  void FinishPages();
  void FinishStep();
  void Fail(Status status);
  void Complete();

  const ShardContext& context_;
  const TimePoint start_time_;
  const std::optional<TimePoint> last_cut_time_;
  bool has_writes_ = false;
  std::function<void(Summary)> done_;
  Summary summary_;
  pb::VerificationRequest::Scan scan_;
  size_t page_count_ = 0;
  std::vector<std::string> held_bits_;  // By page: the union of all scans.
  size_t scanned_shard_count_ = 0;
  size_t open_call_count_ = 0;
  TimePoint cut_start_time_;
  ShardCaller caller_;
};

// Returns the error of a reply of `shard`, or OK.
Status GetVerificationStatus(ShardId shard, const pb::ShardReply& reply);

}  // namespace ridgeway
