#include "node/control/control_service.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/coverage.h"
#include "base/errors.h"
#include "base/path.h"
#include "controller/security_state.h"
#include "node/control/admin_events.h"
#include "node/control/cluster_status.h"
#include "node/control/frame_replies.h"
#include "node/control/garbage_gateway.h"
#include "node/control/ordered_steps.h"
#include "node/control/quota_gateway.h"
#include "node/control/revocation_query.h"
#include "node/control/route_service.h"
#include "node/control/scan_gateway.h"
#include "node/dashboard/dashboard.h"
#include "node/reporting/top_report.h"
#include "node/rpc/controller_call.h"
#include "protocol/change_history.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxActiveRequestCount = 1024;
constexpr size_t kMaxPayloadBytes = kMaxStreamFrameBytes - 64;  // Leaves room for the reply header.
constexpr Duration kDefaultTimeout = 10s;
constexpr Duration kSecurityStateTimeout = 3s;
constexpr Duration kQueryInterval = 20ms;
constexpr Duration kMapFetchTimeout = 200ms;
constexpr Duration kMapPollInterval = 5ms;

// The cost of these grows with the cluster, and a monitoring script can repeat them at any rate.
bool IsCostlyQuery(const pb::ControlRequest& request) {
  return request.has_status() || request.has_top() || request.has_list_routes() ||
         request.has_events();
}

// The node gives up a little before the client does, so that the client sees the reason.
Duration GetTimeout(const Request& request) {
  if (request.timeout_ms == 0) return kDefaultTimeout;
  const Duration timeout = std::chrono::milliseconds(request.timeout_ms);
  return timeout - std::min<Duration>(timeout / 10, 200ms);
}

// Returns the canonical path of a migration, a split or a merge. Fails for any other request.
Result<std::string> GetChangedPath(const pb::ControlRequest& request) {
  // A rename can take the path of a nested partition above kMaxPathBytes.
  if (IsCanonicalPath(request.migrate().path())) return request.migrate().path();
  return NormalizePath(request.has_migrate() ? request.migrate().path()
                       : request.has_split() ? request.split().path()
                                             : request.merge().path());
}

Status MakeMissingShardError(ShardId shard) {
  return Status(ErrorCode::kNotFound, fmt::format("the cluster has no shard {}", shard));
}

std::string SerializeReply(const pb::ControlReply& reply, const Principal& recipient) {
  if (!reply.has_status()) return reply.SerializeAsString();
  pb::ControlReply bound_reply = reply;
  for (pb::NodeStatus& node : *bound_reply.mutable_status()->mutable_nodes()) {
    node.mutable_process()->set_dashboard_url(
        Dashboard::BindUrl(node.process().dashboard_url(), recipient));
  }
  return bound_reply.SerializeAsString();
}

// Returns nothing if `principal` may not send `request`. Of a sender without the admin role, it
// keeps only the fields that the operation needs.
std::optional<pb::ControlRequest> AuthorizeRequest(const Principal& principal,
                                                   pb::ControlRequest request) {
  if (principal.role == Role::kAdmin) {
    if (request.ByteSizeLong() > 0) request.set_credential(principal.name);
    return request;
  }
  if (request.has_garbage()) return AuthorizeGarbageRequest(principal, request.garbage());
  if (!MayReadQuota(principal, request)) return AuthorizeScanRequest(principal, request);
  pb::ControlRequest quota_read;
  quota_read.mutable_quota()->set_path(request.quota().path());
  return quota_read;
}

// Returns a callback that passes its result to `done` as the field `get_field` of a ControlReply.
template <typename Reply, typename Callback>
auto WrapReply(Reply* (pb::ControlReply::*get_field)(), Callback done) {
  return [get_field, done = std::move(done)](Result<Reply> result) mutable {
    if (!result.ok()) return done(result.status());
    pb::ControlReply reply;
    *(reply.*get_field)() = *std::move(result);
    done(std::move(reply));
  };
}

}  // namespace

ControlService::ControlService(EventLoop& loop, const Dependencies& dependencies)
    : loop_(loop),
      dependencies_(dependencies),
      queries_(loop, kQueryInterval),
      change_feed_(loop, {dependencies.copy, dependencies.executor, dependencies.replicas,
                          dependencies.cluster_id}) {}

void ControlService::HandleFrame(const ClientOrigin& origin, std::string_view frame) {
  ByteReader reader(frame);
  Request frame_request;
  if (!DecodeRequest(reader, frame_request)) return;
  const uint64_t id = frame_request.request_id;
  // A parsed message can take 24 times its encoded size.
  if (origin.principal->role != Role::kAdmin && frame.size() > kMaxRequestFrameBytes) {
    return Respond(
        origin, id,
        Status(ErrorCode::kPermissionDenied,
               fmt::format("a control request of more than {} bytes needs the admin role",
                           kMaxRequestFrameBytes)));
  }
  pb::ControlRequest request;
  if (frame_request.operation != Operation::kControl ||
      !request.ParseFromArray(frame_request.payload.data(), frame_request.payload.size())) {
    return Respond(origin, id, Status(ErrorCode::kInvalidArgument, "malformed control request"));
  }
  const Principal& principal = *origin.principal;
  if (request.has_route_query()) {
    ++route_query_count_;
    Respond(origin, id, AnswerRouteQuery(dependencies_.copy, principal, request.route_query()));
  } else if (request.has_locate()) {
    Respond(origin, id, LocatePath(dependencies_.copy, principal, request.locate()));
  } else if (const std::optional<pb::ControlRequest> authorized =
                 AuthorizeRequest(principal, std::move(request));
             !authorized) {
    Respond(origin, id,
            Status(ErrorCode::kPermissionDenied,
                   fmt::format("credential {} lacks the admin role", QuoteText(principal.name))));
  } else if (origin.connection_id == 0) {
    Respond(origin, id, Status(ErrorCode::kInvalidArgument, "an admin request must use TCP"));
  } else {
    StartAdminRequest(origin, frame_request, *authorized);
  }
}

void ControlService::StartAdminRequest(const ClientOrigin& origin, const Request& frame_request,
                                       const pb::ControlRequest& request) {
  const std::pair key(origin.connection_id, frame_request.request_id);
  absl::erase_if(active_requests_,
                 [](const auto& active) { return active.second.lifetime.expired(); });
  if (active_requests_.contains(key)) return;  // A retransmission.
  if (dependencies_.copy.map().version() == 0) {
    return Respond(origin, key.second,
                   Status(ErrorCode::kUnavailable, "this node has no cluster map yet"));
  }
  // Readers of quotas, scans and garbage queues must not lock out the administrators.
  const size_t max_count =
      kMaxActiveRequestCount / (origin.principal->role == Role::kAdmin ? 1 : 2);
  // The requests for one shard, which may be down, take at most half of what the others leave.
  const ShardId shard =
      request.has_quota()
          ? FindQuotaShard(dependencies_.copy,
                           IsCanonicalPath(request.quota().path()) ? request.quota().path() : "/")
          : std::max(request.relay().shard(), request.read_changes().shard());
  const size_t shard_request_count =
      shard == 0 ? 0 : std::ranges::count_if(active_requests_, [shard](const auto& active) {
        return active.second.shard == shard;
      });
  if (active_requests_.size() + shard_request_count >= max_count ||
      (IsCostlyQuery(request) && queries_.IsFull())) {
    return Respond(origin, key.second,
                   Status(ErrorCode::kUnavailable, fmt::format("{} admin requests are in progress",
                                                               active_requests_.size())));
  }
  const auto lifetime = std::make_shared<bool>();
  active_requests_[key] = {shard, lifetime};
  // A reader repeats its request, unless it has exited.
  const bool reads_quota = request.has_quota() && GetChangeKind(request) == ChangeKind::kNone;
  const Duration timeout =
      std::min(GetTimeout(frame_request), reads_quota ? kDefaultTimeout : Duration::max());
  Task run = [this, origin, key, request, timeout, lifetime] {
    auto done = [this, origin, key, request, lifetime](const Result<pb::ControlReply>& result) {
      if (const auto event = MakeAdminEvent(request, result, dependencies_.copy))
        dependencies_.events.RecordEvent(*event);
      active_requests_.erase(key);
      Respond(origin, key.second, result);
    };
    GetChangeKind(request) == ChangeKind::kShardSteps
        ? OrderShardSteps(request, timeout, std::move(done))
        : RunAdminRequest(request, timeout, std::move(done));
  };
  if (!NeedsRevocationQuery(dependencies_.copy.map(), dependencies_.local_node, request))
    return IsCostlyQuery(request) ? queries_.Submit(std::move(run)) : run();
  auto on_checked = [this, origin, key, is_costly = IsCostlyQuery(request),
                     run = std::move(run)](const Status& status) mutable {
    if (!status.ok()) return Respond(origin, key.second, status);
    is_costly ? queries_.Submit(std::move(run)) : run();
  };
  QueryRevocation(dependencies_.caller, dependencies_.map_relay.fork_detector().GetLocalLineage(),
                  *origin.principal, timeout, guard_.Wrap(std::move(on_checked)));
}

void ControlService::OrderShardSteps(const pb::ControlRequest& request, Duration timeout,
                                     DoneCallback done) {
  auto run_steps = [this, request = pb::ControlRequest(request)](const pb::ChangeStamp& stamp,
                                                                 Duration remaining,
                                                                 DoneCallback finish) mutable {
    *request.mutable_stamp() = stamp;
    if (request.has_garbage()) *request.mutable_garbage()->mutable_stamp() = stamp;
    RunAdminRequest(request, remaining, std::move(finish));
  };
  auto add_routes = [this, path = GetChangedPath(request),
                     done = std::move(done)](const Result<pb::ControlReply>& result) mutable {
    if (!path.ok() || !result.ok() || result->kind_case() != pb::ControlReply::KIND_NOT_SET) {
      return done(result);
    }
    // Another copy has completed the change.
    const std::vector<pb::Route> routes = dependencies_.copy.route_table().FindFragments(*path);
    pb::ControlReply reply;
    reply.mutable_partition_change()->mutable_routes()->Add(routes.begin(), routes.end());
    done(reply);
  };
  RunOrderedSteps(loop_, dependencies_.caller, CreateControllerCall(request), timeout,
                  std::move(run_steps), std::move(add_routes));
}

void ControlService::RunAdminRequest(const pb::ControlRequest& request, Duration timeout,
                                     DoneCallback done) {
  const GarbageGateway garbage{loop_, dependencies_.caller, dependencies_.copy,
                               dependencies_.copy.GetShardCount(), dependencies_.cluster_id};
  if (const ShardId shard = std::max(request.relay().shard(), request.migrate().destination());
      shard > garbage.shard_count) {
    const Status error = request.has_relay() ? MakeMissingShardError(shard)
                                             : MakeDestinationError(shard, garbage.shard_count);
    return garbage.ConfirmShardCount([error, done = std::move(done)](const auto& result) mutable {
      done(result.ok() ? error : result.status());
    });
  }
  switch (request.kind_case()) {
    case pb::ControlRequest::kStatus:
      return GetStatus(timeout, std::move(done));
    case pb::ControlRequest::kTop:
      return GetTop(timeout, std::move(done));
    case pb::ControlRequest::kListRoutes:
      return done(ListRoutes(dependencies_.copy, request.list_routes()));
    case pb::ControlRequest::kGetSecurityState:
      return FetchSecurityState(timeout, std::move(done));
    case pb::ControlRequest::kRelay:
      return RelayToShard(request.relay(), request.stamp(), timeout, std::move(done));
    case pb::ControlRequest::kGarbage:
      return garbage.ForwardRequest(request.garbage(), std::move(done));
    case pb::ControlRequest::kReadGarbage:
      return garbage.ReadBatch(request.read_garbage(), timeout,
                               WithholdGarbageDuringConflict(std::move(done)));
    case pb::ControlRequest::kAcknowledgeGarbage:
      return garbage.AcknowledgeBatch(request.acknowledge_garbage(), std::move(done));
    case pb::ControlRequest::kQuota:
      return QuotaGateway{loop_, dependencies_.caller, dependencies_.copy, dependencies_.executor}
          .ServeRequest(request, timeout, std::move(done));
    case pb::ControlRequest::kRecordRestore:
      return done(pb::ControlReply());
    case pb::ControlRequest::kBeginScan:
      return ScanGateway{loop_, dependencies_.copy, dependencies_.executor}.BeginScan(
          request.begin_scan(), request.credential(), timeout, std::move(done));
    case pb::ControlRequest::kGetChangeCursor:
      return change_feed_.GetCursor(timeout, std::move(done));
    case pb::ControlRequest::kReadChanges:
      return change_feed_.ReadChanges(request.read_changes(), timeout, std::move(done));
    case pb::ControlRequest::kCut:
      return ReadCut(request.cut(), std::move(done));
    case pb::ControlRequest::kScrub:
      return WrapReply(&pb::ControlReply::mutable_scrub,
                       std::move(done))(dependencies_.scrubber->HandleRequest(request.scrub()));
    case pb::ControlRequest::kProbeReplica:
      return done(dependencies_.reformer.ProbeReplica(request.probe_replica()));
    case pb::ControlRequest::kReformGroup:
      return done(dependencies_.reformer.ReformGroup(request.reform_group()));
    case pb::ControlRequest::kMigrate:
    case pb::ControlRequest::kSplit:
    case pb::ControlRequest::kMerge:
      return ChangePartitions(request, timeout, std::move(done));
    default:
      return ForwardToController(request, timeout, std::move(done));
  }
}

// The local map may lag: a removed node gets no updates, and fetches them only after its reports.
// The second collection includes the nodes that only the newer map has.
void ControlService::CollectReports(ReportCollector::Detail detail, Duration timeout,
                                    ReportCollector::DoneCallback done) {
  auto on_reports = [this, detail, deadline = loop_.Now() + timeout,
                     done = std::move(done)](std::vector<pb::NodeReport> reports) mutable {
    const auto newest = std::ranges::max_element(reports, {}, &pb::NodeReport::map_version);
    const TimePoint fetch_deadline = loop_.Now() + kMapFetchTimeout;
    if (newest == reports.end() || newest->map_version() <= dependencies_.copy.map().version() ||
        fetch_deadline + kMapFetchTimeout >= deadline) {
      return done(std::move(reports));
    }
    dependencies_.map_relay.ExpectVersion(newest->map_version(), newest->node());
    WaitForMapVersion(newest->map_version(), fetch_deadline,
                      [this, detail, deadline, done = std::move(done)]() mutable {
                        dependencies_.collector.Collect(
                            detail, std::max(deadline - loop_.Now(), kMapFetchTimeout),
                            std::move(done));
                      });
  };
  dependencies_.collector.Collect(detail, timeout, std::move(on_reports));
}

void ControlService::GetStatus(Duration timeout, DoneCallback done) {
  auto on_reports = [this,
                     done = std::move(done)](const std::vector<pb::NodeReport>& reports) mutable {
    pb::ControlReply reply;
    *reply.mutable_status() =
        BuildClusterStatus(dependencies_.copy, reports, dependencies_.local_node);
    reply.mutable_status()->set_cluster_id(dependencies_.cluster_id);
    done(std::move(reply));
  };
  CollectReports(ReportCollector::Detail::kStatus, timeout, std::move(on_reports));
}

void ControlService::WaitForMapVersion(uint64_t version, TimePoint deadline, Task done) {
  if (dependencies_.copy.map().version() >= version || loop_.Now() >= deadline) return done();
  loop_.StartTimer(kMapPollInterval,
                   guard_.Wrap([this, version, deadline, done = std::move(done)]() mutable {
                     WaitForMapVersion(version, deadline, std::move(done));
                   }));
}

bool ControlService::KnowsOfHistoryConflict() const {
  return dependencies_.map_relay.fork_detector().KnowsOfConflict() ||
         dependencies_.replicas.HasLogConflict();
}

// Either history may be the fork, whose freed locations the other's files still have. A read
// changes nothing, so the locations stay queued.
ControlService::DoneCallback ControlService::WithholdGarbageDuringConflict(DoneCallback done) {
  return guard_.Wrap(
      [this, done = std::move(done)](const Result<pb::ControlReply>& result) mutable {
        if (!result.ok() || !KnowsOfHistoryConflict()) return done(result);
        RIDGEWAY_COVER("fork.garbage_withheld");
        pb::ControlReply reply;
        reply.mutable_garbage_batch()->mutable_receipt()->set_cluster_id(dependencies_.cluster_id);
        done(std::move(reply));
      });
}

void ControlService::GetTop(Duration timeout, DoneCallback done) {
  auto on_reports = [this, done = std::move(done)](std::vector<pb::NodeReport> reports) mutable {
    BuildTopReplyInBackground(loop_, dependencies_.copy, std::move(reports),
                              guard_.Wrap(std::move(done)));
  };
  CollectReports(ReportCollector::Detail::kShardLoads, timeout, std::move(on_reports));
}

// The local map may lack the newest revocation, but a backup must work without the controller.
void ControlService::FetchSecurityState(Duration timeout, DoneCallback done) {
  pb::ControlRequest request;
  request.mutable_get_security_state();
  auto on_reply = [this, done = std::move(done)](const Result<pb::ControlReply>& result) mutable {
    if (result.ok()) return done(result);
    pb::ControlReply reply;
    *reply.mutable_security_state() = GetSecurityState(dependencies_.copy.map().settings());
    reply.mutable_security_state()->set_is_unconfirmed(true);
    done(std::move(reply));
  };
  ForwardToController(request, std::min(timeout, kSecurityStateTimeout), std::move(on_reply));
}

void ControlService::RelayToShard(pb::RelayRequest request, const pb::ChangeStamp& stamp,
                                  Duration timeout, DoneCallback done) {
  if (request.shard() < kFirstShard) return done(MakeMissingShardError(request.shard()));
  if (request.request().has_take_offline() &&
      !IsShardDisputed(dependencies_.copy.map(), request.shard())) {
    return done(
        Status(ErrorCode::kUnavailable, fmt::format("no dispute names shard {}", request.shard())));
  }
  *request.mutable_request()->mutable_stamp() = stamp;
  dependencies_.executor.CallShard(request.shard(), request.request(), timeout,
                                   WrapReply(&pb::ControlReply::mutable_relay, std::move(done)));
}

void ControlService::ReadCut(const pb::CutRequest& request, DoneCallback done) {
  Replica* replica = dependencies_.replicas.FindReplica(request.shard());
  if (replica == nullptr) {
    // A removed replica never has the cut again, so the reader must not retry.
    const pb::GroupRecord* group = dependencies_.copy.map().FindGroup(request.shard());
    const bool is_removed = group != nullptr && std::ranges::count(GetReplicaNodes(*group),
                                                                   dependencies_.local_node) == 0;
    return done(Status(is_removed ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                       fmt::format("this node has no replica of shard {}", request.shard())));
  }
  for (const raft::GroupStatus& status : dependencies_.replicas.host().GetGroupStatuses()) {
    if (status.group == request.shard() && status.has_diverged) {
      return done(Status(ErrorCode::kCorruption, "its log has diverged from the leader's"));
    }
    if (status.group == request.shard() && status.is_state_mismatched) {
      return done(Status(ErrorCode::kCorruption, "its state differs from that of its peers"));
    }
  }
  replica->HandleCutRequest(request, WrapReply(&pb::ControlReply::mutable_cut, std::move(done)));
}

void ControlService::ChangePartitions(const pb::ControlRequest& request, Duration timeout,
                                      DoneCallback done) {
  const Result<std::string> path = GetChangedPath(request);
  if (!path.ok()) return done(path.status());
  if (IsTrashPath(*path)) return done(MakeArgumentError("the trash cannot be repartitioned"));
  auto finish = WrapReply(&pb::ControlReply::mutable_partition_change, std::move(done));
  PartitionExecutor& executor = dependencies_.executor;
  if (request.has_migrate()) {
    executor.Migrate(*path, request.migrate().destination(), request.stamp(), timeout,
                     std::move(finish));
  } else if (request.has_split()) {
    executor.Split(*path, request.split().fragment_count(), request.stamp(), timeout,
                   std::move(finish));
  } else {
    executor.Merge(*path, request.stamp(), timeout, std::move(finish));
  }
}

pb::ControllerRequest ControlService::CreateControllerCall(
    const pb::ControlRequest& request) const {
  pb::ControllerRequest call;
  *call.mutable_control() = request;
  *call.mutable_required_lineage() = dependencies_.map_relay.fork_detector().GetLocalLineage();
  return call;
}

void ControlService::ForwardToController(const pb::ControlRequest& request, Duration timeout,
                                         DoneCallback done) {
  CallController(dependencies_.caller, CreateControllerCall(request), timeout,
                 [done = std::move(done)](const Result<pb::ControllerReply>& reply) mutable {
                   if (!reply.ok()) return done(reply.status());
                   done(reply->control());
                 });
}

void ControlService::Respond(const ClientOrigin& origin, uint64_t request_id,
                             const Result<pb::ControlReply>& result) {
  std::string payload =
      result.ok() ? SerializeReply(*result, *origin.principal) : result.status().message();
  if (result.code() == ErrorCode::kUnavailable &&
      !dependencies_.map_relay.fork_detector().ListConflictingAddresses().empty()) {
    payload += " (its cluster map conflicts with that of other nodes; see `ridgeway status`)";
  }
  if (payload.size() > kMaxPayloadBytes) {
    return Respond(origin, request_id,
                   MakeArgumentError("the reply has {} bytes; the limit is {}", payload.size(),
                                     kMaxPayloadBytes));
  }
  SendReply(dependencies_.port, origin,
            {.request_id = request_id, .error = result.code(), .payload = payload});
}

}  // namespace ridgeway
