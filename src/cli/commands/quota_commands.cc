#include <algorithm>
#include <set>

#include "admin/garbage/garbage_control.h"
#include "admin/json_string.h"
#include "admin/output.h"
#include "base/check.h"
#include "base/injected_bug.h"
#include "base/trash_path.h"
#include "cli/commands/commands.h"
#include "protocol/quota_messages.h"

namespace ridgeway {
namespace {

struct QuotaArguments {
  std::string path;
  QuotaLimits limits;
};

using QuotaMap = std::map<std::string, Quota>;

std::string FormatJsonLimit(std::optional<uint64_t> limit) {
  return limit ? fmt::to_string(*limit) : "null";
}

std::string FormatQuotaJson(std::string_view path, const std::optional<Quota>& quota) {
  std::string json = R"({"path": )";
  AppendJsonString(path, json);
  const QuotaLimits limits = quota ? quota->limits : QuotaLimits();
  json += fmt::format(R"(, "entry_limit": {}, "byte_limit": {})",
                      FormatJsonLimit(limits.entry_count), FormatJsonLimit(limits.size_bytes));
  if (quota) {
    json += fmt::format(R"(, "entry_count": {}, "size_bytes": {}, "is_exact": {})",
                        quota->entry_count, quota->size_bytes, quota->is_exact);
  }
  return json + "}";
}

Status PrintQuotas(const Session& session, const QuotaMap& quotas) {
  std::string json_lines;
  std::vector<std::vector<std::string>> rows = {
      {"ENTRIES", "ENTRY_LIMIT", "BYTES", "BYTE_LIMIT", "PATH"}};
  for (const auto& [path, quota] : quotas) {
    json_lines += FormatQuotaJson(path, quota) + "\n";
    const auto [entry_limit, byte_limit] = quota.limits;
    const std::string_view estimate_mark = quota.is_exact ? "" : "~";
    rows.push_back({fmt::format("{}{}", estimate_mark, quota.entry_count),
                    FormatCell(entry_limit.has_value(), entry_limit.value_or(0)),
                    fmt::format("{}{}", estimate_mark, quota.size_bytes),
                    FormatCell(byte_limit.has_value(), byte_limit.value_or(0)), FormatName(path)});
  }
  return WriteOutput(session.json() ? json_lines : FormatTable(rows));
}

Status RunSet(Session& session, const QuotaArguments& arguments) {
  if (!arguments.limits.entry_count && !arguments.limits.size_bytes) {
    return session.ReportUsageError("quota set needs --entries or --bytes");
  }
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(quota, client->SetQuota(arguments.path, arguments.limits));
  return PrintQuotas(session, {{arguments.path, quota}});
}

Status RunGet(Session& session, const QuotaArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(quota, client->GetQuota(arguments.path));
  if (quota) return PrintQuotas(session, {{arguments.path, *quota}});
  return session.PrintResult(FormatQuotaJson(arguments.path, std::nullopt),
                             fmt::format("{} has no quota\n", FormatName(arguments.path)));
}

Status RunClear(Session& session, const QuotaArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_RETURN_IF_ERROR(client->ClearQuota(arguments.path));
  return session.PrintResult();
}

// Adds to `migration_counts` those that the shard reports meanwhile.
Status ListShardQuotas(Session& session, ShardId shard, QuotaMap& quotas,
                       std::set<std::pair<ShardId, uint64_t>>& migration_counts) {
  pb::ControlRequest request;
  request.mutable_relay()->set_shard(shard);
  std::string& last_path = *request.mutable_relay()->mutable_request()->mutable_list_quotas_after();
  while (true) {
    RIDGEWAY_ASSIGN_OR_RETURN(reply, session.SendRequest(request));
    if (reply.relay().error() != 0) {
      return Status(static_cast<ErrorCode>(reply.relay().error()), reply.relay().message());
    }
    migration_counts.emplace(shard, reply.relay().migration_count());
    for (const pb::Quota& quota : reply.relay().imported_quotas()) {
      if (IsBugInjected("quota_listing_misses_migration")) break;
      if (!IsTrashPath(quota.path())) quotas.try_emplace(quota.path(), ToQuota(quota));
    }
    if (reply.relay().quotas().empty()) return Status();
    for (const pb::Quota& quota : reply.relay().quotas()) {
      if (!IsTrashPath(quota.path())) quotas[quota.path()] = ToQuota(quota);
      last_path = quota.path();
    }
  }
}

// A pass misses a quota that migrates to a shard that it has read. One that finds no migration
// since the previous pass is complete.
Status RunList(Session& session, const QuotaArguments& /*arguments*/) {
  constexpr int kMaxPassCount = 10;  // A large cluster always has a migration.
  QuotaMap quotas;
  std::set<std::pair<ShardId, uint64_t>> migration_counts;
  for (int pass_count = 0; pass_count < kMaxPassCount; ++pass_count) {
    const size_t previous_size = migration_counts.size();
    // Unlike the status, these replies come from all shards even if a node's map is stale.
    RIDGEWAY_ASSIGN_OR_RETURN(replies, DescribeGarbageQueues(session));
    for (const pb::GarbageReply& reply : replies) {
      RIDGEWAY_RETURN_IF_ERROR(
          AddContext(fmt::format("shard {}", reply.shard()),
                     ListShardQuotas(session, reply.shard(), quotas, migration_counts)));
    }
    if (migration_counts.size() == previous_size ||
        IsBugInjected("quota_listing_misses_migration")) {
      break;
    }
  }
  return PrintQuotas(session, quotas);
}

}  // namespace

void AddQuotaCommands(Command& root) {
  const auto arguments = std::make_shared<QuotaArguments>();
  Command quota = root.AddGroup("quota", "Limit the entries and the bytes below a directory");
  quota.AddCommand("set", "Set one limit or both; the other one is kept", arguments, RunSet)
      .AddText("path", arguments->path, "A directory", Presence::kRequired)
      .AddInteger<uint64_t>("--entries", arguments->limits.entry_count,
                            "The maximum number of files and directories")
      .AddInteger<uint64_t>("--bytes", arguments->limits.size_bytes,
                            "The maximum sum of the files' sizes");
  quota.AddCommand("get", "Print a directory's limits and usage", arguments, RunGet)
      .AddText("path", arguments->path, "A directory", Presence::kRequired);
  quota.AddCommand("clear", "Remove both limits", arguments, RunClear)
      .AddText("path", arguments->path, "A directory", Presence::kRequired);
  quota.AddCommand("ls", "Print all quotas", arguments, RunList);
}

}  // namespace ridgeway
