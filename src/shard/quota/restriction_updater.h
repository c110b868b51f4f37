#pragma once

#include <map>
#include <string>

#include "shard/coordination/command_runner.h"

namespace ridgeway {

// Keeps the restrictions of this shard's partitions equal to those of their quotas. It logs only
// what the quota's present leader has answered, since a poll may be late or from a deposed leader.
// While that leader is silent, it adds an unconfirmed restriction at the last known limits.
class RestrictionUpdater {
 public:
  // After this long without a poll, the shard asks the quota's owner by itself.
  static constexpr Duration kMaxPollInterval = 1s;
  // Without an answer, the restriction becomes unconfirmed.
  static constexpr Duration kQueryTimeout = 2s;

  RestrictionUpdater(const ShardContext& context, CommandRunner& commands)
      : context_(context), commands_(commands), caller_(context) {}

  // Updates the partitions at or below the poll's path unless they have its restriction, and then
  // runs `done`. Drops `done` if another poll for the path arrives first.
  void HandlePoll(const pb::QuotaPoll& poll, Task done);

  void QuerySilentQuotas();

 private:
  struct QuotaContact {
    TimePoint time;  // Of the last poll or query.
    bool is_updating = false;
    Task on_updated;
  };

  pb::QuotaRestriction EstimateRestriction(const std::string& path) const;
  void QueryOwner(const std::string& path);
  void LogRestriction(const pb::ShardCommand& command);
  void FinishUpdate(const std::string& path);

  const ShardContext& context_;
  CommandRunner& commands_;
  ShardCaller caller_;
  std::map<std::string, QuotaContact> contacts_;  // By the quota's path.
};

}  // namespace ridgeway
