#include "cli/garbage/recovery_guard.h"

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "cli/cut/cut_walker.h"
#include "cli/output.h"
#include "shard/recovery/suspension.h"

namespace ridgeway {

Result<std::set<ShardId>> RecoveryGuard::ListUnavailableShards() {
  RIDGEWAY_ASSIGN_OR_RETURN(status, session_.GetClusterStatus());
  std::set<ShardId> shards;
  for (const pb::GroupStatus& shard : status.shards()) {
    if (!IsShardServing(shard)) shards.insert(shard.id());
  }
  return shards;
}

Status RecoveryGuard::SuspendDelivery() {
  RIDGEWAY_ASSIGN_OR_RETURN(unavailable_shards, ListUnavailableShards());
  return SuspendGarbageDelivery(session_, kRecoverySuspension, unavailable_shards);
}

Result<bool> RecoveryGuard::IsDeliverySuspended() {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, PollGarbageQueues(session_));
  return std::ranges::any_of(queues, [](const pb::GarbageReply& queue) {
    return std::ranges::count(queue.header().suspensions(), kRecoverySuspension) > 0;
  });
}

Status RecoveryGuard::CollectLiveLocations(const std::set<ShardId>& shards) {
  live_locations_.clear();
  RIDGEWAY_ASSIGN_OR_RETURN(queues, PollGarbageQueues(session_));
  // A shard gets the settings with its first partition, at the latest.
  const bool was_never_enabled = GetNewestSettings(queues).version() == 0 &&
                                 std::ranges::any_of(queues, &pb::GarbageReply::has_partitions);
  if (shards.empty() || was_never_enabled) return {};
  const auto is_selected = [&](const pb::GroupStatus& shard) {
    return shards.contains(shard.id());
  };
  RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::Begin(session_, is_selected));
  const auto add_locations = [this](std::string_view, std::string_view, const Entry& entry) {
    for (const Location& location : entry.locations) {
      live_locations_.emplace_back(location.object, location.server);
    }
    return Status();
  };
  RIDGEWAY_RETURN_IF_ERROR(WalkPartialCut(*cut, add_locations).status());
  std::ranges::sort(live_locations_);
  return {};
}

Status RecoveryGuard::ResumeDelivery() {
  if (!live_locations_.empty()) {
    const auto is_live = [this](const Location& location) {
      return std::ranges::binary_search(live_locations_,
                                        std::pair(location.object, location.server));
    };
    RIDGEWAY_ASSIGN_OR_RETURN(cancelled_count, CancelLiveLocations(session_, is_live));
    if (cancelled_count > 0) {
      PrintMessage(fmt::format("removed {} locations of recovered files from the garbage queue",
                               cancelled_count));
    }
  }
  return ResumeGarbageDelivery(session_, kRecoverySuspension);
}

}  // namespace ridgeway
