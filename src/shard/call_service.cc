#include "shard/call_service.h"

#include <fmt/format.h>

#include "base/coverage.h"
#include "base/path.h"
#include "shard/coordination/call_encoding.h"
#include "shard/coordination/memory_reservation.h"
#include "shard/coordination/status_resolver.h"
#include "shard/known_shards.h"
#include "shard/migration/hint_updater.h"
#include "shard/recovery/ownership.h"
#include "shard/state/change_recording.h"
#include "shard/state/redirect.h"
#include "shard/trash/purge.h"

namespace ridgeway {
namespace {

pb::ShardReply MakeAdminError(ErrorCode code, const std::string& message) {
  pb::ShardReply reply;
  reply.mutable_admin()->set_error(static_cast<uint32_t>(code));
  reply.mutable_admin()->set_message(message);
  return reply;
}

pb::ShardReply ToAdminReply(const pb::ShardReply& result) {
  if (result.outcome() != pb::ShardReply::OK) {
    const bool is_final = result.outcome() == pb::ShardReply::FAILED;
    return MakeAdminError(
        is_final ? static_cast<ErrorCode>(result.error()) : ErrorCode::kUnavailable,
        result.message());
  }
  pb::ShardReply reply;
  *reply.mutable_admin()->mutable_routes() = result.routes();
  return reply;
}

Coordinator::AdminCallback ToAdminCallback(ShardReplyCallback respond) {
  return [respond = std::move(respond)](const pb::ShardAdminReply& result) mutable {
    pb::ShardReply reply;
    *reply.mutable_admin() = result;
    respond(reply);
  };
}

void AddRemoteBoundaries(const Namespace& name_space, const Partition& partition,
                         std::string_view root_path, BoundaryList& remote_boundaries) {
  for (const auto& [relative_path, boundary] : partition.boundaries) {
    uint64_t local_hash_count = 0;
    for (const Partition* fragment :
         name_space.partitions().FindFragments(boundary.directory_id, HashRange())) {
      local_hash_count += uint64_t{fragment->range.last} - fragment->range.first + 1;
    }
    if (local_hash_count > kMaxNameHash) continue;
    const std::string path = JoinPath(partition.prefix, relative_path);
    pb::Boundary& remote = *remote_boundaries.Add();
    remote.set_relative_path(std::string(GetRelativePath(path, root_path)));
    remote.set_directory_id(boundary.directory_id);
  }
}

pb::ShardReply AnswerDescribe(const Namespace& name_space, const pb::DescribeRequest& request) {
  const std::string& path = request.path();
  pb::ShardReply reply;
  RouteList& routes = *reply.mutable_admin()->mutable_routes();
  for (const Partition* partition : name_space.partitions().FindBelow(path)) {
    if (request.lists_remote_boundaries()) {
      AddRemoteBoundaries(name_space, *partition, path,
                          *reply.mutable_admin()->mutable_remote_boundaries());
    }
    if (partition->prefix != path) continue;
    if (request.requires_no_export() && partition->outgoing.transaction != 0) {
      return MakeAdminError(ErrorCode::kUnavailable, "a migration of it is still running");
    }
    routes.Add(partition->GetRoute(name_space.shard()));
    if (!request.lists_boundaries()) continue;
    for (const auto& [relative_path, boundary] : partition->boundaries) {
      reply.mutable_admin()->add_boundary_paths(JoinPath(path, relative_path));
    }
  }
  return reply;
}

// Each logged cut counts toward the limit of partitions, so a repeated request could exceed it.
pb::SplitRequest OmitExistingCuts(const Namespace& name_space, const pb::SplitRequest& request) {
  pb::SplitRequest result;
  result.set_path(request.path());
  for (const NameHash hash : request.cut_hashes()) {
    const Partition* partition = name_space.partitions().FindByKey({request.path(), hash});
    const bool is_cut = partition != nullptr && partition->prefix == request.path() &&
                        partition->range.first == hash;
    if (!is_cut && name_space.Resolve({request.path(), hash}).owned()) result.add_cut_hashes(hash);
  }
  return result;
}

// The path whose entry's owner must apply `command`, or an empty view.
std::string_view GetRoutedPath(const pb::ShardCommand& command) {
  if (command.has_update_hints()) return command.update_hints().routes(0).prefix();
  return command.prepare().destination().path();
}

pb::ShardReply MakeOverloadedReply() {
  pb::ShardReply reply;
  reply.set_outcome(pb::ShardReply::CONFLICT);
  reply.set_is_overloaded(true);
  return reply;
}

pb::ShardReply MakeRedirect(const Namespace& name_space, const pb::ShardRequest& request) {
  pb::ShardReply reply;
  reply.set_outcome(pb::ShardReply::NOT_OWNER);
  AddRedirectRoutes(name_space,
                    GetEntryRouteKey(name_space.hash_seed(), GetRoutedPath(request.command())),
                    {request.route_directory_id(), request.route_hash()}, *reply.mutable_routes());
  return reply;
}

bool IsOptimistic(const pb::Intent& prepare) {
  return prepare.transaction().number() >= kMinOptimisticNumber;
}

// Returns the handover, to or from this shard, whose end decides where `prepare` belongs. Only an
// optimistic rename may wait for it: it has no source intent that the handover could wait for.
std::optional<Conflict> FindAwaitedHandover(const ShardState& state, const pb::Intent& prepare) {
  if (!IsOptimistic(prepare)) return std::nullopt;
  const uint64_t hash_seed = state.name_space.hash_seed();
  const RouteKey key = GetEntryRouteKey(hash_seed, prepare.destination().path());
  const Resolution resolution = state.name_space.Resolve(key);
  if (resolution.owned()) return FindHoldConflict(*resolution.partition);
  const pb::Intent* import = state.intents.FindPreparedImport(hash_seed, key);
  if (import == nullptr) return std::nullopt;
  return ImportConflict{import->id()};
}

// The other calls end work that holds locks, or protect data as the garbage settings and repairs
// do.
bool StartsLoggedWork(const pb::ShardRequest& request) {
  if (const pb::ShardAdminRequest& admin = request.admin(); request.has_admin()) {
    return !admin.has_describe() && !admin.has_list_quotas_after() && !admin.has_repair();
  }
  return request.command().has_prepare() || request.garbage().command().has_acknowledge() ||
         request.verification().has_begin() || request.quota().has_set() ||
         request.quota().has_clears();
}

std::string EncodeFullLogReply(const pb::ShardRequest& request, ShardId shard) {
  const std::string message = fmt::format("the disks of shard {} are full", shard);
  if (request.has_admin()) return MakeAdminError(ErrorCode::kNoSpace, message).SerializeAsString();
  if (!request.has_garbage()) {
    return CommandResult::FromError(ErrorCode::kNoSpace, message).reply.SerializeAsString();
  }
  pb::GarbageReply reply;
  reply.set_error(static_cast<uint32_t>(ErrorCode::kNoSpace));
  reply.set_message(message);
  return reply.SerializeAsString();
}

}  // namespace

ShardReplyCallback CallService::ToReplyCallback(raft::CallCallback respond) const {
  return
      [&state = context_.state, respond = std::move(respond)](const pb::ShardReply& reply) mutable {
        respond(std::string_view(SerializeWithFeatureVersion(reply, state)));
      };
}

void CallService::HandleCall(pb::ShardRequest request, raft::CallCallback respond) {
  commands_.RaiseFeatureVersion(request.feature_version());
  if (request.has_unanswered_writes_ms()) {
    return writes_.handover().OnReport(request, ToReplyCallback(std::move(respond)));
  }
  if (context_.node.space_level == SpaceLevel::kNoWrites && StartsLoggedWork(request)) {
    RIDGEWAY_COVER("shard.call_refused_for_log_space");
    return respond(std::string_view(EncodeFullLogReply(request, context_.state.shard())));
  }
  if (request.has_garbage()) return garbage_.HandleRequest(request.garbage(), std::move(respond));
  if (request.has_verification())
    return verification_.HandleRequest(request.verification(), ToReplyCallback(std::move(respond)));
  if (QuotaService::IsQuotaCall(request))
    return quotas_.HandleCall(request, ToReplyCallback(std::move(respond)));
  if (!request.has_command() && !request.has_purge_trash() &&
      (!request.has_admin() || request.admin().has_describe())) {
    // Only a leader knows its open transactions, so the read must not outlive the leadership.
    return read_barrier_.Wait(guard_.Wrap(
        [this, request = std::move(request), respond = std::move(respond)](bool confirmed) mutable {
          if (!confirmed || !context_.group.IsLeader()) {
            return respond(Status(ErrorCode::kUnavailable, "the leader changed"));
          }
          if (request.has_rename_query()) {
            return writes_.rename_probe().AnswerProbe(
                request, context_.loop.Now() + GetPrepareTimeout(context_) / 4,
                ToReplyCallback(std::move(respond)));
          }
          ToReplyCallback(std::move(respond))(AnswerRead(request));
        }));
  }
  ShardReplyCallback send_reply = ToReplyCallback(std::move(respond));
  if (request.has_purge_trash()) {
    return PurgeTrash(context_, commands_, coordinator_, request.purge_trash(),
                      std::move(send_reply));
  }
  request.has_admin() ? HandleAdminCommand(request.admin(), std::move(send_reply))
                      : HandleCommand(std::move(request), std::move(send_reply));
}

pb::ShardReply CallService::AnswerRead(const pb::ShardRequest& request) const {
  const ShardState& state = context_.state;
  if (request.has_status()) return AnswerStatusQuery(state, renames_, request.status());
  if (request.has_locate()) {
    pb::ShardReply reply = AnswerLocate(state.name_space, request.locate());
    DescribeEmptiness(state, reply);
    return reply;
  }
  pb::ShardReply reply;
  if (request.admin().describe().lists_ownership()) {
    *reply.mutable_admin() = DescribeOwnership(context_);
    return reply;
  }
  if (request.has_admin()) return AnswerDescribe(state.name_space, request.admin().describe());
  DescribeSubtree(state.name_space, request.probe_prefix(), reply);
  if (const pb::Intent* lock =
          state.intents.FindConflict(request.probe_prefix(), LockScope::kPath, {})) {
    reply.set_id(lock->id());
    if (IsRootPath(request.probe_prefix())) DescribeChangePosition(state, reply);
  }
  return reply;
}

void CallService::HandleCommand(pb::ShardRequest request, ShardReplyCallback respond) {
  const pb::ShardCommand& command = request.command();
  // No boundary leads to a shard that has only trash.
  if (const ShardId shard_count = command.prepare().subtree().shard_count();
      shard_count != 0 && shard_count < FindMaxKnownShard(context_)) {
    return respond(CommandResult::FromOutcome(pb::ShardReply::CONFLICT).reply);
  }
  if (GetRoutedPath(command).empty()) {
    if (const auto refusal = ReserveMemory(context_, request)) return respond(*refusal);
    if (request.yields_to_handovers()) return commands_.RunYieldingPin(command, std::move(respond));
    return commands_.Run(command, std::move(respond));
  }
  if (command.prepare().has_destination()) observe_rename_(GetRoutedPath(command));
  // Any other command belongs to work that already holds locks, or to a migration.
  const bool needs_admission = IsOptimistic(command.prepare());
  RouteCommand(std::make_unique<pb::ShardRequest>(std::move(request)), needs_admission,
               std::move(respond));
}

void CallService::RouteCommand(std::unique_ptr<pb::ShardRequest> request, bool needs_admission,
                               ShardReplyCallback respond) {
  const pb::ShardCommand& command = request->command();
  const std::string_view path = GetRoutedPath(command);
  // Waiting here could deadlock with the barrier's owner, which may wait for this source intent.
  if (conflicts_.IsBlocked(path)) {
    return respond(CommandResult::FromOutcome(pb::ShardReply::CONFLICT).reply);
  }
  if (std::optional<Conflict> handover = FindAwaitedHandover(context_.state, command.prepare())) {
    RIDGEWAY_COVER("shard.prepare_waits_for_handover");
    auto resume = [this, request = std::move(request),
                   respond = std::move(respond)](bool timed_out) mutable {
      if (timed_out) return respond(MakeOverloadedReply());
      RouteCommand(std::move(request), /*needs_admission=*/true, std::move(respond));
    };
    return conflicts_.Wait(std::move(*handover), context_.loop.Now() + kMaxPrepareTimeout,
                           std::move(resume));
  }

  const Namespace& name_space = context_.state.name_space;
  // A redirect is only a hint, so it needs no log entry.
  if (!name_space.Resolve(GetEntryRouteKey(name_space.hash_seed(), path)).owned()) {
    return respond(MakeRedirect(name_space, *request));
  }
  if (const Duration delay = quotas_.reporter().GetTransferDelay(command.prepare().destination());
      delay > 0ns) {
    context_.loop.StartTimer(
        delay, guard_.Wrap([this, needs_admission, request = std::move(request),
                            respond = std::move(respond)]() mutable {
          RouteCommand(std::move(request), needs_admission, std::move(respond));
        }));
    return;
  }
  if (needs_admission) {
    const size_t bytes = request->ByteSizeLong();
    auto resume = [this, request = std::move(request),
                   respond = std::move(respond)](bool is_admitted) mutable {
      if (!is_admitted) return respond(MakeOverloadedReply());
      RouteCommand(std::move(request), /*needs_admission=*/false, std::move(respond));
    };
    return writes_.AdmitCommand(path, bytes, std::move(resume));
  }
  if (quotas_.reporter().ExceedsGarbageShare(command.prepare().destination())) {
    return respond(CommandResult::FromError(ErrorCode::kNoSpace).reply);
  }
  if (const std::string quota_path = quotas_.admission().TryAdmit(command.prepare().destination());
      !quota_path.empty()) {
    auto resume = [this, request = std::move(request),
                   respond = std::move(respond)](const pb::ShardReply* refusal) mutable {
      if (refusal != nullptr) return respond(*refusal);
      RouteCommand(std::move(request), /*needs_admission=*/false, std::move(respond));
    };
    return quotas_.admission().QueryOwner(quota_path, std::move(resume));
  }
  if (const auto refusal = ReserveMemory(context_, *request)) return respond(*refusal);
  auto on_applied = [this, request = std::move(request),
                     respond = std::move(respond)](const pb::ShardReply& reply) mutable {
    if (reply.outcome() == pb::ShardReply::NOT_OWNER) {
      return respond(MakeRedirect(context_.state.name_space, *request));
    }
    // A hold may have preceded the command in the log.
    if (reply.outcome() == pb::ShardReply::CONFLICT &&
        FindAwaitedHandover(context_.state, request->command().prepare())) {
      return RouteCommand(std::move(request), /*needs_admission=*/false, std::move(respond));
    }
    if (reply.outcome() == pb::ShardReply::OK) {
      writes_.rename_probe().RecordChange(GetRoutedPath(request->command()));
    }
    quotas_.reporter().RecordTransfer(request->command().prepare().destination());
    respond(reply);
  };
  IsOptimistic(command.prepare()) ? prepares_.RunPrepare(command, std::move(on_applied))
                                  : commands_.Run(command, std::move(on_applied));
}

void CallService::HandleAdminCommand(const pb::ShardAdminRequest& request,
                                     ShardReplyCallback respond) {
  if (request.has_migrate()) return Migrate(request.migrate(), request.stamp(), std::move(respond));
  if (request.has_begin_cut()) return BeginCut(request.begin_cut(), std::move(respond));
  if (request.has_raise_change_feed_epoch())
    return RaiseChangeFeedEpoch(request.raise_change_feed_epoch(), std::move(respond));
  pb::ShardCommand command;
  *command.mutable_stamp() = request.stamp();
  if (request.has_merge()) {
    *command.mutable_merge() = request.merge();
  } else if (request.has_repair()) {
    *command.mutable_repair() = request.repair();
  } else if (request.has_take_offline()) {
    command = CreateOfflineCommand(context_);
  } else if (request.has_raise_id_base()) {
    command.set_raise_id_base(request.raise_id_base());
  } else if (IsCanonicalPath(request.split().path())) {
    *command.mutable_split() = OmitExistingCuts(context_.state.name_space, request.split());
    const uint64_t prefix_bytes = command.split().cut_hashes_size() * command.split().path().size();
    if (!TryReserveRouteMemory(context_.node, prefix_bytes)) {
      return respond(MakeAdminError(
          ErrorCode::kNoSpace,
          fmt::format("a node has no memory for {} more bytes of route prefixes", prefix_bytes)));
    }
    command.mutable_split()->set_keeps_boundary(true);
    command.mutable_split()->set_is_version_5(true);
  } else {
    return respond(MakeAdminError(
        ErrorCode::kInvalidArgument,
        fmt::format("path {} is not in canonical form", QuoteText(request.split().path()))));
  }
  commands_.Run(command, [respond = std::move(respond)](const pb::ShardReply& result) mutable {
    respond(ToAdminReply(result));
  });
}

void CallService::RaiseChangeFeedEpoch(uint64_t epoch, ShardReplyCallback respond) {
  // The cluster's version has risen, or the command would not have sent the request.
  if (context_.state.feature_version < kChangeFeedFeatureVersion)
    return respond(MakeAdminError(ErrorCode::kUnavailable, "its feature version has yet to rise"));
  pb::ShardCommand command;
  command.set_raise_change_feed_epoch(epoch);
  if (context_.state.feature_version >= kFeedHistoryFeatureVersion)
    command.set_change_feed_seed(context_.loop.GenerateRandom());
  commands_.Run(command,
                [this, respond = std::move(respond)](const pb::ShardReply& result) mutable {
                  pb::ShardReply reply = ToAdminReply(result);
                  reply.mutable_admin()->set_change_feed_epoch(context_.state.changes.epoch());
                  respond(reply);
                });
}

void CallService::Migrate(const pb::MigrateRequest& request, const pb::ChangeStamp& stamp,
                          ShardReplyCallback respond) {
  if (request.destination() < kFirstShard || request.destination() > kMaxShard) {
    return respond(MakeAdminError(ErrorCode::kInvalidArgument,
                                  fmt::format("{} is not a shard id", request.destination())));
  }
  pb::ShardCommand command;
  *command.mutable_stamp() = stamp;
  *command.mutable_begin_export() = request;
  command.mutable_begin_export()->set_purpose(pb::MigrateRequest::PLACEMENT);
  auto on_begun = [this, respond = std::move(respond)](const pb::ShardReply& begun) mutable {
    if (begun.id() == 0) return respond(ToAdminReply(begun));
    coordinator_.JoinMigration(begun.id(), ToAdminCallback(std::move(respond)));
  };
  quotas_.AdmitMigration(request, [this, command, on_begun = std::move(on_begun)]() mutable {
    commands_.Run(command, std::move(on_begun));
  });
}

void CallService::BeginCut(const pb::BeginCutRequest& request, ShardReplyCallback respond) {
  if (request.shard_count() < kFirstShard || request.shard_count() > kMaxShard) {
    return respond(MakeAdminError(ErrorCode::kInvalidArgument,
                                  fmt::format("{} is not a shard count", request.shard_count())));
  }
  if (request.verifies_garbage() && context_.state.feature_version < kVerifiedGarbageFeatureVersion)
    return respond(MakeAdminError(ErrorCode::kUnavailable, "its feature version has yet to rise"));
  if (request.has_scan_owner() &&
      !HasScanSlot(waiting_scan_owners_.count(request.scan_owner()), waiting_scan_owners_.size()))
    return respond(MakeAdminError(ErrorCode::kUnavailable, "too many scans wait for their cuts"));
  Task begin_cut = [this, request, respond = std::move(respond)]() mutable {
    pb::ShardCommand command;
    *command.mutable_begin_cut() = request;
    commands_.Run(command,
                  [this, request, respond = std::move(respond)](const auto& begun) mutable {
                    coordinator_.StartCut(begun.id(), request, ToAdminCallback(std::move(respond)));
                  });
  };
  if (!request.has_scan_owner()) return begin_cut();
  scan_cuts_.Submit([this, owner = waiting_scan_owners_.insert(request.scan_owner()),
                     begin_cut = std::move(begin_cut)]() mutable {
    waiting_scan_owners_.erase(owner);
    begin_cut();
  });
}

}  // namespace ridgeway
