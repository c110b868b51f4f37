#include "runtime/linux/net/message_buffer.h"

#include <cstring>

namespace ridgeway {
namespace {

// An empty buffer gives back a larger allocation: a node has two connections for each peer.
constexpr size_t kMaxRetainedBytes = 128 << 10;

}  // namespace

void OutputMessageBuffer::AppendMessage(std::string_view header, std::string_view body) {
  AppendFixed<MessageSize>(header.size() + body.size(), bytes_);
  bytes_.append(header).append(body);
}

void OutputMessageBuffer::Consume(size_t byte_count) {
  consumed_bytes_ += byte_count;
  // Moves no more bytes than were consumed, so the cost is amortized.
  if (consumed_bytes_ < bytes_.size() - consumed_bytes_) return;
  bytes_.erase(0, consumed_bytes_);
  consumed_bytes_ = 0;
  if (GetCapacity() > kMaxRetainedBytes) FreeIfEmpty();
}

char* InputMessageBuffer::Reserve(size_t byte_count) {
  const size_t size = end_ - begin_;
  if (size == 0) {
    begin_ = end_ = 0;
    if (capacity_ > kMaxRetainedBytes) capacity_ = 0;
  }
  if (capacity_ - end_ >= byte_count) return &bytes_[end_];
  if (capacity_ >= 2 * size + byte_count) {
    std::memmove(bytes_.get(), &bytes_[begin_], size);
  } else {
    capacity_ = 2 * size + byte_count;
    auto bytes = std::make_unique_for_overwrite<char[]>(capacity_);
    if (size > 0) std::memcpy(bytes.get(), &bytes_[begin_], size);
    bytes_ = std::move(bytes);
  }
  begin_ = 0;
  end_ = size;
  return &bytes_[end_];
}

size_t InputMessageBuffer::GetNextMessageSize() const {
  return ByteReader({bytes_.get() + begin_, end_ - begin_}).ReadFixed<MessageSize>();
}

std::optional<std::string_view> InputMessageBuffer::TakeMessage() {
  ByteReader reader({bytes_.get() + begin_, end_ - begin_});
  const std::string_view message = ReadStreamMessage(reader);
  if (!reader.ok()) return std::nullopt;
  begin_ += sizeof(MessageSize) + message.size();
  return message;
}

}  // namespace ridgeway
