#include <fmt/ranges.h>

#include "admin/garbage/recovery_guard.h"
#include "admin/output.h"
#include "admin/parsing.h"
#include "admin/remote_cluster.h"
#include "admin/running_majority.h"
#include "base/check.h"
#include "base/errors.h"
#include "cli/commands/check_command.h"
#include "cli/commands/commands.h"
#include "cli/commands/lost_seals.h"
#include "cli/commands/recovery_report.h"
#include "raft/incarnation.h"
#include "recovery/disputed_shards.h"
#include "recovery/feed_epochs.h"
#include "recovery/reconciliation.h"
#include "recovery/reformation.h"

namespace ridgeway {
namespace {

constexpr Duration kElectionTimeout = 60s;

struct RecoverArguments {
  std::set<GroupId> groups;
  bool accepts_data_loss = false;
  bool allows_empty = false;
  bool accepts_freed_data = false;
};

// Fails with unavailable while a shard that has a majority elects its leader.
Status ListUnavailableShards(RemoteCluster& cluster, const std::set<GroupId>& reformed_groups,
                             RecoveryResult& result) {
  RIDGEWAY_ASSIGN_OR_RETURN(status, cluster.GetStatus());
  result.is_upgrade_held = status.versions().is_upgrade_held();
  result.leaderless_shards.clear();
  result.offline_shards.clear();
  for (const pb::GroupStatus& shard : status.shards()) {
    if (shard.summary().is_offline()) result.offline_shards.push_back(shard.id());
    if (shard.leader() != kNoNode) continue;
    if (reformed_groups.contains(shard.id()) || HasRunningMajority(status, shard)) {
      return Status(ErrorCode::kUnavailable, fmt::format("shard {} has no leader", shard.id()));
    }
    result.leaderless_shards.push_back(shard.id());
  }
  return {};
}

Status ReconcileAndCheck(Session& session, RemoteCluster& cluster, RecoveryGuard& guard,
                         bool accepts_freed_data, RecoveryResult& result) {
  if (!result.offline_shards.empty()) {
    PrintMessage(fmt::format("reconciling shards {} with the others", result.offline_shards));
  }
  RIDGEWAY_RETURN_IF_ERROR(recovery::Reconcile(cluster, accepts_freed_data, result.report));
  result.offline_shards.clear();
  RIDGEWAY_RETURN_IF_ERROR(recovery::AlignFeedEpochs(cluster));
  const auto find_conflicts = [&]() -> Status {
    RIDGEWAY_ASSIGN_OR_RETURN(
        conflicts,
        guard.FindLocationConflicts(result.report.freed_locations, result.report.follows_dispute));
    result.conflicts = std::move(conflicts);
    return {};
  };
  if (!result.report.shards.empty()) {
    RIDGEWAY_RETURN_IF_ERROR(cluster.RetryUntilAvailable(find_conflicts, kElectionTimeout));
    RIDGEWAY_RETURN_IF_ERROR(cluster.RetryUntilAvailable(
        [&] { return AddLostSeals(session, result.report); }, kElectionTimeout));
  }
  RIDGEWAY_ASSIGN_OR_RETURN(check, CheckCluster(session, /*skips_locations=*/true));
  result.check = std::move(check);
  return {};
}

// The suspension marks the recovery as incomplete, so it ends last, after the report is printed.
Status CompleteRecovery(RemoteCluster& cluster, RecoveryGuard& guard,
                        const RecoveryResult& result) {
  if (result.conflicts.is_queue_enabled && !result.conflicts.shared.empty()) {
    return Status(ErrorCode::kExists,
                  "garbage delivery stays suspended while files share a location; first delete or "
                  "purge the obsolete ones");
  }
  if (const std::set<ShardId> shards = result.report.ListShardsWithUnknownWrites();
      !shards.empty()) {
    RIDGEWAY_RETURN_IF_ERROR(guard.CancelUncertainLocations(shards));
  }
  RIDGEWAY_RETURN_IF_ERROR(recovery::AcknowledgeReport(cluster, result.report));
  return guard.ResumeDelivery();
}

// An earlier run of the command may have done it.
Result<bool> WasControllerRecovered(RemoteCluster& cluster) {
  recovery::ControlCall call;
  call.request.mutable_probe_replica()->set_group(kControllerGroup);
  RIDGEWAY_ASSIGN_OR_RETURN(reply, cluster.SendCall(call));
  return raft::GetIncarnation(reply.replica_probe().observed_term()) > 0;
}

Status RunRecover(Session& session, const RecoverArguments& arguments) {
  if (!arguments.accepts_data_loss) {
    return session.ReportUsageError(
        "the surviving replica may lack acknowledged writes, and the lost nodes can never serve "
        "again; pass --accept-data-loss if their disks are gone");
  }
  RIDGEWAY_ASSIGN_OR_RETURN(cluster, RemoteCluster::Open(session));
  RIDGEWAY_ASSIGN_OR_RETURN(
      requests, recovery::ReformGroups(*cluster, arguments.groups, arguments.allows_empty,
                                       arguments.accepts_freed_data));
  RIDGEWAY_ASSIGN_OR_RETURN(disputed_shards,
                            recovery::TakeDisputedShardsOffline(*cluster, arguments.groups));
  RecoveryResult result;
  result.disputed_shards = disputed_shards;
  for (const pb::ReformGroupRequest& request : requests) {
    result.revoked_nodes.insert(request.lost_nodes().begin(), request.lost_nodes().end());
    result.is_controller_recovered |= request.group() == kControllerGroup;
  }
  RIDGEWAY_RETURN_IF_ERROR(cluster->RetryUntilAvailable(
      [&] { return ListUnavailableShards(*cluster, arguments.groups, result); }, kElectionTimeout));
  RecoveryGuard guard(session);
  if (!result.offline_shards.empty()) RIDGEWAY_RETURN_IF_ERROR(guard.SuspendDelivery());
  RIDGEWAY_ASSIGN_OR_RETURN(is_suspended, guard.IsDeliverySuspended());
  is_suspended |= !result.offline_shards.empty();
  if (requests.empty() && !is_suspended) {
    return MakeArgumentError("shard {} has a leader, so it needs no recovery",
                             fmt::join(arguments.groups, ", "));
  }
  if (arguments.groups.contains(kControllerGroup) && !result.is_controller_recovered) {
    RIDGEWAY_ASSIGN_OR_RETURN(is_recovered, WasControllerRecovered(*cluster));
    result.is_controller_recovered = is_recovered;
  }
  Status status;
  if (result.leaderless_shards.empty())
    status = ReconcileAndCheck(session, *cluster, guard, arguments.accepts_freed_data, result);
  if (Status output = PrintRecoveryReport(session, result); status.ok()) status = std::move(output);
  if (status.ok() && result.check && is_suspended)
    status = CompleteRecovery(*cluster, guard, result);
  RIDGEWAY_RETURN_IF_ERROR(AddContext("the recovery is incomplete; run the command again", status));
  if (!result.check) return {};
  RIDGEWAY_RETURN_IF_ERROR(result.check->status);
  return disputed_shards.empty() ? Status() : recovery::WaitForEndOfDisputes(*cluster);
}

}  // namespace

void AddRecoverCommand(Command& admin) {
  const auto arguments = std::make_shared<RecoverArguments>();
  const auto add_group = [arguments](const std::string& text) -> Status {
    RIDGEWAY_ASSIGN_OR_RETURN(group, ParseInteger<GroupId>("value", text));
    arguments->groups.insert(group);
    return Status();
  };
  admin
      .AddCommand("recover-shard", "Continue from one replica after the loss of a majority",
                  arguments, RunRecover)
      .AddParsedList("shard", "INTEGER", add_group, "A shard, or 0 for the controller",
                     Presence::kRequired)
      .AddFlag("--accept-data-loss", arguments->accepts_data_loss,
               "Give up the writes that only the lost nodes have")
      .AddFlag("--accept-freed-data", arguments->accepts_freed_data,
               "Accept files whose data a collector may have freed")
      .AddFlag("--allow-empty", arguments->allows_empty,
               "Start an empty shard if no replica survives");
}

}  // namespace ridgeway
