#pragma once

#include <sys/types.h>

#include <string>

namespace ridgeway::mount {

// A child process that aborts the FUSE connection if this thread dies. The kernel does so only
// when /dev/fuse is closed. But a thread that sends an invalidation keeps that open, while it waits
// for a lock that an unanswered request holds, and older kernels let no signal end this wait.
class Watchdog {
 public:
  // It does nothing if the file system fusectl is neither mounted nor mountable.
  explicit Watchdog(const std::string& mount_point);
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;
  ~Watchdog();

 private:
  pid_t child_ = -1;
};

}  // namespace ridgeway::mount
