#pragma once

#include <string>
#include <string_view>

#include "shard/serving/admission.h"
#include "shard/shard_context.h"

namespace ridgeway {

// Builds a replica's replies, with their route corrections. Consecutive replies to one origin share
// a frame, which leaves when the task or the slice ends.
class Responder {
 public:
  Responder(const ShardContext& context, Admission& admission)
      : context_(context), admission_(admission) {}

  // Appends `reply` to `output`. `partition` served the request, or is null.
  void EncodeReply(const ClientOrigin& origin, const Request& request, Reply reply,
                   const Partition* partition, std::string& output);

  void Send(const ClientOrigin& origin, const Request& request, const Reply& reply,
            const Partition* partition = nullptr);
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
  void AddCorrection(const Principal& principal, const Request& request,
                     pb::RouteUpdate& update) const;
  void StartReply(const ClientOrigin& origin, size_t reply_bytes);
  void Flush();

  const ShardContext& context_;
  Admission& admission_;
  ClientOrigin origin_;
  std::string frame_;
  std::string feed_routes_;
  DeferredTask flush_task_{context_.loop, [this] { Flush(); }};
};

}  // namespace ridgeway
