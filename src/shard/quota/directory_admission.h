#pragma once

#include <map>
#include <string>
#include <vector>

#include "shard/quota/restriction_updater.h"

namespace ridgeway {

// A directory that enters a quota may be larger than the allowance of its destination's shard, and
// only the quota's shard can then lower the other allowances. So that shard must answer a query
// before the destination is prepared.
class DirectoryAdmission {
 public:
  // Gets the vote to abort, or null if the prepare should be checked again.
  using Callback = absl::AnyInvocable<void(const pb::ShardReply* refusal)>;

  DirectoryAdmission(const ShardContext& context, RestrictionUpdater& restrictions)
      : context_(context), restrictions_(restrictions) {}

  // Returns the path of a quota whose shard must answer first. Otherwise returns an empty string,
  // and consumes the answers that `destination` needs.
  std::string TryAdmit(const pb::DestinationIntent& destination);

  // Runs `done` before the coordinator's timeout. A later answer admits the client's retry.
  void QueryOwner(const std::string& path, Callback done);

 private:
  std::vector<std::string_view> ListExceededAllowances(
      const pb::DestinationIntent& destination) const;

  const ShardContext& context_;
  RestrictionUpdater& restrictions_;
  std::map<std::string, TimePoint, std::less<>> answer_times_;  // By the quota's path.
  CallbackGuard guard_;
};

}  // namespace ridgeway
