#pragma once

#include <string>
#include <string_view>

#include "shard/serving/admission.h"
#include "shard/serving/reply_sender.h"
#include "shard/shard_context.h"

namespace ridgeway {

// Builds a replica's replies, with their route corrections.
class Responder {
 public:
  Responder(const ShardContext& context, Admission& admission)
      : context_(context), admission_(admission) {}

  // Appends `reply` to `output`. `partition` served the request, or is null. Unless
  // `limits_sender`, the reply has no send interval.
  void EncodeReply(const ClientOrigin& origin, const Request& request, Reply reply,
                   const Partition* partition, std::string& output, bool limits_sender = true);

  void Send(const ClientOrigin& origin, const Request& request, const Reply& reply,
            const Partition* partition = nullptr, bool limits_sender = true);
  void SendEncoded(const ClientOrigin& origin, std::string_view reply);

  // Answers each request of `frame` with kNotLeader or kOverloaded.
  void RejectFrame(const ClientOrigin& origin, std::string_view frame, Disposition disposition);

  // On a follower: answers each write of `frame` with kNotOwner if it is fenced, or kNotLeader.
  void RedirectWrites(const ClientOrigin& origin, std::string_view frame);

  // Decodes the next request of a frame of writes, or of reads. Returns false after it has answered
  // a request that is malformed or not permitted; a malformed one also empties `reader`.
  bool AcceptRequest(const ClientOrigin& origin, bool is_write, ByteReader& reader,
                     Request& request);

  // For a frame that is empty or exceeds kMaxRequestFrameBytes. Answers it with an error and
  // returns false, unless it is one request of an administrator. See kMaxScanPathBytes.
  bool AcceptLongPathFrame(const ClientOrigin& origin, std::string_view frame);

 private:
  void SendError(const ClientOrigin& origin, const Request& request, const Status& error);
  std::string EncodeRoutes(const ClientOrigin& origin, const Request& request,
                           Disposition disposition, const Partition* partition);

  const ShardContext& context_;
  Admission& admission_;
  pb::RouteUpdate route_update_;  // Reused, so that a redirect allocates no submessages.
  ReplySender sender_{context_.loop, context_.node.client_port, context_.node.cluster};
};

}  // namespace ridgeway
