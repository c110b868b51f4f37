#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "shard/coordination/command_runner.h"
#include "shard/quota/quota_aggregator.h"
#include "shard/quota/usage_reporter.h"

namespace ridgeway {

// Polls the shards below each quota that this shard stores. A quota whose partition holds its whole
// subtree needs no poll.
class QuotaMonitor {
 public:
  QuotaMonitor(const ShardContext& context, CommandRunner& commands, const UsageReporter& reporter);

  // Follows the shard's state, and starts a round for each quota.
  void StartRounds();

  // Replies when polls that start after this call have given an exact usage, and every partition
  // has the resulting restriction. If that takes too long, replies with an estimate. `partition`
  // has limits.
  void ReadQuota(const Partition& partition, ShardReplyCallback respond);

  // Returns true if a change of the restriction may be pending. A migration of `partition`, which
  // has limits, would discard the rounds that confirm the change.
  bool HasPendingRestriction(const Partition& partition);

  // Runs `done` when HasPendingRestriction is false, or after a timeout.
  void WaitForRestriction(const Partition& partition, Task done);

  // `partition` has limits.
  pb::QuotaRestriction GetRestriction(const Partition& partition);

  // With the usage of the last round.
  pb::Quota DescribeQuota(const Partition& partition) const;

 private:
  struct Reader {
    std::string path;
    uint64_t partition_version = 0;  // Before `first_round`.
    uint64_t first_round = 0;
    TimePoint start_time;
    ShardReplyCallback respond;
    bool needs_usage = true;  // Otherwise it is of WaitForRestriction.
  };

  struct PolledQuota {
    EntryId directory_id = 0;
    QuotaAggregator aggregator;
    std::vector<Reader> readers;
    std::vector<ShardId> unsent_polls;
    TimePoint round_start_time;
    size_t round_poll_count = 0;  // The pending polls of the latest round.
    bool needs_round = false;
    bool is_queued = false;
    bool is_logging_usages = false;
  };
  using QuotaPointer = std::shared_ptr<PolledQuota>;

  const Partition* FindPartition(EntryId directory_id) const;
  const QuotaPointer& TrackQuota(const Partition& partition);
  void RequestRound(const QuotaPointer& quota);
  void RequestEarlyRound(EntryId directory_id);
  bool IsRoundInProgress(const PolledQuota& quota) const;
  bool RunSlice();
  void SendPoll(const QuotaPointer& quota, const Partition& partition, ShardId shard);
  void EvaluateReplies(PolledQuota& quota);
  void LogUsages(const QuotaPointer& quota, const pb::QuotaState& state);

  const ShardContext& context_;
  CommandRunner& commands_;
  const UsageReporter& reporter_;
  ShardCaller caller_;
  std::map<EntryId, QuotaPointer> quotas_;
  std::deque<QuotaPointer> queue_;  // Each needs a round, or has unsent polls.
  std::vector<EntryId> early_rounds_;
  size_t pending_poll_count_ = 0;
  Timer early_round_timer_;
  Job job_;
};

}  // namespace ridgeway
