#pragma once

#include <map>
#include <string>

#include "shard/quota/usage_counter.h"

namespace ridgeway {

// Answers the polls of the quotas above this shard's partitions, and logs their restrictions.
class UsageReporter {
 public:
  // A quota that has not polled for this long was removed with its directory, or its shard has no
  // leader. It then restricts nothing.
  static constexpr Duration kPollExpiry = 15s;

  UsageReporter(const ShardContext& context, CommandRunner& commands, UsageCounter& counter)
      : context_(context), commands_(commands), counter_(counter) {}

  // Replies once each partition at or below the path has the poll's restriction.
  void HandlePoll(const pb::QuotaPoll& poll, ShardReplyCallback respond);

  // Removes the restrictions and the quota states that only expired quotas need.
  void RemoveExpiredStates();

 private:
  pb::ShardReply SumPartitions(const std::string& path);
  bool HasExpired(std::string_view path);
  bool HasPolledAncestor(const Partition& partition);

  const ShardContext& context_;
  CommandRunner& commands_;
  UsageCounter& counter_;
  // By path: the time of the last poll, or when this leader first found a state that needs one.
  std::map<std::string, TimePoint, std::less<>> poll_times_;
  TimePoint expiry_check_time_;
};

}  // namespace ridgeway
