#include "shard/quota/usage_reporter.h"

#include "base/coverage.h"
#include "base/injected_bug.h"
#include "base/path.h"
#include "namespace/moved_entries.h"
#include "namespace/quota.h"
#include "namespace/release_owner.h"
#include "shard/coordination/preparation.h"
#include "shard/quota/garbage_shares.h"

namespace ridgeway {
namespace {

constexpr Duration kIntentCheckInterval = 5ms;
// Three rounds of polls fit into a pause, after the commits of the transfers in progress.
constexpr Duration kMinTransferPause = 80ms;
// The queued locations of a partition may take this multiple of the free memory.
constexpr uint64_t kMaxPartitionGarbageRatio = 2;
// A quota that has sent no poll for this long may have been removed.
constexpr Duration kQuotaLifetime = 2s;

}  // namespace

UsageReporter::PolledPath& UsageReporter::TrackPath(std::string_view path) {
  const auto found = paths_.find(path);
  if (found != paths_.end()) return found->second;
  // The random version differs from that of the previous leader.
  return paths_[std::string(path)] = {context_.loop.Now(), context_.loop.GenerateRandom()};
}

void UsageReporter::HandlePoll(const pb::QuotaPoll& poll, ShardReplyCallback respond) {
  const TimePoint now = context_.loop.Now();
  const Duration step_latency = commands_.commit_latency() + context_.node.caller.GetRoundTrip();
  const Duration pause = std::min(kMinTransferPause + 8 * step_latency, kMaxPrepareTimeout);
  PolledPath& polled = TrackPath(poll.path());
  polled.poll_time = now;
  polled.quota_expiry_time = now + kQuotaLifetime;
  polled.exceeds_garbage_share = poll.exceeds_garbage_share();
  if (polled.exceeds_garbage_share) garbage_refusal_end_time_ = polled.quota_expiry_time;
  if (IsBugInjected("quota_ignores_renames_in_transit")) {
    pb::ShardReply reply = SumPartitions(poll);
    pb::QuotaPollReply& sum = *reply.mutable_quota_poll();
    sum.clear_transferred_usage();
    sum.clear_transfer_version();
    sum.clear_increase_count();
    sum.clear_decrease_count();
    if (!sum.is_exact()) counter_.StartCount();
    return respond(reply);
  }
  if (poll.pauses_transfers() && now >= polled.next_pause_time) {
    RIDGEWAY_COVER("quota.pauses_transfers");
    polled.pause_end_time = now + pause;
    polled.next_pause_time = now + 4 * pause;
  }
  WaitForIntents(poll, context_.state.last_intent_id, now + pause, std::move(respond));
}

void UsageReporter::WaitForIntents(const pb::QuotaPoll& poll, uint64_t last_intent_id,
                                   TimePoint deadline, ShardReplyCallback respond) {
  bool has_old_intent = false;
  context_.state.intents.VisitLocks(
      poll.path(), LockScope::kSubtree, [&](const pb::Intent& intent, std::string_view) {
        // A source intent ends with its transaction's decision.
        has_old_intent |= intent.id() <= last_intent_id && !intent.has_source();
      });
  if (has_old_intent && context_.loop.Now() < deadline) {
    context_.loop.StartTimer(kIntentCheckInterval,
                             guard_.Wrap([=, this, respond = std::move(respond)]() mutable {
                               WaitForIntents(poll, last_intent_id, deadline, std::move(respond));
                             }));
    return;
  }
  pb::ShardReply reply = SumPartitions(poll);
  if (!reply.quota_poll().is_exact()) counter_.StartCount();
  if (has_old_intent) reply.mutable_quota_poll()->set_is_exact(false);
  respond(reply);
}

pb::ShardReply UsageReporter::SumPartitions(const pb::QuotaPoll& poll) {
  const std::string& path = poll.path();
  const PartitionTable& partitions = context_.state.name_space.partitions();
  pb::ShardReply reply;
  pb::QuotaPollReply& sum = *reply.mutable_quota_poll();
  sum.set_is_exact(HaveRestriction(partitions, path, poll.restriction()));
  Usage usage;
  bool has_estimate = false;
  uint64_t garbage_bytes = 0;
  partitions.VisitBelow(path, [&](const Partition& partition) {
    if (partition.quota) usage += Usage::FromProto(partition.quota->usage());
    has_estimate |= partition.quota && !partition.quota->is_exact();
    sum.set_partition_count(sum.partition_count() + 1);
    // The counts of a partition restart when it migrates or splits, but its version then changes.
    sum.set_increase_count(sum.increase_count() + partition.usage_increase_count +
                           (partition.version << 32));
    sum.set_decrease_count(sum.decrease_count() + partition.usage_decrease_count +
                           (partition.version << 32));
    const uint64_t queued_bytes =
        context_.state.garbage_attribution.GetQueuedBytes(partition.directory_id);
    if (queued_bytes > 0 && FindNearestQuota(partition) == path) garbage_bytes += queued_bytes;
    // The destination of a held partition may have received an earlier restriction.
    sum.set_is_exact(sum.is_exact() && partition.quota && partition.quota->is_exact() &&
                     (!partition.outgoing.held || IsBugInjected("quota_keeps_stale_restrictions")));
    sum.set_tiling_checksum(sum.tiling_checksum() + ComputeTilingChecksum(partition));
  });
  if (has_estimate) usage += context_.state.handovers.GetUncountedUsage(path);
  usage.CopyTo(*sum.mutable_usage());
  sum.set_exceeds_garbage_share(ExceedsQuotaGarbageShare(context_, garbage_bytes));
  context_.state.handovers.AddHandovers(poll, context_.state.intents, sum);
  context_.state.intents.VisitLocks(
      path, LockScope::kSubtree, [&](const pb::Intent& intent, std::string_view) {
        const pb::DestinationIntent& destination = intent.destination();
        if (!intent.has_destination() || !IsWithinQuota(destination.source_path(), path)) return;
        (Usage::FromProto(sum.transferred_usage()) + Usage::FromProto(destination.usage()))
            .CopyTo(*sum.mutable_transferred_usage());
      });
  // With a transfer in progress, the version differs from the previous and the next reply's.
  uint64_t& version = TrackPath(path).transfer_version;
  version += sum.has_transferred_usage() ? 2 : 0;
  sum.set_transfer_version(sum.has_transferred_usage() ? version - 1 : version);
  return reply;
}

// Returns an empty path if this leader knows no quota at or above `partition`.
std::string_view UsageReporter::FindNearestQuota(const Partition& partition) const {
  if (partition.HasQuotaLimits()) return partition.prefix;
  for (std::string_view path = partition.prefix;; path = GetParentPath(path)) {
    const auto polled = paths_.find(path);
    if (polled != paths_.end() && context_.loop.Now() < polled->second.quota_expiry_time)
      return path;
    if (IsRootPath(path)) return {};
  }
}

void UsageReporter::RecordGarbageReport(std::string_view quota_path) {
  garbage_refusal_end_time_ = context_.loop.Now() + kQuotaLifetime;
  PolledPath& polled = TrackPath(quota_path);
  polled.poll_time = context_.loop.Now();  // A quota within one partition has no polls.
  polled.garbage_report_expiry_time = garbage_refusal_end_time_;
}

bool UsageReporter::HasGarbageReport(std::string_view quota_path) const {
  const auto polled = paths_.find(quota_path);
  return polled != paths_.end() && context_.loop.Now() < polled->second.garbage_report_expiry_time;
}

bool UsageReporter::ExceedsGarbageShare(std::string_view file_path,
                                        std::string_view source_path) const {
  const GarbageAttribution& garbage = context_.state.garbage_attribution;
  const TimePoint now = context_.loop.Now();
  const bool has_refusing_quota = now < garbage_refusal_end_time_;
  // A restore from the trash brings no new location.
  if ((garbage.empty() && !has_refusing_quota) || IsTrashPath(source_path)) return false;
  const Namespace& name_space = context_.state.name_space;
  const Resolution parent = name_space.Resolve(GetEntryRouteKey(name_space.hash_seed(), file_path));
  if (!parent.found() || !parent.partition->quota) return false;
  if (has_refusing_quota && !IsTrashPath(file_path)) {
    for (std::string_view path = file_path; !IsRootPath(path);) {
      path = GetParentPath(path);
      const auto found = paths_.find(path);
      if (found == paths_.end() || HasPathPrefix(source_path, path)) continue;
      const PolledPath& polled = found->second;
      if ((polled.exceeds_garbage_share && now < polled.quota_expiry_time) ||
          now < polled.garbage_report_expiry_time) {
        return true;
      }
    }
  }
  if (!source_path.empty()) {
    const std::string_view path = FindNearestQuotaPath(name_space.partitions(), *parent.partition);
    if (path.empty() || HasPathPrefix(source_path, path)) return false;
  }
  return garbage.GetQueuedBytes(parent.partition->directory_id) >
         kMaxPartitionGarbageRatio * context_.node.memory_budget.eventual_growth_bytes;
}

bool UsageReporter::ExceedsGarbageShare(const pb::DestinationIntent& destination) const {
  // On a full node, the reserve for renames decides.
  return !destination.entries().empty() && !IsRootPath(destination.path()) &&
         context_.node.memory_budget.eventual_growth_bytes > 0 &&
         ExceedsGarbageShare(destination.path(), destination.source_path()) &&
         MayHaveLocations(GetMovedEntry(destination.entries()).attributes);
}

void UsageReporter::VisitTransferQuotas(const pb::DestinationIntent& destination,
                                        absl::FunctionRef<void(PolledPath&)> visit) {
  if (paths_.empty() || destination.path().empty()) return;
  for (std::string_view path = destination.path(); !IsRootPath(path);) {
    path = GetParentPath(path);
    const auto polled = paths_.find(path);
    if (polled != paths_.end() && IsWithinQuota(destination.source_path(), path)) {
      visit(polled->second);
    }
  }
}

Duration UsageReporter::GetTransferDelay(const pb::DestinationIntent& destination) {
  Duration delay{};
  VisitTransferQuotas(destination, [&](const PolledPath& polled) {
    delay = std::max(delay, polled.pause_end_time - context_.loop.Now());
  });
  return delay;
}

void UsageReporter::RecordTransfer(const pb::DestinationIntent& destination) {
  VisitTransferQuotas(destination, [](PolledPath& polled) { ++polled.transfer_version; });
}

bool UsageReporter::HasPolledAncestor(const Partition& partition) {
  for (std::string_view path = partition.prefix; !IsRootPath(path);) {
    path = GetParentPath(path);
    if (paths_.contains(path)) return true;
  }
  return expiry_check_time_ - TrackPath(partition.prefix).poll_time < kPollExpiry;
}

void UsageReporter::RemoveExpiredStates() {
  if (context_.loop.Now() < expiry_check_time_ + kPollExpiry / 8) return;
  expiry_check_time_ = context_.loop.Now();
  pb::ShardCommand removal;
  context_.state.name_space.partitions().VisitBelow("/", [&](const Partition& partition) {
    if (!partition.quota || partition.HasQuotaLimits() || !partition.quota->is_exact() ||
        !partition.quota->restrictions().empty() || HasPolledAncestor(partition)) {
      return;
    }
    pb::UsageCorrection& correction = *removal.mutable_quota()->add_corrections();
    correction.set_directory_id(partition.directory_id);
    correction.set_first_hash(partition.range.first);
  });
  if (removal.has_quota()) commands_.Run(removal, nullptr);
  std::erase_if(paths_, [&](const auto& polled) {
    return expiry_check_time_ - polled.second.poll_time >= kPollExpiry;
  });
}

}  // namespace ridgeway
