#include "shard/serving/responder.h"

#include <fmt/format.h>

#include "base/attribute_block.h"
#include "base/coverage.h"
#include "base/errors.h"
#include "routing/route_hints.h"
#include "shard/serving/request_check.h"
#include "shard/state/redirect.h"

namespace ridgeway {
namespace {

// The link is shared, so this limits every sender. It loses replies, which the interval must
// outlast.
void ApplyLinkSendInterval(Duration interval, Operation operation, Reply& reply) {
  constexpr Duration kMaxExtraLifetime = 3s;
  if (interval <= reply.send_interval_us * 1us || reply.disposition == Disposition::kNotOwner ||
      (operation != Operation::kLookup && !IsWrite(operation))) {
    return;
  }
  reply.keeps_send_interval = false;
  reply.send_interval_us = static_cast<uint32_t>(interval / 1us);
  reply.send_interval_lifetime_ms =
      static_cast<uint32_t>((2 * interval + std::min(10 * interval, kMaxExtraLifetime)) / 1ms);
}

}  // namespace

std::string Responder::EncodeRoutes(const ClientOrigin& origin, const Request& request,
                                    Disposition disposition, const Partition* partition) {
  const Namespace& name_space = context_.state.name_space;
  pb::RouteUpdate& update = route_update_;
  update.Clear();
  if (partition != nullptr) {
    *update.add_shard_routes() = partition->GetRoute(name_space.shard());
    if (!RecordCorrection(request.route, partition->directory_id, disposition)) return {};
  } else if (disposition == Disposition::kNotOwner) {
    ++context_.metrics.redirect_count;
    const RouteKey key = GetRouteKey(name_space.hash_seed(), request);
    AddPackedRedirect(name_space, key, request.route, update);
    const bool has_shard_route = !update.shard_routes().empty();
    if (has_shard_route &&
        !RecordCorrection(request.route, update.shard_routes(0).directory_id(), disposition)) {
      update.clear_packed_fragments();
      return update.SerializeAsString();
    }
    if (!has_shard_route) {
      std::optional<pb::Route> owner = context_.node.cluster.FindRoute(key);
      if (owner && origin.principal->Permits(owner->prefix(), Access::kRead) &&
          !RecordCorrection(request.route, owner->directory_id(), disposition)) {
        *update.add_table_routes() = *std::move(owner);
        return update.SerializeAsString();
      }
    }
    AddTableRoutes(context_.node.cluster, key, *origin.principal, update);
  }
  // The other dispositions are about the leader, whose hint must be current.
  if (partition != nullptr || disposition == Disposition::kNotOwner) {
    return update.SerializeAsString().append(
        locations_.EncodeLocations(name_space.shard(), update));
  }
  context_.node.cluster.AddLocations(name_space.shard(), update);
  return update.SerializeAsString();
}

// All requests of a batch have the same stale routes, and the fragments of one directory with the
// addresses of their shards can take thirty times the bytes of an answer.
bool Responder::RecordCorrection(const RouteHint& hint, EntryId directory_id,
                                 Disposition disposition) {
  const Correction correction{hint.directory_id, hint.version, directory_id, disposition};
  if (std::ranges::find(frame_corrections_, correction) != frame_corrections_.end()) return false;
  frame_corrections_.push_back(correction);
  return true;
}

void Responder::EncodeReply(const ClientOrigin& origin, const Request& request, Reply reply,
                            const Partition* partition, std::string& output, bool limits_sender) {
  admission_.SetSendInterval(request.operation, reply, limits_sender && !origin.bypasses_flood);
  ApplyLinkSendInterval(context_.node.link_send_interval, request.operation, reply);
  if (reply.error == ErrorCode::kQuotaExceeded) ++context_.metrics.quota_refusal_count;
  if (reply.disposition == Disposition::kOverloaded) {
    if (reply.error != ErrorCode::kUnavailable) ++context_.metrics.shed_count;
    reply.retry_after_us = admission_.GenerateRetryAfterUs();
  } else if (reply.disposition == Disposition::kNotLeader && IsWrite(request.operation)) {
    reply.retry_after_us = admission_.GenerateLeaderRetryAfterUs();
  }
  if (partition != nullptr && partition->directory_id == request.route.directory_id &&
      partition->version == request.route.version) {
    partition = nullptr;
  }
  // The hint has led to the right shard, and a correction would be larger than the answer.
  if (request.route.directory_id == kHintDirectoryId && request.operation == Operation::kLookup)
    partition = nullptr;
  if (std::exchange(corrected_frame_, &output) != &output || output.empty()) {
    frame_corrections_.clear();
  }
  std::string routes;
  if (partition != nullptr || reply.disposition == Disposition::kNotOwner ||
      reply.disposition == Disposition::kNotLeader || reply.disposition == Disposition::kExpired) {
    routes = EncodeRoutes(origin, request, reply.disposition, partition);
    reply.routes = routes;
  }
  std::string replaced_entry;
  if (request.operation == Operation::kRename && origin.feature_version < kAttributeFeatureVersion)
      [[unlikely]] {
    // Such a client cannot see the mark, and FindSharingRefusal sees only this shard's files.
    if (Entry entry; DecodeReplyEntry(reply.entry, entry) && entry.is_shared()) {
      entry.locations.clear();
      AppendReplyEntry(entry, replaced_entry, /*version_base=*/0);
      reply.entry = replaced_entry;
    }
  }
  sender_.EncodeReply(origin, request, reply, output);
}

void Responder::Send(const ClientOrigin& origin, const Request& request, const Reply& reply,
                     const Partition* partition, bool limits_sender) {
  EncodeReply(origin, request, reply, partition,
              sender_.GetFrame(origin, reply.entry.size() + reply.payload.size()), limits_sender);
}

void Responder::SendEncoded(const ClientOrigin& origin, std::string_view reply) {
  sender_.GetFrame(origin, reply.size()).append(reply);
}

void Responder::SendError(const ClientOrigin& origin, const Request& request, const Status& error) {
  Send(origin, request, {.error = error.code(), .payload = error.message()});
}

void Responder::SendLeader(const ClientOrigin& origin, const Request& request) {
  const std::string routes = EncodeRoutes(origin, request, Disposition::kNotLeader, nullptr);
  sender_.Send(origin, request, {.disposition = Disposition::kNotLeader, .routes = routes});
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
  bool is_recorded = false;
  for (ByteReader reader(frame); !reader.empty();) {
    if (!AcceptRequest(origin, /*is_write=*/true, reader, request)) continue;
    const bool is_fenced = context_.state.IsFenced(request);
    if (is_fenced) RIDGEWAY_COVER("shard.write_fenced_on_follower");
    if (!is_fenced && !std::exchange(is_recorded, true)) {
      leader_notifier_.RecordRedirect(origin, request);
    }
    Send(origin, request,
         {.disposition = is_fenced ? Disposition::kNotOwner : Disposition::kNotLeader});
  }
}

bool Responder::AcceptRequest(const ClientOrigin& origin, bool is_write, ByteReader& reader,
                              Request& request) {
  Status status = DecodeShardRequest(reader, is_write, request);
  if (status.ok()) {
    status = CheckRequest(*origin.principal, request);
  } else {
    ++context_.metrics.malformed_count;
  }
  if (!status.ok()) {
    SendError(origin, request, status);
    return false;
  }
  if (is_write && (request.extensions.flags != 0 || ChangesSeal(request.operation)) &&
      context_.state.feature_version < kAttributeFeatureVersion) [[unlikely]] {
    // The client has seen the cluster's raise, which this replica is about to apply.
    Send(origin, request, {.disposition = Disposition::kOverloaded});
    return false;
  }
  return true;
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

}  // namespace ridgeway
