#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "routing/location_cache.h"
#include "shard/serving/admission.h"
#include "shard/serving/leader_notifier.h"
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
  void Flush() { sender_.Flush(); }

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
  struct Correction {
    EntryId stale_directory_id = 0;
    uint64_t stale_version = 0;
    EntryId directory_id = 0;
    Disposition disposition = Disposition::kAnswered;

    bool operator==(const Correction&) const = default;
  };

  void SendError(const ClientOrigin& origin, const Request& request, const Status& error);
  void SendLeader(const ClientOrigin& origin, const Request& request);
  std::string EncodeRoutes(const ClientOrigin& origin, const Request& request,
                           Disposition disposition, const Partition* partition);

  // Returns false if an earlier reply of the frame has corrected `hint` to `directory_id`.
  bool RecordCorrection(const RouteHint& hint, EntryId directory_id, Disposition disposition);

  const ShardContext& context_;
  Admission& admission_;
  pb::RouteUpdate route_update_;  // Reused, so that a redirect allocates no submessages.
  LocationCache locations_{context_.loop, context_.node.cluster, LocationCache::Encoding::kGroups};
  const std::string* corrected_frame_ = nullptr;  // Only compared.
  std::vector<Correction> frame_corrections_;
  ReplySender sender_{context_.loop, context_.node.client_port, context_.node.cluster};
  LeaderNotifier leader_notifier_{context_, std::bind_front(&Responder::SendLeader, this)};
};

}  // namespace ridgeway
