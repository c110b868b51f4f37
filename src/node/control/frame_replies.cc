#include "node/control/frame_replies.h"

#include <string>

namespace ridgeway {

void SendReply(ClientPort& port, const ClientOrigin& origin, const Reply& reply) {
  std::string frame;
  AppendReply(reply, frame, origin.feature_version);
  port.Send(origin, frame);
}

void ReplyToEachRequest(ClientPort& port, const ClientOrigin& origin, std::string_view frame,
                        Reply reply) {
  ByteReader reader(frame);
  Request request;
  std::string replies;
  while (!reader.empty() && DecodeRequest(reader, request)) {
    const size_t previous_size = replies.size();
    reply.request_id = request.request_id;
    AppendReply(reply, replies, origin.feature_version);
    if (previous_size > 0 && replies.size() > kMaxDatagramFrameBytes) {
      port.Send(origin, std::string_view(replies).substr(0, previous_size));
      replies.erase(0, previous_size);
    }
    if (frame.size() > kMaxRequestFrameBytes) break;  // Such a frame may have only one request.
  }
  if (!replies.empty()) port.Send(origin, replies);
}

void RefuseFrame(ClientPort& port, GroupId destination, const ClientOrigin& origin,
                 std::string_view frame, std::string_view reason) {
  ReplyToEachRequest(port, origin, frame,
                     destination == kNodeService
                         ? Reply{.error = ErrorCode::kUnavailable, .payload = reason}
                         : Reply{.disposition = Disposition::kNotLeader});
}

}  // namespace ridgeway
