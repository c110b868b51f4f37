#pragma once

#include "protocol/shard.pb.h"
#include "shard/shard_context.h"

// After a rollback of disks, a shard can have two leaders with different logs. One rule keeps the
// calls of each from the other's partners: a leader takes part in a call only if its log has the
// entry that the cluster map of the other side records for its shard. See docs/replication.md.
//
// A leader that lacks the entry of its own map is no part of that map's history, so it requires
// nothing of others. The shards of a cluster that continues from rolled-back disks thus keep
// working together on a node that has retained a later map.
namespace ridgeway {

// For a call from a node to `callee`.
pb::CallHistory DescribeCall(const ClusterView& cluster, ShardId callee);

// For a call from the replica of `context` to `callee`.
pb::CallHistory DescribeCall(const ShardContext& context, ShardId callee);

// On the callee's leader. Fails with unavailable, upon which the caller looks for another leader.
Status CheckCallHistory(const ShardContext& context, const pb::CallHistory& call);

}  // namespace ridgeway
