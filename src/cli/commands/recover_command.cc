#include <fmt/ranges.h>

#include "base/check.h"
#include "base/errors.h"
#include "cli/commands/check_command.h"
#include "cli/commands/commands.h"
#include "cli/garbage/recovery_guard.h"
#include "cli/json_string.h"
#include "cli/output.h"
#include "cli/parsing.h"
#include "cli/remote_cluster.h"
#include "controller/reported_quorum.h"
#include "recovery/reconciliation.h"
#include "recovery/reformation.h"

namespace ridgeway {
namespace {

using recovery::Finding;

constexpr size_t kMaxPrintedDirectoryCount = 20;
constexpr Duration kElectionTimeout = 60s;

struct RecoverArguments {
  std::set<GroupId> groups;
  bool accepts_data_loss = false;
  bool allows_empty = false;
  bool accepts_freed_data = false;
};

struct RecoveryResult {
  std::set<NodeId> revoked_nodes;
  std::vector<ShardId> leaderless_shards;
  std::vector<ShardId> offline_shards;
  recovery::ReconciliationReport report;
  LocationConflicts conflicts;
  std::optional<CheckOutput> check;
};

// Returns the name for JSON, and the explanation.
std::pair<std::string_view, std::string_view> DescribeFinding(Finding finding) {
  switch (finding) {
    case Finding::kEntriesLost:
      return {"entries_lost", "no copy survives of its entries that a recovered shard held"};
    case Finding::kIncomplete:
      return {"incomplete", "only the copy of an unfinished migration survives"};
    case Finding::kReattached:
      return {"reattached", "its entry, and any missing ancestor, was created again"};
    case Finding::kLostAndFound:
      break;
  }
  return {"lost_and_found", "entries that were renamed or deleted, and whose new path is unknown"};
}

struct PrintedFinding {
  std::string_view name;
  std::string_view explanation;
  std::string_view path;
};

std::vector<PrintedFinding> ListFindings(const RecoveryResult& result) {
  std::vector<PrintedFinding> findings;
  for (const auto& [finding, path] : result.report.findings) {
    const auto [name, explanation] = DescribeFinding(finding);
    findings.push_back({name, explanation, path});
  }
  for (const std::string& path : result.conflicts.freed_paths) {
    findings.push_back(
        {"data_freed", "it was deleted or updated, and a collector may have freed its data", path});
  }
  for (const std::string& path : result.conflicts.shared_paths) {
    findings.push_back({"shared_location", "another file has one of its locations", path});
  }
  return findings;
}

std::vector<std::string> ListWarnings(const RecoveryResult& result) {
  std::vector<std::string> warnings;
  for (const auto& [id, shard] : result.report.shards) {
    if (!shard.is_former_voter) continue;
    warnings.push_back(fmt::format(
        "the survivor of shard {} was no voter, so a collector may have freed the data of any "
        "file that was deleted or updated in the lost time",
        id));
  }
  if (result.conflicts.has_collectable_locations && result.report.may_lack_freed_locations) {
    warnings.emplace_back(
        "a collector may also have freed the data of other files that had left a recovered shard; "
        "a shard remembers only its latest freed locations, and none after --allow-empty");
  }
  for (const std::string& path : result.conflicts.allowed_shared_paths) {
    warnings.push_back(fmt::format(
        "another file has one of the locations of {}; if one of them had been deleted, delete it "
        "again, and purge it from the trash, before you enable the garbage queue",
        QuoteIfNeeded(path)));
  }
  if (result.report.may_lack_garbage_settings) {
    warnings.emplace_back(
        "every shard was recovered, so a change of the garbage settings may be lost; check "
        "'ridgeway garbage status'");
  }
  return warnings;
}

std::string FormatJson(const RecoveryResult& result) {
  std::vector<std::string> shards;
  for (const auto& [id, shard] : result.report.shards) {
    std::vector<std::string> directories;
    std::ranges::transform(shard.prefixes, std::back_inserter(directories), FormatJsonString);
    shards.push_back(fmt::format(
        R"({{"id": {}, "last_write_time_us": {}, "directories": [{}], "has_trash": {}}})", id,
        shard.last_write_time_us, fmt::join(directories, ", "), shard.has_trash));
  }
  std::vector<std::string> findings;
  for (const PrintedFinding& finding : ListFindings(result)) {
    findings.push_back(fmt::format(R"({{"kind": "{}", "path": {}}})", finding.name,
                                   FormatJsonString(finding.path)));
  }
  std::vector<std::string> warnings;
  std::ranges::transform(ListWarnings(result), std::back_inserter(warnings), FormatJsonString);
  return fmt::format(R"({{"revoked_nodes": [{}], "leaderless_shards": {}, "offline_shards": {}, )"
                     R"("recovered_shards": [{}], "findings": [{}], "duplicate_count": {}, )"
                     R"("warnings": [{}], "check": {}}})",
                     fmt::join(result.revoked_nodes, ", "), result.leaderless_shards,
                     result.offline_shards, fmt::join(shards, ", "), fmt::join(findings, ", "),
                     result.report.duplicate_count, fmt::join(warnings, ", "),
                     result.check ? result.check->json_text : "null");
}

std::string FormatShard(ShardId id, const recovery::ReconciliationReport::Shard& shard) {
  if (shard.prefixes.empty() && !shard.has_trash)
    return fmt::format("shard {} is recovered, and owns no directory\n", id);
  std::string text = fmt::format(
      "shard {} is recovered; its writes {} may be lost, in these directories and below:\n", id,
      shard.last_write_time_us == 0
          ? "of any time"
          : "after " + FormatUtcTime(shard.last_write_time_us / 1'000'000));
  if (shard.has_trash) text += "  the trash\n";
  size_t printed_count = 0;
  for (const std::string& prefix : shard.prefixes) {
    if (++printed_count > kMaxPrintedDirectoryCount) {
      return text + fmt::format("  and {} more, which --json prints\n",
                                shard.prefixes.size() - kMaxPrintedDirectoryCount);
    }
    text += fmt::format("  {}\n", QuoteIfNeeded(prefix));
  }
  return text;
}

std::string FormatText(const RecoveryResult& result) {
  std::string text;
  if (!result.revoked_nodes.empty()) {
    text += fmt::format("revoked nodes: {}\n", fmt::join(result.revoked_nodes, ", "));
  }
  for (const auto& [id, shard] : result.report.shards) text += FormatShard(id, shard);
  if (!result.report.shards.empty()) {
    text +=
        "a file or a tree of any age that was renamed into a recovered shard in that time may be "
        "missing at both paths; compare with a backup\n";
  }
  for (const auto& [name, explanation, path] : ListFindings(result)) {
    text += fmt::format("{}: {}: {}\n", name, QuoteIfNeeded(path), explanation);
  }
  for (const std::string& warning : ListWarnings(result)) text += "warning: " + warning + "\n";
  if (result.report.duplicate_count > 0) {
    text +=
        fmt::format("removed the old names of {} entries that renames had moved to other shards\n",
                    result.report.duplicate_count);
  }
  if (!result.leaderless_shards.empty()) {
    text += fmt::format("shards that still have no leader: {}\n",
                        fmt::join(result.leaderless_shards, " "));
  }
  if (!result.offline_shards.empty()) {
    text += fmt::format(
        "shards that stay offline until this command finds a leader for every shard: {}\n",
        fmt::join(result.offline_shards, " "));
  }
  return text + (result.check ? result.check->text : "");
}

bool HasRunningMajority(const pb::StatusReply& status, const pb::GroupStatus& group) {
  return HasReportedQuorum(group.replicas(), group.replacement(), [&](NodeId voter) {
    const auto node = std::ranges::find(status.nodes(), voter, &pb::NodeStatus::id);
    return node != status.nodes().end() && node->state() != pb::NODE_STATE_DOWN;
  });
}

// Fails with unavailable while a shard that has a majority elects its leader.
Status ListUnavailableShards(RemoteCluster& cluster, const std::set<GroupId>& reformed_groups,
                             RecoveryResult& result) {
  RIDGEWAY_ASSIGN_OR_RETURN(status, cluster.GetStatus());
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
  std::set<ShardId> recovered_shards;
  for (const auto& [id, shard] : result.report.shards) recovered_shards.insert(id);
  RIDGEWAY_RETURN_IF_ERROR(cluster.RetryUntilAvailable(
      [&]() -> Status {
        RIDGEWAY_ASSIGN_OR_RETURN(conflicts, guard.FindLocationConflicts(
                                                 recovered_shards, result.report.freed_locations));
        result.conflicts = std::move(conflicts);
        return {};
      },
      kElectionTimeout));
  RIDGEWAY_ASSIGN_OR_RETURN(check, CheckCluster(session));
  result.check = std::move(check);
  return {};
}

// The suspension marks the recovery as incomplete, so it ends last, after the report is printed.
Status CompleteRecovery(RemoteCluster& cluster, RecoveryGuard& guard,
                        const RecoveryResult& result) {
  if (!result.conflicts.shared_paths.empty()) {
    return Status(ErrorCode::kExists,
                  "garbage delivery stays suspended while files share a location; first delete or "
                  "purge the obsolete ones");
  }
  RIDGEWAY_RETURN_IF_ERROR(recovery::AcknowledgeReport(cluster, result.report));
  return guard.ResumeDelivery();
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
  RecoveryResult result;
  for (const pb::ReformGroupRequest& request : requests) {
    result.revoked_nodes.insert(request.lost_nodes().begin(), request.lost_nodes().end());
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
  Status status;
  if (result.leaderless_shards.empty())
    status = ReconcileAndCheck(session, *cluster, guard, arguments.accepts_freed_data, result);
  RIDGEWAY_RETURN_IF_ERROR(session.PrintResult(FormatJson(result), FormatText(result)));
  if (result.check && is_suspended) status = CompleteRecovery(*cluster, guard, result);
  RIDGEWAY_RETURN_IF_ERROR(AddContext("the recovery is incomplete; run the command again", status));
  return result.check ? result.check->status : Status();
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
               "Accept files whose data a collector may have freed, if they cannot be found")
      .AddFlag("--allow-empty", arguments->allows_empty,
               "Start an empty shard if no replica survives");
}

}  // namespace ridgeway
