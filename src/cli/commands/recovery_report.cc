#include "cli/commands/recovery_report.h"

#include <fmt/ranges.h>

#include "admin/json_string.h"
#include "admin/output.h"
#include "base/check.h"
#include "recovery/reformation.h"
#include "runtime/cluster_time.h"

namespace ridgeway {
namespace {

// The recorded time is on the issue clock, whose lead over the wall time may have changed since the
// write. Returns 0 if the time is unknown.
int64_t GetLossStartTimeUs(const recovery::ReconciliationReport::Shard& shard) {
  return std::max<int64_t>(shard.last_write_time_us - kMaxClockSkew / 1us, 0);
}

using recovery::Finding;

// Returns the name for JSON, and the explanation.
std::pair<std::string_view, std::string_view> DescribeFinding(Finding finding) {
  switch (finding) {
    case Finding::kEntriesLost:
      return {"entries_lost", "no copy survives of its entries that a recovered shard held"};
    case Finding::kIncomplete:
      return {"incomplete", "only the copy of an unfinished migration survives"};
    case Finding::kReattached:
      return {"reattached", "its entry, and any missing ancestor, was created again"};
    case Finding::kUncertainWrite:
      return {"uncertain_write",
              "a write at or below it may have been applied although its client saw it fail; no "
              "data is freed for it"};
    case Finding::kUnsealed:
      return {"unsealed",
              "its seal was lost or removed, and its tree may have lost or regained files"};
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
  if (!result.conflicts.is_queue_enabled && !result.report.follows_dispute) return findings;
  std::set<std::string_view> shared_paths;
  for (const SharedLocation& shared : result.conflicts.shared.listed) {
    shared_paths.insert(shared.paths.begin(), shared.paths.end());
  }
  for (const std::string_view path : shared_paths) {
    findings.push_back({"shared_location", "another file has one of its locations", path});
  }
  return findings;
}

std::vector<std::string> ListWarnings(const RecoveryResult& result) {
  std::vector<std::string> warnings;
  if (result.is_controller_recovered) warnings.emplace_back(recovery::kControllerLossWarning);
  if (result.is_controller_recovered && result.is_upgrade_held) {
    warnings.emplace_back(
        "the upgrade is held, since the lost nodes may have stored a hold; 'ridgeway admin upgrade "
        "resume' completes it");
  }
  if (!result.report.shards.empty()) {
    warnings.emplace_back(
        "a file or a tree of any age that was renamed into a recovered shard in the lost time may "
        "be "
        "missing at both paths; compare with a backup");
  }
  if (!result.report.ListShardsWithUnknownWrites().empty()) {
    warnings.emplace_back(
        "a survivor's last writes may have been applied although their clients saw them fail; "
        "until the upgrade of the cluster is complete, a recovery cannot name them, and keeps "
        "their data by dropping the recovered shards' garbage backlog");
  }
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
  if (result.conflicts.has_collectable_locations && result.is_controller_recovered) {
    warnings.emplace_back(
        "if the remaining nodes were cut off before the loss, a collector may have freed the data "
        "of "
        "recovered files after the garbage delay was lowered, or after a survivor was replaced "
        "early: "
        "by 'admin remove', or by a move that began after the cut");
  }
  if (!result.conflicts.is_queue_enabled) {
    std::ranges::move(DescribeSharedLocations(result.conflicts.shared),
                      std::back_inserter(warnings));
    if (result.report.follows_dispute && !result.conflicts.shared.empty()) {
      warnings.emplace_back(
          "the garbage queue is off, so the delete of such a file returns locations that another "
          "file still has; do not free them");
    }
  } else if (!result.conflicts.shared.IsComplete()) {
    warnings.push_back(fmt::format("{} locations are shared; the next run names further files",
                                   result.conflicts.shared.count));
  }
  if (result.report.may_lack_garbage_settings) {
    warnings.emplace_back(
        "every shard in use was recovered, so a change of the garbage settings may be lost; check "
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
        GetLossStartTimeUs(shard), fmt::join(directories, ", "), shard.has_trash));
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
          : "after " + FormatUtcTime(GetLossStartTimeUs(shard) / 1'000'000));
  if (shard.has_trash) text += "  the trash\n";
  for (const std::string& prefix : shard.prefixes) {
    text += fmt::format("  {}\n", QuoteIfNeeded(prefix));
  }
  return text;
}

std::string FormatText(const RecoveryResult& result) {
  std::string text;
  if (!result.revoked_nodes.empty()) {
    text += fmt::format("revoked nodes: {}\n", fmt::join(result.revoked_nodes, ", "));
  }
  for (const auto& [id, shard] : result.report.shards) {
    text += result.disputed_shards.contains(id)
                ? fmt::format("shard {} is reconciled with the others\n", id)
                : FormatShard(id, shard);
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

}  // namespace

Status PrintRecoveryReport(const Session& session, const RecoveryResult& result) {
  RIDGEWAY_RETURN_IF_ERROR(session.PrintResult(FormatJson(result), FormatText(result)));
  return FlushOutput();
}

}  // namespace ridgeway
