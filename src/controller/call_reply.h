#pragma once

#include <string_view>

#include "ridgeway/status.h"

namespace ridgeway {

// Decodes the result of raft::GroupCaller::Call as the protobuf message `Message`.
template <typename Message>
Result<Message> ParseCallReply(const Result<std::string_view>& bytes) {
  if (!bytes.ok()) return bytes.status();
  Message message;
  if (message.ParseFromArray(bytes->data(), bytes->size())) return message;
  return Status(ErrorCode::kCorruption, "malformed " + message.GetTypeName());
}

}  // namespace ridgeway
