#include "cli/backup/backup_quotas.h"

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "cli/concurrent_calls.h"
#include "cli/output.h"
#include "protocol/quota_messages.h"

namespace ridgeway {
namespace {

Result<pb::CutReply> ReadQuotaPage(ClusterCut& cut, ClusterCut::Shard& shard,
                                   const std::string& last_path) {
  pb::CutRequest request;
  request.set_quotas_after(last_path);
  for (ClusterCut::Replica& replica : shard.replicas) {
    if (!replica.failure.ok()) continue;
    Result<pb::CutReply> page = Status(ErrorCode::kUnavailable);
    cut.SendRequest(replica, request, [&](Result<pb::CutReply> reply) { page = std::move(reply); });
    cut.WaitForReplies();
    if (page.ok()) return page;
  }
  return ClusterCut::MakeUnreadableError(shard);
}

void ReportDifference(const pb::Quota& backup_quota, const QuotaLimits& limits) {
  const QuotaLimits backup_limits = ToQuota(backup_quota).limits;
  if (backup_limits.entry_count == limits.entry_count &&
      backup_limits.size_bytes == limits.size_bytes) {
    return;
  }
  const auto format_limit = [](std::optional<uint64_t> limit) {
    return limit ? fmt::to_string(*limit) : "any number of";
  };
  PrintMessage(
      fmt::format("warning: {} keeps its quota; that of the backup allows {} entries and {} bytes",
                  QuoteText(backup_quota.path()), format_limit(backup_limits.entry_count),
                  format_limit(backup_limits.size_bytes)));
}

}  // namespace

Status WriteQuotas(ClusterCut& cut, BackupWriter& writer) {
  for (ClusterCut::Shard& shard : cut.shards()) {
    std::string last_path;
    for (bool has_more = shard.has_quotas; has_more;) {
      RIDGEWAY_ASSIGN_OR_RETURN(page, ReadQuotaPage(cut, shard, last_path));
      for (const pb::Quota& quota : page.quotas()) {
        RIDGEWAY_RETURN_IF_ERROR(writer.AddQuota(quota));
        last_path = quota.path();
      }
      has_more = !page.quotas().empty();
    }
  }
  return Status();
}

Status RestoreQuotas(Session& session, const std::vector<pb::Quota>& quotas) {
  if (quotas.empty()) return Status();
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  config.allow_long_paths = true;
  RIDGEWAY_ASSIGN_OR_RETURN(client, Client::Open(config));
  std::vector<const pb::Quota*> missing_quotas;
  const auto compare_quota = [&](AsyncClient& async_client, size_t index, StatusCallback done) {
    const pb::Quota* quota = &quotas[index];
    async_client.GetQuota(quota->path(), [&missing_quotas, quota, done = std::move(done)](
                                             const Result<std::optional<Quota>>& result) {
      if (!result.ok()) return done(result.status());
      if (const std::optional<Quota>& existing_quota = *result) {
        ReportDifference(*quota, existing_quota->limits);
      } else {
        missing_quotas.push_back(quota);
      }
      done(Status());
    });
  };
  Status comparison = RunConcurrentCalls(*client, quotas.size(), compare_quota);
  const auto set_quota = [&](AsyncClient& async_client, size_t index, StatusCallback done) {
    const pb::Quota& quota = *missing_quotas[index];
    async_client.SetQuota(
        quota.path(), ToQuota(quota).limits,
        [done = std::move(done)](const Result<Quota>& result) { done(result.status()); });
  };
  RIDGEWAY_RETURN_IF_ERROR(RunConcurrentCalls(*client, missing_quotas.size(), set_quota));
  if (!missing_quotas.empty()) {
    PrintMessage(fmt::format("set the quotas of {} directories as in the backup, such as {}",
                             missing_quotas.size(), QuoteText(missing_quotas.front()->path())));
  }
  return comparison;
}

}  // namespace ridgeway
