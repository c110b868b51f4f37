#include "backup/backup_quotas.h"

#include <span>

#include "admin/concurrent_calls.h"
#include "admin/output.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "protocol/quota_messages.h"
#include "shard/state/quota_boundary_limit.h"
#include "transfer/directory_spreader.h"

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

// On a shard that has no room, each new quota migrates its directory. Concurrent migrations fail
// each other, and their quotas stay. So only as many are set at once as every shard has room for.
Status SetQuotas(Session& session, Client& client, std::span<const pb::Quota* const> quotas) {
  const auto set_quota = [&](AsyncClient& async_client, size_t index, StatusCallback done) {
    async_client.SetQuota(
        quotas[index]->path(), ToQuota(*quotas[index]).limits,
        [done = std::move(done)](const Result<Quota>& result) { done(result.status()); });
  };
  Status first_error;
  for (size_t room = SIZE_MAX; !quotas.empty();) {
    if (room > 1) {
      RIDGEWAY_ASSIGN_OR_RETURN(cluster, session.GetClusterStatus());
      size_t max_count = 0;
      for (const pb::GroupStatus& shard : cluster.shards())
        max_count = std::max<size_t>(max_count, shard.summary().partition_count());
      room = kQuotaBoundaryLimit - std::min(max_count, kQuotaBoundaryLimit - 1);
    }
    const size_t count = std::min(room, quotas.size());
    Status status = RunConcurrentCalls(client, count, set_quota);
    if (first_error.ok()) first_error = std::move(status);
    quotas = quotas.subspan(count);
  }
  return first_error;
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
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.OpenLongPathClient());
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
  std::vector<std::string> paths;
  std::ranges::transform(missing_quotas, std::back_inserter(paths), &pb::Quota::path);
  DirectorySpreader(*client).SpreadParentDirectories(paths);
  RIDGEWAY_RETURN_IF_ERROR(SetQuotas(session, *client, missing_quotas));
  if (!missing_quotas.empty()) {
    PrintMessage(fmt::format("set the quotas of {} directories as in the backup, such as {}",
                             missing_quotas.size(), QuoteText(missing_quotas.front()->path())));
  }
  return comparison;
}

}  // namespace ridgeway
