#pragma once

#include <set>

#include "shard/coordination/shard_caller.h"
#include "shard/quota/usage_reporter.h"

namespace ridgeway {

// Of ShardRequest.reports_garbage_share.
inline constexpr uint32_t kGarbageReportFeatureVersion = 7;

// Returns true if `garbage_bytes` of one quota take too much of this shard's memory.
bool ExceedsQuotaGarbageShare(const ShardContext& context, uint64_t garbage_bytes);

// Tells the shard of a quota that the locations which the quota has queued here exceed its share.
// A poll would miss those of removed partitions, and a shard without a partition below the quota.
class GarbageShareReporter {
 public:
  GarbageShareReporter(const ShardContext& context, UsageReporter& usage_reporter)
      : context_(context), usage_reporter_(usage_reporter), caller_(context) {}

  // Call this four times a second. A report expires unless it is repeated.
  void SendReports();

 private:
  const ShardContext& context_;
  UsageReporter& usage_reporter_;
  ShardCaller caller_;
  std::set<QuotaKey> called_quotas_;  // At most one call for each is pending.
};

}  // namespace ridgeway
