#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "ridgeway/status.h"

namespace ridgeway {

// Of the offset, the size and the buffer of each transfer with O_DIRECT.
inline constexpr size_t kDirectIoAlignment = 4096;

class AlignedBuffer {
 public:
  explicit AlignedBuffer(size_t size) { Resize(size); }
  explicit AlignedBuffer(std::string_view data) { Assign(data); }

  void Assign(std::string_view data) {
    Resize(data.size());
    data.copy(GetBytes().data(), data.size());
  }

  std::span<char> GetBytes() {
    const size_t padding = -reinterpret_cast<uintptr_t>(storage_.get()) % kDirectIoAlignment;
    return {&storage_[padding], size_};
  }

 private:
  // Discards the contents.
  void Resize(size_t size) {
    size_ = size;
    if (size + kDirectIoAlignment <= capacity_) return;
    capacity_ = size + kDirectIoAlignment;
    storage_ = std::make_unique_for_overwrite<char[]>(capacity_);
  }

  size_t size_ = 0;
  size_t capacity_ = 0;
  std::unique_ptr<char[]> storage_;
};

// As ReadFully, for a `descriptor` with O_DIRECT. `offset` and `byte_count` need no alignment.
Result<std::string> ReadDirect(int descriptor, uint64_t offset, size_t byte_count,
                               std::string_view name);

// As WriteFully, for a `descriptor` with O_DIRECT. `offset` and the size of `data` are aligned.
Status WriteDirect(int descriptor, uint64_t offset, std::string_view data, std::string_view name);

}  // namespace ridgeway
