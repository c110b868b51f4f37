#pragma once

#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "ridgeway/status.h"

namespace ridgeway {

// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int value) : value_(value) {}
  Descriptor(Descriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~Descriptor() {
    if (IsOpen()) close(value_);
  }

  bool IsOpen() const { return value_ >= 0; }
  int get() const { return value_; }

 private:
  int value_ = -1;
};

template <typename SystemCall>
auto RetryOnInterrupt(SystemCall system_call) {
  auto result = system_call();
  while (result < 0 && errno == EINTR) result = system_call();
  return result;
}

// Returns "cannot <action> <quoted object>: <description of errno>", as no_space, not_found or
// io_error.
Status MakeSystemError(std::string_view action, std::string_view object = {});

// These continue after partial transfers. `name` is for the error message. ReadFully returns
// fewer than `byte_count` bytes only at the end of the file.
Result<std::string> ReadFully(int descriptor, uint64_t offset, size_t byte_count,
                              std::string_view name);
Status WriteFully(int descriptor, uint64_t offset, std::string_view data, std::string_view name);

// Makes the entry of `path` in its parent directory durable.
Status SyncParentDirectory(const std::string& path);

// Replaces the file `path` durably. The umask applies to `mode`.
Status WriteFileAtomically(const std::string& path, std::string_view contents, mode_t mode);

}  // namespace ridgeway
