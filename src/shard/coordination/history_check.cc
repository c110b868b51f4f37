#include "shard/coordination/history_check.h"

#include <fmt/format.h>

#include "base/coverage.h"
#include "protocol/cluster_map.pb.h"
#include "raft/history.h"

namespace ridgeway {
namespace {

raft::LogPosition GetRecordedPosition(const ClusterView& cluster, ShardId shard) {
  const pb::GroupObservation& observation = cluster.GetObservation(shard);
  return {observation.term(), observation.applied_index()};
}

bool LeaderLacksEntry(const raft::Group& group, raft::LogPosition position) {
  return position.term != group.GetTerm() && raft::LacksEntry(group.GetHistory(), position);
}

bool IsOutsideOwnMap(const ShardContext& context) {
  return LeaderLacksEntry(context.group,
                          GetRecordedPosition(context.node.cluster, context.state.shard()));
}

Status MakeOtherHistoryError(ShardId shard) {
  return Status(ErrorCode::kUnavailable,
                fmt::format("this leader of shard {} lacks a committed entry", shard));
}

}  // namespace

pb::CallHistory DescribeCall(const ClusterView& cluster, ShardId callee) {
  const raft::LogPosition position = GetRecordedPosition(cluster, callee);
  pb::CallHistory call;
  call.set_callee_term(position.term);
  call.set_callee_index(position.index);
  return call;
}

pb::CallHistory DescribeCall(const ShardContext& context, ShardId callee) {
  if (callee == context.state.shard()) return {};
  pb::CallHistory call =
      IsOutsideOwnMap(context) ? pb::CallHistory() : DescribeCall(context.node.cluster, callee);
  call.set_caller_shard(context.state.shard());
  call.set_caller_history(raft::EncodeHistory(context.group.GetHistory()));
  return call;
}

Status CheckCallHistory(const ShardContext& context, const pb::CallHistory& call) {
  if (LeaderLacksEntry(context.group, {call.callee_term(), call.callee_index()})) {
    RIDGEWAY_COVER("fork.callee_of_other_history");
    return MakeOtherHistoryError(context.state.shard());
  }
  if (raft::LacksEntry(raft::DecodeHistory(call.caller_history()),
                       GetRecordedPosition(context.node.cluster, call.caller_shard())) &&
      !IsOutsideOwnMap(context)) {
    RIDGEWAY_COVER("fork.caller_of_other_history");
    return MakeOtherHistoryError(call.caller_shard());
  }
  return {};
}

}  // namespace ridgeway
