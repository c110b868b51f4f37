#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace ridgeway {

static_assert(std::endian::native == std::endian::little, "fixed-width fields are little-endian");

inline constexpr size_t kMaxVarintBytes = 10;

// Writes `value` as a base-128 varint at `output`, and returns the end of it.
inline char* EncodeVarint(uint64_t value, char* output) {
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<char>(value | 0x80);
  *output++ = static_cast<char>(value);
  return output;
}

inline void AppendVarint(uint64_t value, std::string& output) {
  char buffer[kMaxVarintBytes];
  output.append(buffer, EncodeVarint(value, buffer) - buffer);
}

template <typename Integer>
void AppendFixed(Integer value, std::string& output) {
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

// Appends the length of `bytes` as a varint, then `bytes`.
inline void AppendBytes(std::string_view bytes, std::string& output) {
  AppendVarint(bytes.size(), output);
  output.append(bytes);
}

// Decodes untrusted bytes. After a read fails, ok() stays false and every read returns zero or an
// empty view, so a decoder checks once, at its end. Views point into the input.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input) : remaining_(input) {}

  bool ok() const { return ok_; }
  bool empty() const { return remaining_.empty(); }
  std::string_view remaining() const { return remaining_; }

  void Fail() {
    ok_ = false;
    remaining_ = {};
  }

  uint64_t ReadVarint() {
    if (remaining_.size() < sizeof(uint64_t)) return ReadVarintByBytes();
    uint64_t word = 0;
    std::memcpy(&word, remaining_.data(), sizeof(word));
    const uint64_t last_bytes = ~word & 0x8080808080808080;
    if (last_bytes == 0) return ReadVarintByBytes();
    // No branch depends on the length.
    remaining_.remove_prefix(std::countr_zero(last_bytes) / 8 + 1);
    word &= last_bytes ^ (last_bytes - 1);
    word = (word & 0x007f007f007f007f) | (word & 0x7f007f007f007f00) >> 1;
    word = (word & 0x00003fff00003fff) | (word & 0x3fff00003fff0000) >> 2;
    return (word & 0x000000000fffffff) | (word & 0x0fffffff00000000) >> 4;
  }

  // Fails if the value exceeds `max_value`.
  uint64_t ReadBoundedVarint(uint64_t max_value) {
    const uint64_t value = ReadVarint();
    if (value <= max_value) return value;
    Fail();
    return 0;
  }

  template <typename Integer>
  Integer ReadFixed() {
    Integer value{};
    const std::string_view bytes = ReadRaw(sizeof(value));
    if (!bytes.empty()) std::memcpy(&value, bytes.data(), sizeof(value));
    return value;
  }

  std::string_view ReadRaw(size_t byte_count) {
    if (byte_count > remaining_.size()) {
      Fail();
      return {};
    }
    const std::string_view bytes(remaining_.data(), byte_count);
    remaining_.remove_prefix(byte_count);
    return bytes;
  }

  std::string_view ReadBytes() { return ReadRaw(ReadVarint()); }

 private:
  [[gnu::noinline]] uint64_t ReadVarintByBytes() {
    uint64_t value = 0;
    for (size_t index = 0; index < remaining_.size() && index < kMaxVarintBytes; ++index) {
      const auto byte = static_cast<uint8_t>(remaining_[index]);
      value |= uint64_t{byte & 0x7fU} << (7 * index);
      if (byte < 0x80) {
        remaining_.remove_prefix(index + 1);
        return value;
      }
    }
    Fail();
    return 0;
  }

  std::string_view remaining_;
  bool ok_ = true;
};

}  // namespace ridgeway
