#include "protocol/message_parts.h"

namespace ridgeway {

pb::MessagePart GetMessagePart(std::string_view message, uint64_t offset) {
  pb::MessagePart part;
  part.set_offset(offset);
  part.set_total_bytes(message.size());
  if (offset < message.size()) *part.mutable_data() = message.substr(offset, kMaxMessagePartBytes);
  return part;
}

bool AppendMessagePart(const pb::MessagePart& part, std::string& received) {
  if (part.offset() != received.size()) return false;
  received.append(part.data());
  return true;
}

}  // namespace ridgeway
