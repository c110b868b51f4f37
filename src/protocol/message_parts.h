#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "protocol/message_part.pb.h"

// Transfers a message whose size grows with the cluster's state. The receiver requests each part
// after the previous one, so no queue holds more than one.
namespace ridgeway {

inline constexpr size_t kMaxMessagePartBytes = 1 << 20;

// Returns the part of `message` that starts at `offset`. It is empty if `offset` is past the end.
pb::MessagePart GetMessagePart(std::string_view message, uint64_t offset);

// Appends `part` to `received`, the preceding parts. Returns false, and changes nothing, if `part`
// is not the next one.
bool AppendMessagePart(const pb::MessagePart& part, std::string& received);

inline bool IsLastPart(const pb::MessagePart& part) {
  return part.offset() + part.data().size() >= part.total_bytes();
}

}  // namespace ridgeway
