#include "runtime/linux/files/direct_io.h"

#include <algorithm>

#include "base/descriptor.h"

namespace ridgeway {

Result<std::string> ReadDirect(int descriptor, uint64_t offset, size_t byte_count,
                               std::string_view name) {
  const size_t lead_bytes = offset % kDirectIoAlignment;
  const size_t block_count =
      (lead_bytes + byte_count + kDirectIoAlignment - 1) / kDirectIoAlignment;
  AlignedBuffer buffer(block_count * kDirectIoAlignment);
  size_t size = 0;
  while (size < lead_bytes + byte_count) {
    // After a short read, the next one starts at the partial block, so that it is aligned too.
    const size_t start = size - size % kDirectIoAlignment;
    const std::span<char> remainder = buffer.GetBytes().subspan(start);
    const ssize_t result = RetryOnInterrupt([&] {
      return pread(descriptor, remainder.data(), remainder.size(), offset - lead_bytes + start);
    });
    if (result < 0) return MakeSystemError("read", name);
    if (start + result <= size) break;
    size = start + result;
  }
  const std::string_view blocks(buffer.GetBytes().data(), size);
  return std::string(blocks.substr(std::min(lead_bytes, size), byte_count));
}

Status WriteDirect(int descriptor, uint64_t offset, std::string_view data, std::string_view name) {
  AlignedBuffer buffer(data);
  return WriteFully(descriptor, offset, {buffer.GetBytes().data(), data.size()}, name);
}

}  // namespace ridgeway
