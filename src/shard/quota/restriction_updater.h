#pragma once

#include <map>
#include <set>
#include <string>

#include "shard/coordination/command_runner.h"

namespace ridgeway {

// FAILED means that the path is no directory, and so has no quota.
inline bool IsRestrictionAnswer(const pb::ShardReply& reply) {
  return reply.outcome() == pb::ShardReply::OK || reply.outcome() == pb::ShardReply::FAILED;
}

// Keeps the restrictions of this shard's partitions equal to those of their quotas. It logs only
// what the quota's present leader has answered, since a poll may be late or from a deposed leader.
// It also keeps the shard's allowance between half of its share and all of it. While that leader is
// silent, it adds an unconfirmed restriction for as long as no allowance is left.
class RestrictionUpdater {
 public:
  // After this long without a poll, the shard asks the quota's owner by itself.
  static constexpr Duration kMaxPollInterval = 1s;
  // Without an answer, the restriction becomes unconfirmed.
  static constexpr Duration kQueryTimeout = 2s;

  RestrictionUpdater(const ShardContext& context, CommandRunner& commands)
      : context_(context), commands_(commands), caller_(context) {}

  // Updates the partitions at or below the poll's path unless they have its restriction and at most
  // its share, and then runs `done`. Drops `done` if another poll for the path arrives first.
  void HandlePoll(const pb::QuotaPoll& poll, Task done);

  void QuerySilentQuotas();

  // Asks the shard that stores the quota of `path` for its restriction.
  void CallOwner(const std::string& path, ShardCaller::OwnerReplyCallback done);

  // Returns true while this shard enforces its ceiling for the quota of `path`.
  bool IsOwnerSilent(const std::string& path) const;

 private:
  struct QuotaContact {
    TimePoint time;  // Of the last poll or query.
    bool is_updating = false;
    bool has_timed_out = false;  // The last query, and no poll has arrived since.
    Task on_updated;
    // The sender of the last poll, or 0 after a timeout. A route may lead through a silent shard.
    ShardId owner = 0;
  };

  enum class Allowance : uint8_t { kAdequate, kTooLarge, kTooSmall };

  Allowance ClassifyAllowance(const std::string& path, const pb::QuotaRestriction& answer) const;
  void RenewAllowance(const std::string& path);
  void LogEstimate(const std::string& path);
  void QueryOwner(const std::string& path);
  void LogRestriction(const pb::ShardCommand& command);
  void FinishUpdate(const std::string& path);

  const ShardContext& context_;
  CommandRunner& commands_;
  ShardCaller caller_;
  std::map<std::string, QuotaContact> contacts_;  // By the quota's path.
  std::set<std::string> renewing_paths_;
};

}  // namespace ridgeway
