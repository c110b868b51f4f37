#pragma once

#include <map>
#include <string>

#include "shard/quota/usage_counter.h"

namespace ridgeway {

// Answers the polls of the quotas above this shard's partitions.
//
// A transfer is a rename by a transaction whose source and destination are both below one quota.
// Two shards answer at different instants, so its entries may be in both replies or in neither.
// Each transfer has an intent on its destination until it is complete, so that shard reports it.
class UsageReporter {
 public:
  // A partition stops tracking its usage if no quota has polled it for this long.
  static constexpr Duration kPollExpiry = 15s;

  UsageReporter(const ShardContext& context, CommandRunner& commands, UsageCounter& counter)
      : context_(context), commands_(commands), counter_(counter) {}

  // First waits briefly for the present intents, whose transactions may have been acknowledged.
  void HandlePoll(const pb::QuotaPoll& poll, ShardReplyCallback respond);

  // Returns how long the prepare of `destination` must wait, so that a quota gets an exact sum.
  Duration GetTransferDelay(const pb::DestinationIntent& destination);

  // Call this when `destination` is prepared.
  void RecordTransfer(const pb::DestinationIntent& destination);

  // Returns true if the partition of `file_path`, or a quota above it on any shard, has queued too
  // many locations. `file_path` is not the root. For a rename, the quotas above `source_path` do
  // not apply.
  bool ExceedsGarbageShare(std::string_view file_path, std::string_view source_path) const;
  // The same for a rename by a transaction, if it may bring locations.
  bool ExceedsGarbageShare(const pb::DestinationIntent& destination) const;

  // The quota refuses locations for a short time. See GarbageShareReporter.
  void RecordGarbageReport(std::string_view quota_path);
  bool HasGarbageReport(std::string_view quota_path) const;

  // Removes the quota states that no quota needs.
  void RemoveExpiredStates();

 private:
  struct PolledPath {
    TimePoint poll_time;  // Or when this leader first found a state that needs a poll.
    uint64_t transfer_version = 0;
    TimePoint pause_end_time;
    TimePoint next_pause_time;
    TimePoint quota_expiry_time;
    TimePoint garbage_report_expiry_time;
    bool exceeds_garbage_share = false;
  };

  PolledPath& TrackPath(std::string_view path);
  void VisitTransferQuotas(const pb::DestinationIntent& destination,
                           absl::FunctionRef<void(PolledPath&)> visit);
  void WaitForIntents(const pb::QuotaPoll& poll, uint64_t last_intent_id, TimePoint deadline,
                      ShardReplyCallback respond);
  pb::ShardReply SumPartitions(const pb::QuotaPoll& poll);
  bool HasPolledAncestor(const Partition& partition);
  std::string_view FindNearestQuota(const Partition& partition) const;

  const ShardContext& context_;
  CommandRunner& commands_;
  UsageCounter& counter_;
  std::map<std::string, PolledPath, std::less<>> paths_;
  TimePoint expiry_check_time_;
  TimePoint garbage_refusal_end_time_;  // The latest of all quotas.
  CallbackGuard guard_;
};

}  // namespace ridgeway
