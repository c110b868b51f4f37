#include "raft/core/message.h"

#include "raft/core/membership.h"

namespace ridgeway::raft {
namespace {

// No real term or index reaches this value, so arithmetic on accepted ones cannot overflow.
constexpr uint64_t kMaxCounter = uint64_t{1} << 62;

constexpr size_t kMaxMessageHeaderBytes = 11 * kMaxVarintBytes;

bool HasValidEntries(const Message& message) {
  uint64_t previous_term = message.position.term;
  for (ByteReader reader(message.payload); !reader.empty();) {
    const EntryView entry = ReadEntry(reader);
    if (!reader.ok() || entry.term < previous_term || !IsValidEntry(entry)) return false;
    previous_term = entry.term;
  }
  return previous_term <= message.term;
}

}  // namespace

void AppendMessage(const Message& message, std::string& output) {
  char buffer[kMaxMessageHeaderBytes];
  char* end = buffer;
  for (const uint64_t field :
       {static_cast<uint64_t>(message.type), uint64_t{message.flags}, uint64_t{message.group},
        message.term, message.position.term, message.position.index, message.index,
        message.commit_index, message.sequence, message.nonce, message.payload.size()}) {
    end = EncodeVarint(field, end);
  }
  output.append(buffer, end - buffer);
  output.append(message.payload);
}

size_t GetMaxEncodedBytes(const Message& message) {
  return kMaxMessageHeaderBytes + message.payload.size();
}

Message ReadMessage(ByteReader& reader) {
  const Message message{
      .type = static_cast<MessageType>(
          reader.ReadBoundedVarint(static_cast<uint64_t>(MessageType::kSupersededBootsReply))),
      .flags = static_cast<uint16_t>(reader.ReadBoundedVarint(UINT16_MAX)),
      .group = static_cast<GroupId>(reader.ReadBoundedVarint(kMaxShard)),
      .term = reader.ReadBoundedVarint(kMaxCounter),
      .position = {reader.ReadBoundedVarint(kMaxCounter), reader.ReadBoundedVarint(kMaxCounter)},
      .index = reader.ReadBoundedVarint(kMaxCounter),
      .commit_index = reader.ReadBoundedVarint(kMaxCounter),
      .sequence = reader.ReadBoundedVarint(kMaxCounter),
      .nonce = reader.ReadVarint(),
      .payload = reader.ReadBytes()};
  if (message.type == MessageType::kAppend && !HasValidEntries(message)) reader.Fail();
  return message;
}

void AppendEntry(const EntryView& entry, std::string& output) {
  AppendVarint(entry.term, output);
  AppendFixed(entry.type, output);
  AppendBytes(entry.data, output);
}

EntryView ReadEntry(ByteReader& reader) {
  return {.term = reader.ReadVarint(),
          .type = reader.ReadFixed<EntryType>(),
          .data = reader.ReadBytes()};
}

bool IsValidEntry(const EntryView& entry) {
  if (entry.type == EntryType::kMembership) return DecodeMembership(entry.data).has_value();
  return entry.type <= EntryType::kNoOp && entry.data.size() <= kMaxCommandBytes;
}

}  // namespace ridgeway::raft
