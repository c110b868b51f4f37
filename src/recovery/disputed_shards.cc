#include "recovery/disputed_shards.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"

namespace ridgeway::recovery {
namespace {

// The reconciliation removes copies that a rolled-back shard has, and a later recovery of that
// shard from its witness would lose them.
Status CheckHistoryIsChosen(const pb::StatusReply& status) {
  for (const pb::GroupStatus& shard : status.shards()) {
    if (shard.diverged_replicas().empty()) continue;
    return MakeArgumentError(
        "node {} still has a diverged replica of shard {}; first choose a history (see \"A "
        "diverged "
        "replica\" in operations.md)",
        shard.diverged_replicas(0), shard.id());
  }
  return {};
}

}  // namespace

Result<std::set<ShardId>> TakeDisputedShardsOffline(ClusterAccess& cluster,
                                                    const std::set<GroupId>& groups) {
  RIDGEWAY_ASSIGN_OR_RETURN(status, cluster.GetStatus());
  std::set<ShardId> shards;
  for (const pb::GroupStatus& shard : status.shards()) {
    const auto has_shard = [&](const pb::OwnershipDispute& dispute) {
      return std::ranges::count(dispute.shards(), shard.id()) > 0;
    };
    if (!groups.contains(shard.id()) || shard.leader() == kNoNode || shard.summary().is_offline() ||
        std::ranges::none_of(status.disputes(), has_shard)) {
      continue;
    }
    RIDGEWAY_RETURN_IF_ERROR(CheckHistoryIsChosen(status));
    cluster.ReportProgress(fmt::format("shard {}: going offline to end a dispute", shard.id()));
    pb::ShardAdminRequest request;
    request.set_take_offline(true);
    RIDGEWAY_RETURN_IF_ERROR(cluster.RetryUntilAvailable(
        [&] { return cluster.CallShard(shard.id(), request).status(); }, kRequestTimeout));
    shards.insert(shard.id());
  }
  return shards;
}

Status WaitForEndOfDisputes(ClusterAccess& cluster) {
  return cluster.RetryUntilAvailable(
      [&]() -> Status {
        RIDGEWAY_ASSIGN_OR_RETURN(status, cluster.GetStatus());
        if (status.disputes().empty()) return {};
        return Status(ErrorCode::kUnavailable,
                      fmt::format("the owners of {} are still disputed; see `ridgeway status`",
                                  QuoteText(status.disputes(0).path())));
      },
      kRequestTimeout);
}

}  // namespace ridgeway::recovery
