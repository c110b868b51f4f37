#pragma once

#include <absl/functional/any_invocable.h>

#include "controller/partition_executor.h"
#include "protocol/control.pb.h"
#include "raft/group_caller.h"
#include "routing/cluster_view.h"

namespace ridgeway {

// Returns the shard that `cluster` names for the directory `path`.
ShardId FindQuotaShard(const ClusterView& cluster, std::string_view path);

// Whoever may list a directory may read its quota.
bool MayReadQuota(const Principal& principal, const pb::ControlRequest& request);

// Passes quota requests to the shards. Its callbacks hold copies of it.
struct QuotaGateway {
  using Callback = absl::AnyInvocable<void(Result<pb::ControlReply>)>;

  // If the directory's shard has no room for another quota, first migrates it to a random shard.
  void ServeRequest(const pb::ControlRequest& control, Duration timeout, Callback done) const;

  // The shard that applied `change` no longer has the quota if its directory has migrated.
  void ReadChangedQuota(const pb::QuotaRequest& change, TimePoint deadline, Callback done) const;

  // The shard that `cluster` names follows any redirects.
  void CallShard(const pb::QuotaRequest& request, TimePoint deadline, Callback done) const;

  EventLoop& loop;
  raft::GroupCaller& caller;
  const ClusterView& cluster;
  PartitionExecutor& executor;
};

}  // namespace ridgeway
