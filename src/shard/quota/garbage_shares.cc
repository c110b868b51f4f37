#include "shard/quota/garbage_shares.h"

#include "base/coverage.h"

namespace ridgeway {
namespace {

// The queued locations of a quota may take this multiple of the free memory.
constexpr uint64_t kMaxQuotaGarbageRatio = 4;
constexpr Duration kReportTimeout = 1s;

// Returns false for a timeout, so the share also applies while the quota's shard is down.
bool IsQuotaMissing(const pb::ShardReply& reply) {
  const auto error = static_cast<ErrorCode>(reply.error());
  return error == ErrorCode::kNotFound || error == ErrorCode::kNotDirectory;
}

}  // namespace

// A node that is full for another reason must not stop the quota's other shards.
bool ExceedsQuotaGarbageShare(const ShardContext& context, uint64_t garbage_bytes) {
  const uint64_t free_bytes = context.node.memory_budget.eventual_growth_bytes;
  return free_bytes > 0 && garbage_bytes > kMaxQuotaGarbageRatio * free_bytes &&
         garbage_bytes > context.state.GetBytes() / 8;
}

void GarbageShareReporter::SendReports() {
  if (context_.state.feature_version < kGarbageReportFeatureVersion) return;
  for (const auto& [quota, garbage_bytes] : context_.state.garbage_attribution.ListQuotaBytes()) {
    if (!ExceedsQuotaGarbageShare(context_, garbage_bytes)) continue;
    const std::string path(context_.state.name_space.quota_directories().FindPath(quota));
    if (path.empty() || !called_quotas_.insert(quota).second) continue;
    RIDGEWAY_COVER("quota.reports_garbage_share");
    pb::ShardRequest request;
    request.mutable_routed_quota()->set_path(path);
    request.set_reports_garbage_share(true);
    caller_.CallKeyOwner({path, 0}, std::move(request), kReportTimeout,
                         [this, key = quota, path](ShardId, const pb::ShardReply& reply) {
                           called_quotas_.erase(key);
                           // A partition that has just arrived here gets no poll yet.
                           if (!IsQuotaMissing(reply)) usage_reporter_.RecordGarbageReport(path);
                         });
  }
}

}  // namespace ridgeway
