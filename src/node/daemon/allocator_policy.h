#pragma once

#include <cstdint>

namespace ridgeway {

// jemalloc keeps freed pages resident for seconds, which is tens of MiB after large buffers. The
// arena pool keeps 2 to 6 MiB. Near the memory limit, this makes both return unused memory at once.
class AllocatorPolicy {
 public:
  // Call it after each measurement.
  void Update(uint64_t resident_bytes, uint64_t limit_bytes);

 private:
  bool is_near_limit_ = false;
};

}  // namespace ridgeway
