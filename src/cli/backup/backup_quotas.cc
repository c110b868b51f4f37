#include "cli/backup/backup_quotas.h"

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "cli/concurrent_calls.h"
#include "client/control.h"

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
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  const auto set_quota = [&](AsyncClient& async_client, size_t index, StatusCallback done) {
    const pb::Quota& quota = quotas[index];
    pb::ControlRequest request;
    request.mutable_quota()->set_path(quota.path());
    *request.mutable_quota()->mutable_set() = quota.limits();
    SendControlRequest(async_client, request, config.timeout,
                       [&quota, done = std::move(done)](const Result<pb::ControlReply>& reply) {
                         done(AddContext("set_quota " + QuoteText(quota.path()), reply.status()));
                       });
  };
  return RunConcurrentCalls(*client, quotas.size(), set_quota);
}

}  // namespace ridgeway
