#include "recovery/feed_epochs.h"

#include <algorithm>
#include <map>

#include "base/check.h"
#include "base/errors.h"
#include "protocol/change_record.h"

namespace ridgeway::recovery {
namespace {

// Returns the shard's epoch afterwards, so an `epoch` of 0 only reads it.
Result<uint64_t> RaiseEpoch(ClusterAccess& cluster, ShardId shard, uint64_t epoch) {
  pb::ShardAdminRequest request;
  request.set_raise_change_feed_epoch(epoch);
  Result<pb::ShardAdminReply> reply = pb::ShardAdminReply();
  RIDGEWAY_RETURN_IF_ERROR(cluster.RetryUntilAvailable(
      [&] { return (reply = cluster.CallShard(shard, request)).status(); }, kRequestTimeout));
  return reply->change_feed_epoch();
}

}  // namespace

Status AlignFeedEpochs(ClusterAccess& cluster) {
  RIDGEWAY_ASSIGN_OR_RETURN(status, cluster.GetStatus());
  if (status.feature_version() < kChangeFeedFeatureVersion) return {};
  std::map<ShardId, uint64_t> epochs;
  uint64_t max_epoch = 0;
  for (const auto& shard : status.shards()) {
    RIDGEWAY_ASSIGN_OR_RETURN(epoch, RaiseEpoch(cluster, shard.id(), 0));
    epochs[shard.id()] = epoch;
    max_epoch = std::max(max_epoch, epoch);
  }
  for (const auto& [shard, epoch] : epochs) {
    if (epoch < max_epoch) RIDGEWAY_RETURN_IF_ERROR(RaiseEpoch(cluster, shard, max_epoch).status());
  }
  return {};
}

}  // namespace ridgeway::recovery
