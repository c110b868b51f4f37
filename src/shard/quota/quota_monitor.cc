#include "shard/quota/quota_monitor.h"

#include "base/coverage.h"
#include "base/injected_bug.h"
#include "shard/state/quota_ceiling.h"

namespace ridgeway {
namespace {

constexpr Duration kPollTimeout = 1s;
constexpr Duration kMaxReadTime = 2s;
// Under steady writes on several shards, no sum is atomic, so a read waits only this long for one.
constexpr Duration kAtomicSumTimeout = 250ms;
constexpr Duration kEarlyRoundDelay = 20ms;
// A round waits for the previous one for this long, plus kPollRoundTripCount round trips.
constexpr Duration kMinRoundTimeout = 100ms;
constexpr int kPollRoundTripCount = 4;
constexpr size_t kPollsPerSlice = 8;
// Above this, no quota starts to search all shards.
constexpr size_t kMaxPendingPollCount = 4096;

bool NeedsPolls(const Partition& partition) {
  return !HoldsWholeSubtree(partition) || !HasLimit(partition.quota->limits()) ||
         IsRestrictive(GetRestriction(*partition.quota, partition.prefix));
}

pb::QuotaRestriction MakeRestriction(const ShardState& state, const QuotaAggregator& aggregator,
                                     const Partition& partition) {
  pb::QuotaRestriction restriction = aggregator.restriction();
  restriction.clear_limits();
  if (IsBugInjected("quota_lapses_without_its_shard")) return restriction;
  if (HasLimit(aggregator.limits()) && !HoldsWholeSubtree(partition)) {
    *restriction.mutable_limits() = aggregator.limits();
    const std::optional<Usage> share = aggregator.ComputeShare();
    // A leader of an earlier release would copy the share into its log.
    if (share && state.feature_version >= kQuotaCeilingFeatureVersion) {
      share->CopyTo(*restriction.mutable_share());
    }
  }
  return restriction;
}

}  // namespace

QuotaMonitor::QuotaMonitor(const ShardContext& context, CommandRunner& commands,
                           const UsageReporter& reporter)
    : context_(context),
      commands_(commands),
      reporter_(reporter),
      caller_(context),
      early_round_timer_(context.loop),
      job_(context.loop.GetScheduler(), WorkClass::kBackground, context.state.shard(),
           [this] { return RunSlice(); }) {}

const Partition* QuotaMonitor::FindPartition(EntryId directory_id) const {
  const Partition* partition =
      context_.state.name_space.partitions().FindByDirectory(directory_id, 0);
  return partition != nullptr && partition->HasQuotaLimits() && !IsTrashPath(partition->prefix)
             ? partition
             : nullptr;
}

const QuotaMonitor::QuotaPointer& QuotaMonitor::TrackQuota(const Partition& partition) {
  const pb::QuotaState& state = *partition.quota;
  QuotaPointer& quota = quotas_[partition.directory_id];
  if (!quota) {
    quota = std::make_shared<PolledQuota>(
        PolledQuota{partition.directory_id,
                    {partition.directory_id, context_.state.shard(), state.limits(),
                     ridgeway::GetRestriction(state, partition.prefix)}});
    quota->aggregator.RestoreUsages(state.shard_usages());
  } else if (quota->aggregator.limits().SerializeAsString() != state.limits().SerializeAsString()) {
    quota->aggregator.SetLimits(state.limits());
  }
  return quota;
}

pb::QuotaRestriction QuotaMonitor::GetRestriction(const Partition& partition) {
  return MakeRestriction(context_.state, TrackQuota(partition)->aggregator, partition);
}

void QuotaMonitor::StartRounds() {
  std::erase_if(quotas_, [&](const auto& item) {
    const Partition* partition = FindPartition(item.first);
    if (partition != nullptr) return !NeedsPolls(*partition) && item.second->readers.empty();
    for (Reader& reader : std::exchange(item.second->readers, {})) {
      reader.respond(CommandResult::FromOutcome(pb::ShardReply::CONFLICT, "the quota moved").reply);
    }
    return true;
  });
  context_.state.name_space.partitions().VisitBelow("/", [&](const Partition& partition) {
    if (!partition.HasQuotaLimits()) return;
    if (!NeedsPolls(partition)) {
      if (partition.quota->shard_usages().empty()) return;
      pb::ShardCommand removal;
      removal.mutable_quota()->mutable_shard_usages()->set_directory_id(partition.directory_id);
      return commands_.Run(removal, nullptr);
    }
    const QuotaPointer& quota = TrackQuota(partition);
    LogUsages(quota, *partition.quota);
    RequestRound(quota);
  });
}

void QuotaMonitor::LogUsages(const QuotaPointer& quota, const pb::QuotaState& state) {
  pb::ShardCommand command;
  pb::ShardUsages& usages = *command.mutable_quota()->mutable_shard_usages();
  usages.set_directory_id(quota->directory_id);
  *usages.mutable_usages() = quota->aggregator.SaveUsages();
  const auto serialize = [](const pb::ShardUsage& usage) { return usage.SerializeAsString(); };
  if (std::ranges::equal(usages.usages(), state.shard_usages(), {}, serialize, serialize) ||
      context_.node.space_level > SpaceLevel::kRemovalsOnly ||
      std::exchange(quota->is_logging_usages, true)) {
    return;
  }
  commands_.Run(command, [quota](const pb::ShardReply&) { quota->is_logging_usages = false; });
}

void QuotaMonitor::ReadQuota(const Partition& partition, ShardReplyCallback respond) {
  const QuotaPointer& quota = TrackQuota(partition);
  quota->readers.push_back({partition.prefix, partition.version, quota->aggregator.round() + 1,
                            context_.loop.Now(), std::move(respond)});
  HoldsWholeSubtree(partition) ? RequestRound(quota) : RequestEarlyRound(quota->directory_id);
}

bool QuotaMonitor::HasPendingRestriction(const Partition& partition) {
  return NeedsPolls(partition) && !TrackQuota(partition)->aggregator.IsRestrictionCurrent();
}

void QuotaMonitor::WaitForRestriction(const Partition& partition, Task done) {
  if (!HasPendingRestriction(partition)) return done();
  const QuotaPointer& quota = TrackQuota(partition);
  RIDGEWAY_COVER("quota.migration_waits_for_restriction");
  quota->readers.push_back(
      {.path = partition.prefix,
       .start_time = context_.loop.Now(),
       .respond = [done = std::move(done)](const pb::ShardReply&) mutable { done(); },
       .needs_usage = false});
  RequestRound(quota);
}

pb::Quota QuotaMonitor::DescribeQuota(const Partition& partition) const {
  pb::Quota quota = partition.DescribeQuota();
  const auto polled = quotas_.find(partition.directory_id);
  if (polled != quotas_.end() && !HoldsWholeSubtree(partition)) {
    // Not exact, because it lacks the writes since the last round.
    polled->second->aggregator.usage().CopyTo(*quota.mutable_usage());
  } else {
    *quota.mutable_usage() = partition.quota->usage();
    quota.set_is_exact(partition.quota->is_exact() && HoldsWholeSubtree(partition) &&
                       !FindLockConflict(context_.state, partition.prefix, LockScope::kSubtree));
  }
  return quota;
}

void QuotaMonitor::RequestRound(const QuotaPointer& quota) {
  quota->needs_round = true;
  if (!std::exchange(quota->is_queued, true)) queue_.push_back(quota);
  job_.Wake();
}

void QuotaMonitor::RequestEarlyRound(EntryId directory_id) {
  early_rounds_.push_back(directory_id);
  if (early_round_timer_.IsRunning()) return;
  early_round_timer_.Start(kEarlyRoundDelay, [this] {
    for (const EntryId id : std::exchange(early_rounds_, {})) {
      if (const auto quota = quotas_.find(id); quota != quotas_.end()) RequestRound(quota->second);
    }
  });
}

// An exact sum needs the replies of one round, so the next one overlaps it only if a poll is late.
bool QuotaMonitor::IsRoundInProgress(const PolledQuota& quota) const {
  return quota.round_poll_count > 0 &&
         context_.loop.Now() < quota.round_start_time + kMinRoundTimeout +
                                   kPollRoundTripCount * context_.node.caller.GetRoundTrip();
}

bool QuotaMonitor::RunSlice() {
  if (queue_.empty()) return false;
  const QuotaPointer quota = queue_.front();
  const auto current = quotas_.find(quota->directory_id);
  const Partition* partition = FindPartition(quota->directory_id);
  if (current != quotas_.end() && current->second == quota && partition != nullptr) {
    std::vector<ShardId>& shards = quota->unsent_polls;
    const bool needs_round = shards.empty() && std::exchange(quota->needs_round, false);
    if (needs_round && IsRoundInProgress(*quota)) {
      RequestEarlyRound(quota->directory_id);
    } else if (needs_round) {
      // A slow shard does not delay the use of the other replies.
      if (quota->aggregator.pending_poll_count() > 0) EvaluateReplies(*quota);
      const bool may_search = pending_poll_count_ < kMaxPendingPollCount;
      shards = quota->aggregator.StartRound(may_search ? context_.node.cluster.GetShardCount() : 0,
                                            context_.loop.Now());
      quota->round_start_time = context_.loop.Now();
      quota->round_poll_count = shards.size();
    }
    for (size_t count = 0; count < kPollsPerSlice && !shards.empty(); ++count) {
      SendPoll(quota, *partition, shards.back());
      shards.pop_back();
    }
    if (!shards.empty()) return true;
  }
  quota->is_queued = false;
  queue_.pop_front();
  return !queue_.empty();
}

void QuotaMonitor::SendPoll(const QuotaPointer& quota, const Partition& partition, ShardId shard) {
  pb::ShardRequest request;
  request.mutable_quota_poll()->set_path(partition.prefix);
  *request.mutable_quota_poll()->add_partitions() = partition.GetRoute(context_.state.shard());
  *request.mutable_quota_poll()->mutable_restriction() =
      MakeRestriction(context_.state, quota->aggregator, partition);
  request.mutable_quota_poll()->set_pauses_transfers(
      quota->aggregator.NeedsTransferPause(/*has_reader=*/!quota->readers.empty()));
  request.mutable_quota_poll()->set_base_checksum(quota->aggregator.GetBaseChecksum(shard));
  request.mutable_quota_poll()->set_exceeds_garbage_share(
      quota->aggregator.ExceedsGarbageShare() || reporter_.HasGarbageReport(partition.prefix));
  ++pending_poll_count_;
  ++context_.metrics.quota_poll_count;
  caller_.Call(shard, request, kPollTimeout,
               [this, weak_quota = std::weak_ptr(quota), shard,
                round = quota->aggregator.round()](const pb::ShardReply& reply) {
                 --pending_poll_count_;
                 const QuotaPointer polled = weak_quota.lock();
                 if (!polled) return;
                 if (round == polled->aggregator.round()) --polled->round_poll_count;
                 polled->aggregator.FinishPoll(
                     shard, reply.has_quota_poll() ? &reply.quota_poll() : nullptr);
                 if (polled->aggregator.pending_poll_count() == 0) EvaluateReplies(*polled);
               });
}

void QuotaMonitor::EvaluateReplies(PolledQuota& quota) {
  const Partition* partition = FindPartition(quota.directory_id);
  if (partition == nullptr) return;
  const TimePoint now = context_.loop.Now();
  const bool needs_early_round = quota.aggregator.SumReplies(now);
  for (Reader& reader : std::exchange(quota.readers, {})) {
    if (reader.path != partition->prefix) {
      reader.respond(CommandResult::FromOutcome(pb::ShardReply::CONFLICT, "the quota moved").reply);
      continue;
    }
    if (!reader.needs_usage) {
      if (quota.aggregator.IsRestrictionCurrent() || now >= reader.start_time + kPollTimeout) {
        reader.respond({});
      } else {
        quota.readers.push_back(std::move(reader));
      }
      continue;
    }
    // The directory may have had another path during the earlier rounds.
    if (std::exchange(reader.partition_version, partition->version) != partition->version) {
      reader.first_round = quota.aggregator.round() + 1;
    }
    const bool is_settled = quota.aggregator.IsSettledSince(reader.first_round);
    const bool is_exact = is_settled && quota.aggregator.IsSumAtomic();
    if (!is_exact && now < reader.start_time + (is_settled ? kAtomicSumTimeout : kMaxReadTime)) {
      quota.readers.push_back(std::move(reader));
      continue;
    }
    pb::ShardReply reply;
    *reply.mutable_quota() = DescribeQuota(*partition);
    reply.mutable_quota()->set_is_exact(is_exact);
    if (is_settled) quota.aggregator.usage().CopyTo(*reply.mutable_quota()->mutable_usage());
    reader.respond(reply);
  }
  if (needs_early_round || !quota.readers.empty()) RequestEarlyRound(quota.directory_id);
  if (!HasLimit(quota.aggregator.limits()) && quota.aggregator.IsSettledSince(0)) {
    pb::ShardCommand command;
    command.mutable_quota()->set_cleared_directory_id(quota.directory_id);
    commands_.Run(command, nullptr);
  }
}

}  // namespace ridgeway
