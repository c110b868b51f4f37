#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/coding.h"

// On a stream, a message is its size as 4 little-endian bytes, then its content.
namespace ridgeway {

using MessageSize = uint32_t;

inline std::string_view ReadStreamMessage(ByteReader& reader) {
  return reader.ReadRaw(reader.ReadFixed<MessageSize>());
}

class OutputMessageBuffer {
 public:
  void AppendMessage(std::string_view header, std::string_view body);
  void AppendBuffer(const OutputMessageBuffer& other) { bytes_.append(other.GetBytes()); }

  std::string_view GetBytes() const { return std::string_view(bytes_).substr(consumed_bytes_); }
  void Consume(size_t byte_count);

  size_t GetCapacity() const { return bytes_.capacity(); }
  void FreeIfEmpty() {
    if (bytes_.empty()) bytes_.shrink_to_fit();
  }

 private:
  std::string bytes_;
  size_t consumed_bytes_ = 0;
};

class InputMessageBuffer {
 public:
  // Returns room for `byte_count` bytes, and invalidates the messages that were taken. Memory
  // follows the bytes received, not the size that a message claims.
  char* Reserve(size_t byte_count);
  void Commit(size_t byte_count) { end_ += byte_count; }

  // Returns 0 if the size has not arrived yet.
  size_t GetNextMessageSize() const;

  bool HasMessage() const { return end_ - begin_ >= sizeof(MessageSize) + GetNextMessageSize(); }

  // Returns nothing if the next message is incomplete.
  std::optional<std::string_view> TakeMessage();

  size_t GetCapacity() const { return capacity_; }

  // Invalidates the messages that were taken.
  void FreeIfEmpty() {
    if (begin_ == end_) *this = {};
  }

 private:
  std::unique_ptr<char[]> bytes_;
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace ridgeway
