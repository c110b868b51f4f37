#include "node/dispute_filter.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/path.h"
#include "node/control/frame_replies.h"

namespace ridgeway {
namespace {

constexpr std::string_view kDisputeMessage =
    "the shards disagree on the owners of this directory after a rollback; see `ridgeway status`";

bool DependsOnDirectory(const Request& request, std::string_view directory) {
  const bool is_rename = request.operation == Operation::kRename;
  const bool covers_subtree = is_rename || request.operation == Operation::kRemoveTree ||
                              request.operation == Operation::kWalk ||
                              ChangesSeal(request.operation);
  const auto is_affected = [&](std::string_view path) {
    return IsCanonicalPath(path) &&
           (HasPathPrefix(path, directory) || (covers_subtree && HasPathPrefix(directory, path)));
  };
  return is_affected(request.path) || (is_rename && is_affected(request.destination));
}

}  // namespace

std::string RefuseDisputedRequests(const pb::ClusterSettings& settings, ClientPort& port,
                                   const ClientOrigin& origin, std::string_view frame) {
  std::string kept_requests;
  Request request;
  for (ByteReader reader(frame); !reader.empty();) {
    const std::string_view remainder = reader.remaining();
    // The replica reports a malformed request.
    if (!DecodeRequest(reader, request)) return kept_requests.append(remainder);
    if (std::ranges::none_of(settings.disputes(), [&](const pb::OwnershipDispute& dispute) {
          return DependsOnDirectory(request, dispute.path());
        })) {
      kept_requests.append(remainder.substr(0, remainder.size() - reader.remaining().size()));
      continue;
    }
    RIDGEWAY_COVER("fork.disputed_request_refused");
    // Another attempt of the write may have been applied.
    const ErrorCode error =
        IsWrite(request.operation) ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable;
    SendReply(port, origin,
              {.request_id = request.request_id, .error = error, .payload = kDisputeMessage});
    if (frame.size() > kMaxRequestFrameBytes) break;  // Such a frame may have only one request.
  }
  return kept_requests;
}

}  // namespace ridgeway
