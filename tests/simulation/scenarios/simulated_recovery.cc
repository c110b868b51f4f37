#include "simulation/scenarios/simulated_recovery.h"

#include "base/check.h"
#include "base/path.h"
#include "namespace/relative_paths.h"
#include "recovery/reformation.h"
#include "shard/state/shard_state.h"

namespace ridgeway::simulation {

std::set<GroupId> SimulatedRecovery::ListLeaderlessGroups() {
  const Result<pb::StatusReply> status = GetStatus();
  RIDGEWAY_CHECK(status.ok());
  std::set<GroupId> groups;
  if (!status->controller_available()) groups.insert(kControllerGroup);
  for (const pb::GroupStatus& shard : status->shards()) {
    if (shard.leader() == kNoNode) groups.insert(shard.id());
  }
  return groups;
}

Status SimulatedRecovery::RecoverAll(bool allows_empty, bool accepts_freed_data) {
  RIDGEWAY_RETURN_IF_ERROR(
      recovery::ReformGroups(*this, ListLeaderlessGroups(), allows_empty, accepts_freed_data)
          .status());
  return recovery::Reconcile(*this, accepts_freed_data, report_);
}

std::vector<Result<pb::ControlReply>> SimulatedRecovery::SendCalls(
    const std::vector<recovery::ControlCall>& calls, Duration timeout) {
  std::vector<Result<pb::ControlReply>> results;
  for (const recovery::ControlCall& call : calls) {
    if (Status status = call_hook_ ? call_hook_(call.request) : Status(); !status.ok()) {
      results.emplace_back(std::move(status));
    } else {
      results.push_back(call.address.empty() ? cluster_.Control(call.request, timeout)
                                             : SendToNode(call, timeout));
    }
  }
  return results;
}

// The calls are sequential here, so one to a stopped node fails at once and delays no other.
Result<pb::ControlReply> SimulatedRecovery::SendToNode(const recovery::ControlCall& call,
                                                       Duration timeout) {
  size_t index = 0;
  while (cluster_.GetMachine(index).GetAddress().ToString() != call.address) ++index;
  Result<pb::ControlReply> reply = Status(ErrorCode::kUnavailable, "the node is not running");
  for (const TimePoint deadline = Now() + timeout;
       Now() < deadline && cluster_.GetMachine(index).IsRunning(); Sleep(20ms)) {
    reply = cluster_.ControlAt(index, call.request, deadline - Now());
    if (reply.code() != ErrorCode::kUnavailable) break;
  }
  return reply;
}

void CollectEntries(const ShardState& state, IdsByPath& entries) {
  const pb::NamespaceState name_space = state.name_space.SaveState();
  for (const pb::Partition& partition : name_space.partitions()) {
    VisitRelativePaths(
        state.name_space.tree(), {partition.directory_key(), GetRange(partition.route())},
        [&](std::string_view relative_path, const StoredEntry& entry) {
          entries.emplace(JoinPath(partition.route().prefix(), relative_path), entry.attributes.id);
        });
  }
}

}  // namespace ridgeway::simulation
