#include "shard/coordination/call_encoding.h"

#include "base/check.h"
#include "protocol/unknown_fields.h"

namespace ridgeway {

Result<pb::ShardRequest> ParseShardRequest(std::string_view bytes) {
  pb::ShardRequest request;
  if (!request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      request.kind_case() == pb::ShardRequest::KIND_NOT_SET ||
      (request.has_command() && request.command().kind_case() == pb::ShardCommand::KIND_NOT_SET)) {
    return Status(ErrorCode::kInvalidArgument, "the shard request is malformed");
  }
  RIDGEWAY_RETURN_IF_ERROR(CheckFieldsAreKnown(request));
  return request;
}

}  // namespace ridgeway
