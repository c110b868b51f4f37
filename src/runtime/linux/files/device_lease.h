#pragma once

#include <sys/types.h>

#include <map>

#include "base/descriptor.h"
#include "base/time.h"

namespace ridgeway {

// An advisory lease that the processes of one host take for one storage device. It ends when its
// holder exits, and one to two periods after the last renewal, so a paused holder loses it.
//
// Each period of the monotonic clock has a name in the abstract socket namespace, and the holder
// binds the names of the current and the next period. That needs no shared directory, and no call
// waits for a disk.
class DeviceLease {
 public:
  static constexpr Duration kPeriod = 1s;

  explicit DeviceLease(dev_t device) : device_(device) {}

  // Acquires or renews the lease. Returns false only if another holder has it at `now`.
  bool TryAcquire(TimePoint now);

  void Release() { sockets_.clear(); }

 private:
  bool BindPeriod(int64_t period);

  const dev_t device_;
  std::map<int64_t, Descriptor> sockets_;  // By period. They never listen.
};

}  // namespace ridgeway
