#pragma once

#include "shard/quota/directory_admission.h"
#include "shard/quota/garbage_shares.h"
#include "shard/quota/quota_monitor.h"
#include "shard/quota/restriction_updater.h"
#include "shard/quota/usage_reporter.h"
#include "shard/read_barrier.h"

namespace ridgeway {

void CountQuotas(const Namespace& name_space, pb::ShardSummary& summary);

// The leader's part of quotas. It has no timer unless a partition has a pb::QuotaState, or a
// quota has queued locations.
class QuotaService {
 public:
  QuotaService(const ShardContext& context, ReadBarrier& read_barrier, CommandRunner& commands);

  // Call this when the shard's partitions have changed.
  void ScheduleTick();

  static bool IsQuotaCall(const pb::ShardRequest& request) {
    return request.has_quota() || request.has_routed_quota() || request.has_quota_poll() ||
           request.admin().has_list_quotas_after();
  }

  // Requires IsQuotaCall.
  void HandleCall(const pb::ShardRequest& request, ShardReplyCallback respond);

  // Runs `done` when `request` may begin. See QuotaMonitor::WaitForRestriction.
  void AdmitMigration(const pb::MigrateRequest& request, Task done);

  // Returns true if this shard stores a quota of `path` that should not migrate yet. See
  // QuotaMonitor::HasPendingRestriction.
  bool HasPendingRestriction(std::string_view path);

  UsageReporter& reporter() { return reporter_; }
  DirectoryAdmission& admission() { return admission_; }

 private:
  void Tick();
  pb::ShardReply ListQuotas(const std::string& previous_path) const;
  void ForwardRequest(const pb::QuotaRequest& request, ShardReplyCallback respond);
  void ServePoll(const pb::QuotaPoll& poll, ShardReplyCallback respond);
  // Waits until `deadline` for a lock on the path.
  void ServeRequest(const pb::ShardRequest& request, TimePoint deadline,
                    ShardReplyCallback respond);
  void ChangeLimits(const pb::QuotaRequest& quota, ShardReplyCallback respond);
  void ReadQuota(const std::string& path, ShardReplyCallback respond);
  const Partition* FindQuotaPartition(std::string_view path) const;

  const ShardContext& context_;
  ReadBarrier& read_barrier_;
  CommandRunner& commands_;
  ShardCaller caller_;
  UsageCounter counter_;
  UsageReporter reporter_;
  RestrictionUpdater restrictions_;
  DirectoryAdmission admission_{context_, restrictions_};
  QuotaMonitor monitor_;
  GarbageShareReporter garbage_shares_{context_, reporter_};
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
