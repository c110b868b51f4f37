#include "shard/quota/quota_service.h"

#include "base/path.h"
#include "namespace/quota.h"
#include "protocol/change_history.h"
#include "shard/coordination/memory_reservation.h"
#include "shard/state/redirect.h"

namespace ridgeway {
namespace {

constexpr Duration kTickInterval = 250ms;
constexpr Duration kForwardTimeout = 4s;
constexpr Duration kMaxLockWaitTime = 150ms;

pb::ShardReply IssueStamp(const ShardState& state, const pb::QuotaRequest& request,
                          const Resolution& directory) {
  if (request.has_set() && !HasRoomForQuota(state.name_space, request.path())) {
    return CommandResult::FromError(ErrorCode::kNoSpace, "the shard has too many partitions").reply;
  }
  pb::ShardReply reply;
  pb::ChangeStamp& stamp = *reply.mutable_stamp() = request.stamp();
  stamp.set_sequence(GetNextSequence(state.quota_changes));
  stamp.set_shard(state.shard());
  stamp.set_partition_directory_id(directory.partition->directory_id);
  stamp.set_partition_version(directory.partition->version);
  stamp.set_directory_id(directory.directory_id);
  return reply;
}

}  // namespace

void CountQuotas(const Namespace& name_space, pb::ShardSummary& summary) {
  if (!name_space.may_have_quota_states()) return;
  name_space.partitions().VisitBelow("/", [&](const Partition& partition) {
    if (!partition.quota || !HasLimit(partition.quota->limits())) return;
    summary.set_quota_count(summary.quota_count() + 1);
    if (CheckQuota(partition, {1, 1},
                   IsRootPath(partition.prefix) ? "" : GetParentPath(partition.prefix)) !=
        ErrorCode::kOk) {
      summary.set_full_quota_count(summary.full_quota_count() + 1);
    }
  });
}

QuotaService::QuotaService(const ShardContext& context, ReadBarrier& read_barrier,
                           CommandRunner& commands)
    : context_(context),
      read_barrier_(read_barrier),
      commands_(commands),
      caller_(context),
      counter_(context, commands),
      reporter_(context, commands, counter_),
      restrictions_(context, commands),
      monitor_(context, commands, reporter_),
      timer_(context.loop) {
  ScheduleTick();
}

void QuotaService::ScheduleTick() {
  const ShardState& state = context_.state;
  const bool has_work =
      state.name_space.may_have_quota_states() || !state.garbage_attribution.empty();
  if (has_work && !timer_.IsRunning()) timer_.Start(kTickInterval, [this] { Tick(); });
}

void QuotaService::Tick() {
  restrictions_.QuerySilentQuotas();
  reporter_.RemoveExpiredStates();
  counter_.StartCount();
  monitor_.StartRounds();
  garbage_shares_.SendReports();
  if (!context_.state.garbage_attribution.empty()) ScheduleTick();
  context_.state.name_space.partitions().VisitBelow("/", [this](const Partition& partition) {
    if (partition.quota) ScheduleTick();
  });
}

void QuotaService::HandleCall(const pb::ShardRequest& request, ShardReplyCallback respond) {
  if (request.has_quota()) return ForwardRequest(request.quota(), std::move(respond));
  read_barrier_.Wait(
      guard_.Wrap([this, request, respond = std::move(respond)](bool is_confirmed) mutable {
        // Without a reply, the caller looks for the leader again.
        if (!is_confirmed) return;
        if (request.has_admin()) return respond(ListQuotas(request.admin().list_quotas_after()));
        request.has_quota_poll()
            ? ServePoll(request.quota_poll(), std::move(respond))
            : ServeRequest(request, context_.loop.Now() + kMaxLockWaitTime, std::move(respond));
      }));
}

void QuotaService::AdmitMigration(const pb::MigrateRequest& request, Task done) {
  const Partition* partition = context_.state.name_space.partitions().FindByDirectory(
      request.directory_id(), request.first_hash());
  if (partition == nullptr || !partition->HasQuotaLimits() || IsTrashPath(partition->prefix) ||
      partition->outgoing.transaction != 0) {
    return done();
  }
  monitor_.WaitForRestriction(*partition, std::move(done));
}

bool QuotaService::HasPendingRestriction(std::string_view path) {
  const Partition* partition = context_.state.name_space.partitions().FindByKey({path, 0});
  return partition != nullptr && partition->prefix == path && partition->HasQuotaLimits() &&
         !IsTrashPath(path) && monitor_.HasPendingRestriction(*partition);
}

pb::ShardReply QuotaService::ListQuotas(const std::string& previous_path) const {
  pb::ShardReply reply;
  for (const Partition* partition :
       context_.state.name_space.partitions().ListQuotas(previous_path)) {
    *reply.mutable_admin()->add_quotas() = monitor_.DescribeQuota(*partition);
  }
  reply.mutable_admin()->set_migration_count(context_.state.counters.migrations());
  if (!previous_path.empty()) return reply;
  for (const auto& [id, intent] : context_.state.intents.intents()) {
    const pb::Partition& prepared = intent.staged().prepared();
    if (!HasLimit(prepared.quota().limits())) continue;
    pb::Quota& quota = *reply.mutable_admin()->add_imported_quotas();
    quota.set_path(prepared.route().prefix());
    *quota.mutable_limits() = prepared.quota().limits();
    *quota.mutable_usage() = prepared.quota().usage();
  }
  return reply;
}

void QuotaService::ForwardRequest(const pb::QuotaRequest& request, ShardReplyCallback respond) {
  pb::ShardRequest routed;
  *routed.mutable_routed_quota() = request;
  caller_.CallKeyOwner(
      {request.path(), 0}, std::move(routed), kForwardTimeout,
      [respond = std::move(respond)](ShardId, const auto& reply) mutable { respond(reply); });
}

void QuotaService::ServePoll(const pb::QuotaPoll& poll, ShardReplyCallback respond) {
  bool has_partition = false;
  context_.state.name_space.partitions().VisitBelow(
      poll.path(), [&](const Partition&) { has_partition = true; });
  if (!has_partition) {
    pb::ShardReply reply;
    context_.state.handovers.AddHandovers(poll, context_.state.intents,
                                          *reply.mutable_quota_poll());
    return respond(reply);
  }
  restrictions_.HandlePoll(poll, [this, poll, respond = std::move(respond)]() mutable {
    reporter_.HandlePoll(poll, std::move(respond));
  });
}

void QuotaService::ServeRequest(const pb::ShardRequest& request, TimePoint deadline,
                                ShardReplyCallback respond) {
  const pb::QuotaRequest& quota = request.routed_quota();
  if (quota.stamp().sequence() != 0) return ChangeLimits(quota, std::move(respond));
  if (quota.has_stamp()) commands_.conflicts().PauseUpdates(quota.path(), quota.stamp().id());
  const Namespace& name_space = context_.state.name_space;
  const RouteKey key{quota.path(), 0};
  if (auto conflict = FindLockConflict(context_.state, quota.path(), LockScope::kPath)) {
    auto resume = [this, request, deadline, refusal = CommandResult::FromConflict(*conflict).reply,
                   respond = std::move(respond)](bool timed_out) mutable {
      timed_out ? respond(refusal) : ServeRequest(request, deadline, std::move(respond));
    };
    return commands_.conflicts().Wait(*std::move(conflict), deadline,
                                      guard_.Wrap(std::move(resume)));
  }
  const Resolution directory = name_space.Resolve(key);
  if (!directory.owned()) {
    pb::ShardReply redirect = CommandResult::FromOutcome(pb::ShardReply::NOT_OWNER).reply;
    AddRedirectRoutes(name_space, key, {request.route_directory_id(), request.route_hash()},
                      *redirect.mutable_routes());
    return respond(redirect);
  }
  if (!directory.found()) {
    return respond(CommandResult::FromError(directory.error, "not an existing directory").reply);
  }
  if (request.reports_garbage_share()) {
    if (FindQuotaPartition(quota.path()) == nullptr) {
      return respond(
          CommandResult::FromError(ErrorCode::kNotFound, "the directory has no quota").reply);
    }
    reporter_.RecordGarbageReport(quota.path());
    return respond({});
  }
  if (quota.reads_restriction()) {
    pb::ShardReply reply;
    if (const Partition* partition = FindQuotaPartition(quota.path())) {
      *reply.mutable_quota()->mutable_restriction() = monitor_.GetRestriction(*partition);
    }
    return respond(reply);
  }
  if (quota.has_set() && directory.partition->prefix != quota.path() &&
      !TryReserveRouteMemory(context_.node, quota.path().size())) {
    return respond(CommandResult::FromError(ErrorCode::kNoSpace,
                                            "a node has no memory for the route of the directory")
                       .reply);
  }
  if (quota.has_stamp()) return respond(IssueStamp(context_.state, quota, directory));
  if (!quota.has_set() && (!quota.has_clears() || FindQuotaPartition(quota.path()) == nullptr)) {
    return ReadQuota(quota.path(), std::move(respond));
  }
  ChangeLimits(quota, std::move(respond));
}

void QuotaService::ChangeLimits(const pb::QuotaRequest& quota, ShardReplyCallback respond) {
  pb::ShardCommand command;
  *command.mutable_quota()->mutable_request() = quota;
  commands_.Run(command, [this, path = quota.path(), stamp_id = quota.stamp().id(),
                          respond = std::move(respond)](const pb::ShardReply& reply) mutable {
    commands_.conflicts().ResumeUpdates(stamp_id);
    reply.outcome() == pb::ShardReply::OK && !reply.has_stamp()
        ? ReadQuota(path, std::move(respond))
        : respond(reply);
  });
}

void QuotaService::ReadQuota(const std::string& path, ShardReplyCallback respond) {
  const Partition* partition = FindQuotaPartition(path);
  if (partition == nullptr) return respond({});
  counter_.StartCount();
  monitor_.ReadQuota(*partition, std::move(respond));
}

const Partition* QuotaService::FindQuotaPartition(std::string_view path) const {
  const Partition* partition = context_.state.name_space.partitions().FindByKey({path, 0});
  return partition != nullptr && partition->prefix == path && partition->HasQuotaLimits()
             ? partition
             : nullptr;
}

}  // namespace ridgeway
