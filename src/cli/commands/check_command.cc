#include "cli/commands/check_command.h"

#include <fmt/ranges.h>

#include "admin/cut/audit_report.h"
#include "admin/cut/cluster_cut.h"
#include "admin/cut/cut_retry.h"
#include "admin/environment.h"
#include "admin/garbage/live_locations.h"
#include "admin/json_string.h"
#include "base/check.h"
#include "cli/commands/commands.h"

namespace ridgeway {
namespace {

// Longer than a participant takes to query the coordinator of an old intent and abort it.
constexpr Duration kIntentResolutionDelay = 3s;

struct CheckArguments {
  bool skips_locations = false;
};

struct CheckResult {
  AuditReport report;
  size_t shard_count = 0;
  std::vector<ClusterCut::Replica> unchecked_replicas;
  ScrubReport scrub;
  // These two are the clients' mistakes, and no damage of the cluster.
  SharedLocations shared;
  SharedLocations queued;

  bool IsOk() const { return report.problems.empty() && shared.empty() && queued.count == 0; }
};

Result<CheckResult> TryAuditNewCut(Session& session) {
  RIDGEWAY_ASSIGN_OR_RETURN(cut,
                            ClusterCut::Begin(session, nullptr, ClusterCut::AwaitedReplicas::kAll));
  std::vector<std::vector<ReplicaAudit>> audits(cut->shards().size());
  for (ClusterCut::Shard& shard : cut->shards()) {
    for (ClusterCut::Replica& replica : shard.replicas) {
      if (!replica.failure.ok()) continue;
      cut->RequestAudit(replica, [&](pb::ShardAudit audit) {
        audits[shard.id - kFirstShard].push_back({replica.node, std::move(audit)});
      });
    }
  }
  cut->WaitForReplies();
  cut->DetectDivergedReplicas();

  std::vector<std::string> divergences;
  CheckResult result{.shard_count = audits.size()};
  for (const ClusterCut::Shard& shard : cut->shards()) {
    std::vector<ReplicaAudit>& shard_audits = audits[shard.id - kFirstShard];
    if (shard_audits.empty()) return ClusterCut::MakeUnreadableError(shard);
    std::ranges::sort(shard_audits, {}, &ReplicaAudit::node);
    for (const ClusterCut::Replica& replica : shard.replicas) {
      if (std::ranges::count(shard_audits, replica.node, &ReplicaAudit::node) > 0) continue;
      if (replica.failure.code() == ErrorCode::kCorruption) {
        divergences.push_back(fmt::format("shard {}: the replicas differ: on node {}, {}", shard.id,
                                          replica.node, replica.failure.message()));
      } else {
        result.unchecked_replicas.push_back(replica);
      }
    }
  }
  result.report = EvaluateAudits(audits);
  std::ranges::move(divergences, std::back_inserter(result.report.problems));
  return result;
}

Result<CheckResult> AuditNewCut(Session& session) {
  Result<CheckResult> result = CheckResult();
  RIDGEWAY_RETURN_IF_ERROR(
      RetryIfReplicasMove(session, [&] { return (result = TryAuditNewCut(session)).status(); }));
  return result;
}

std::string FormatSharedLocation(const SharedLocation& shared) {
  std::vector<std::string> paths;
  std::ranges::transform(shared.paths, std::back_inserter(paths), FormatJsonString);
  return fmt::format(R"({{"location": "{}:{}", "owner_count": {}, "paths": [{}]}})",
                     shared.location.server, shared.location.object, shared.owner_count,
                     fmt::join(paths, ", "));
}

std::string FormatJson(const CheckResult& result) {
  const AuditReport& report = result.report;
  std::vector<std::string> problems;
  std::ranges::transform(report.problems, std::back_inserter(problems), FormatJsonString);
  std::vector<std::string> unchecked;
  std::ranges::transform(
      result.unchecked_replicas, std::back_inserter(unchecked), [](const auto& replica) {
        return fmt::format(R"({{"shard": {}, "node": {}, "reason": {}}})", replica.shard,
                           replica.node, FormatJsonString(replica.failure.message()));
      });
  std::vector<std::string> shared;
  std::ranges::transform(result.shared.listed, std::back_inserter(shared), FormatSharedLocation);
  std::vector<std::string> queued;
  std::ranges::transform(result.queued.listed, std::back_inserter(queued), [](const auto& item) {
    return fmt::format(R"({{"location": "{}:{}", "path": {}}})", item.location.server,
                       item.location.object, FormatJsonString(item.paths.front()));
  });
  return fmt::format(
      R"({{"ok": {}, "shard_count": {}, "replica_count": {}, "partition_count": {}, )"
      R"("entry_count": {}, "problems": [{}], "unchecked_replicas": [{}], )"
      R"("shared_location_count": {}, "shared_locations": [{}], )"
      R"("queued_location_count": {}, "queued_locations": [{}], {}}})",
      result.IsOk(), result.shard_count, report.replica_count, report.partition_count,
      report.entry_count, fmt::join(problems, ", "), fmt::join(unchecked, ", "),
      result.shared.count, fmt::join(shared, ", "), result.queued.count, fmt::join(queued, ", "),
      result.scrub.FormatJsonMembers());
}

std::string FormatText(const CheckResult& result) {
  const AuditReport& report = result.report;
  std::string text = result.scrub.FormatLines();
  for (const ClusterCut::Replica& replica : result.unchecked_replicas) {
    text += fmt::format("unchecked: shard {} on node {}: {}\n", replica.shard, replica.node,
                        replica.failure.message());
  }
  for (const std::string& problem : report.problems) text += fmt::format("problem: {}\n", problem);
  for (const std::string& line : DescribeSharedLocations(result.shared)) {
    text += fmt::format("shared_location: {}\n", line);
  }
  for (const auto& [location, owner_count, paths] : result.queued.listed) {
    text += fmt::format("queued_location: the garbage queue has the location {}:{} of {}\n",
                        location.server, location.object, DescribeOwner(paths.front()));
  }
  if (result.queued.listed.size() < result.queued.count) {
    text += fmt::format("queued_location: it has {} further locations of existing files\n",
                        result.queued.count - result.queued.listed.size());
  }
  const std::string_view verdict =
      !report.problems.empty() ? "FAILED"
      : result.IsOk()          ? "ok"
      : result.queued.count > 0
          ? "intact, but the garbage queue has locations of existing files"
          : "intact, but files that are not marked as shared have the same location";
  return text +
         fmt::format("checked {} entries in {} partitions, on {} replicas of {} shards: {}\n",
                     report.entry_count, report.partition_count, report.replica_count,
                     result.shard_count, verdict);
}

Status AddLocationFindings(Session& session, CheckResult& result) {
  RIDGEWAY_ASSIGN_OR_RETURN(conflicts, FindLocationConflicts(session));
  result.shared = std::move(conflicts.shared);
  result.queued = std::move(conflicts.queued);
  return {};
}

Status GetCheckStatus(const CheckResult& result) {
  if (result.IsOk()) return {};
  if (const size_t problem_count = result.report.problems.size(); problem_count > 0)
    return Status(ErrorCode::kCorruption,
                  fmt::format("the check found {} problems", problem_count));
  return Status(ErrorCode::kExists,
                fmt::format("the check found {} shared and {} queued locations of existing files",
                            result.shared.count, result.queued.count));
}

Status RunCheck(Session& session, const CheckArguments& arguments) {
  // The files come first, because they can be repaired while a shard has no leader for the cut.
  RIDGEWAY_ASSIGN_OR_RETURN(scrub, ScrubNodes(session));
  RIDGEWAY_ASSIGN_OR_RETURN(output,
                            CheckCluster(session, arguments.skips_locations, std::move(scrub)));
  RIDGEWAY_RETURN_IF_ERROR(session.PrintResult(output.json_text, output.text));
  return output.status;
}

}  // namespace

Result<CheckOutput> CheckCluster(Session& session, bool skips_locations, ScrubReport scrub) {
  RIDGEWAY_ASSIGN_OR_RETURN(result, AuditNewCut(session));
  if (result.report.problems.empty() && !result.report.orphaned_intents.empty()) {
    GetEnvironment().Sleep(kIntentResolutionDelay);
    RIDGEWAY_ASSIGN_OR_RETURN(later_result, AuditNewCut(session));
    ReportLeakedIntents(result.report, later_result.report);
    result = std::move(later_result);
  }
  RIDGEWAY_ASSIGN_OR_RETURN(status, session.GetClusterStatus());
  for (const NodeId node : status.controller().diverged_replicas()) {
    result.report.problems.push_back(
        fmt::format("the controller's replica on node {} has diverged from the leader's", node));
  }
  if (!result.report.outvoted_replicas.empty()) {
    const Status requested =
        RequestStateComparisons(session, status, result.report.outvoted_replicas);
    if (!requested.ok()) {
      result.report.problems.push_back("a replica that differs may still serve: " +
                                       requested.ToString());
    }
  }
  // A damaged tree cannot be walked.
  if (!skips_locations && result.report.problems.empty()) {
    RIDGEWAY_RETURN_IF_ERROR(AddLocationFindings(session, result));
  }
  std::ranges::copy(scrub.problems, std::back_inserter(result.report.problems));
  result.scrub = std::move(scrub);
  return CheckOutput{FormatJson(result), FormatText(result), GetCheckStatus(result)};
}

void AddCheckCommand(Command& admin) {
  const auto arguments = std::make_shared<CheckArguments>();
  admin
      .AddCommand("check", "Verify the nodes' files, the replicas and the namespace", arguments,
                  RunCheck)
      .AddFlag("--skip-locations", arguments->skips_locations,
               "Do not search for files whose data the garbage queue could free");
}

}  // namespace ridgeway
