#pragma once

#include <string>
#include <string_view>

#include "shard/state/shard_state.h"

namespace ridgeway {

// `message` is a pb::ShardRequest or a pb::ShardReply that the shard of `state` sends.
template <typename Message>
std::string SerializeWithFeatureVersion(const Message& message, const ShardState& state) {
  std::string bytes = message.SerializeAsString();
  Message version_field;  // The parser merges it with `message`, which may be too large to copy.
  state.CopyFeatureVersionTo(version_field);
  version_field.AppendToString(&bytes);
  return bytes;
}

// A leader copies parts of a request into its log, where an unknown field would end every replica.
// So such a request fails here.
Result<pb::ShardRequest> ParseShardRequest(std::string_view bytes);

}  // namespace ridgeway
