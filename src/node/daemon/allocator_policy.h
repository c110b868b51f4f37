#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

namespace ridgeway {

// jemalloc keeps freed pages resident for seconds, which is tens of MiB after large buffers. Near
// the memory limit, this makes it return them at once. It does nothing with another allocator.
class AllocatorPolicy {
 public:
  // Call it after each measurement.
  void Update(uint64_t resident_bytes, uint64_t limit_bytes);

 private:
  std::optional<ssize_t> replaced_decay_ms_;
};

}  // namespace ridgeway
