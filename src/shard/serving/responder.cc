#include "shard/serving/responder.h"

#include <fmt/format.h>

#include "base/coverage.h"
#include "base/errors.h"
#include "base/path.h"
#include "shard/state/redirect.h"

namespace ridgeway {
namespace {

// A frame ends before the reply that would pass this size. A route correction may come on top.
constexpr size_t kTargetFrameBytes = 16 << 10;

Status CheckPath(const Principal& principal, std::string_view path, size_t max_bytes,
                 Access access) {
  if (path.size() > max_bytes) return MakePathLengthError(path, max_bytes);
  if (!IsCanonicalPath(path)) {
    const Result<std::string> normalized = NormalizePath(path);
    if (!normalized.ok()) return normalized.status();
    return Status(ErrorCode::kInvalidArgument,
                  fmt::format("path {} is not in canonical form", QuoteText(path)));
  }
  if (principal.Permits(path, access)) return {};
  return Status(ErrorCode::kPermissionDenied,
                fmt::format("credential {} has no {} access to this path",
                            QuoteText(principal.name), access == Access::kRead ? "read" : "write"));
}

size_t GetMaxPathBytes(Role role, Operation operation) {
  const bool is_scan = operation == Operation::kList || operation == Operation::kWalk;
  const bool may_be_restore =
      role == Role::kAdmin && (operation == Operation::kCreate || operation == Operation::kMkdir ||
                               operation == Operation::kLookup);
  return is_scan || may_be_restore ? kMaxScanPathBytes : kMaxPathBytes;
}

Status CheckRequest(const Principal& principal, const Request& request) {
  const Access access = IsWrite(request.operation) ? Access::kWrite : Access::kRead;
  Status status = CheckPath(principal, request.path,
                            GetMaxPathBytes(principal.role, request.operation), access);
  if (!status.ok() || request.operation != Operation::kRename) return status;
  return CheckPath(principal, request.destination, kMaxPathBytes, access);
}

}  // namespace

// After a split, thousands of clients need a redirect from a busy shard. So the routes of the
// node's table, with the locations of all their shards, are added only if they lead further.
void Responder::AddCorrection(const Principal& principal, const Request& request,
                              pb::RouteUpdate& update) const {
  const Namespace& name_space = context_.state.name_space;
  const RouteKey key = GetRouteKey(name_space.hash_seed(), request);
  AddPackedRedirect(name_space, key, request.route, update);
  const std::optional<pb::Route> table_route = context_.node.cluster.FindRoute(key);
  if (!table_route) return;
  const bool is_redundant = std::ranges::any_of(update.shard_routes(), [&](const pb::Route& route) {
    return route.directory_id() == table_route->directory_id() &&
           route.version() >= table_route->version() &&
           (route.prefix().empty() || route.prefix() == table_route->prefix());
  });
  if (!is_redundant) context_.node.cluster.AddRoutes(key, principal, update);
}

std::string Responder::EncodeRoutes(const ClientOrigin& origin, const Request& request,
                                    Disposition disposition, const Partition* partition) {
  const Namespace& name_space = context_.state.name_space;
  pb::RouteUpdate update;
  if (partition != nullptr) {
    *update.add_shard_routes() = partition->GetRoute(name_space.shard());
  } else if (disposition == Disposition::kNotOwner) {
    ++context_.metrics.redirect_count;
    AddCorrection(*origin.principal, request, update);
  }
  context_.node.cluster.AddLocations(name_space.shard(), update);
  return update.SerializeAsString();
}

void Responder::EncodeReply(const ClientOrigin& origin, const Request& request, Reply reply,
                            const Partition* partition, std::string& output) {
  reply.request_id = request.request_id;
  reply.busy = admission_.IsBusy();
  admission_.SetSendInterval(request.operation, reply);
  if (reply.disposition == Disposition::kOverloaded) {
    ++context_.metrics.shed_count;
    reply.retry_after_us = admission_.GenerateRetryAfterUs();
  } else if (reply.disposition == Disposition::kNotLeader && IsWrite(request.operation)) {
    reply.retry_after_us = admission_.GenerateLeaderRetryAfterUs();
  }
  if (partition != nullptr && partition->directory_id == request.route.directory_id &&
      partition->version == request.route.version) {
    partition = nullptr;
  }
  std::string routes;
  if (partition != nullptr || reply.disposition == Disposition::kNotOwner ||
      reply.disposition == Disposition::kNotLeader || reply.disposition == Disposition::kExpired) {
    routes = EncodeRoutes(origin, request, reply.disposition, partition);
    reply.routes = routes;
  }
  // Once in each frame.
  const RouteFeed& feed = context_.node.cluster.GetRouteFeed();
  if (output.empty() && feed.HasChanges(request.feed_position)) {
    feed_routes_.clear();
    reply.feed_position =
        feed.AppendChanges(request.feed_position, *origin.principal, feed_routes_);
    reply.feed_routes = feed_routes_;
  }
  AppendReply(reply, output);
}

void Responder::Send(const ClientOrigin& origin, const Request& request, const Reply& reply,
                     const Partition* partition) {
  StartReply(origin, reply.entry.size() + reply.payload.size());
  EncodeReply(origin, request, reply, partition, frame_);
}

void Responder::SendEncoded(const ClientOrigin& origin, std::string_view reply) {
  StartReply(origin, reply.size());
  frame_.append(reply);
}

void Responder::SendError(const ClientOrigin& origin, const Request& request, const Status& error) {
  Send(origin, request, {.error = error.code(), .payload = error.message()});
}

void Responder::RejectFrame(const ClientOrigin& origin, std::string_view frame,
                            Disposition disposition) {
  Request request;
  for (ByteReader reader(frame); !reader.empty() && DecodeRequest(reader, request);) {
    Send(origin, request, {.disposition = disposition});
  }
}

void Responder::RedirectWrites(const ClientOrigin& origin, std::string_view frame) {
  Request request;
  for (ByteReader reader(frame); !reader.empty();) {
    if (!AcceptRequest(origin, /*is_write=*/true, reader, request)) continue;
    const bool is_fenced = context_.state.IsFenced(request);
    if (is_fenced) RIDGEWAY_COVER("shard.write_fenced_on_follower");
    Send(origin, request,
         {.disposition = is_fenced ? Disposition::kNotOwner : Disposition::kNotLeader});
  }
}

bool Responder::AcceptRequest(const ClientOrigin& origin, bool is_write, ByteReader& reader,
                              Request& request) {
  if (!DecodeRequest(reader, request) || IsWrite(request.operation) != is_write ||
      request.operation == Operation::kControl) {
    ++context_.metrics.malformed_count;
    reader.Fail();
    SendError(origin, request,
              Status(ErrorCode::kInvalidArgument,
                     "the frame has a truncated request, an unknown operation, or both reads and "
                     "writes"));
    return false;
  }
  const Status status = CheckRequest(*origin.principal, request);
  if (!status.ok()) SendError(origin, request, status);
  return status.ok();
}

bool Responder::AcceptLongPathFrame(const ClientOrigin& origin, std::string_view frame) {
  ByteReader reader(frame);
  Request request;
  if (!DecodeRequest(reader, request) || !reader.empty() ||
      frame.size() - request.path.size() > kMaxRequestFrameBytes) {
    ++context_.metrics.malformed_count;
    SendError(
        origin, request,
        MakeArgumentError("the request frame is empty or exceeds {} bytes", kMaxRequestFrameBytes));
    return false;
  }
  if (origin.principal->role == Role::kAdmin) return true;
  SendError(origin, request,
            Status(ErrorCode::kNameTooLong,
                   fmt::format("a request of more than {} bytes needs the admin role",
                               kMaxRequestFrameBytes)));
  return false;
}

void Responder::StartReply(const ClientOrigin& origin, size_t reply_bytes) {
  if (frame_.size() + reply_bytes > kTargetFrameBytes || !(origin == origin_)) Flush();
  origin_ = origin;
  flush_task_.Schedule();
}

void Responder::Flush() {
  if (!frame_.empty()) context_.node.client_port.Send(origin_, frame_);
  frame_.clear();
}

}  // namespace ridgeway
