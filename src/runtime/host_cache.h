#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"

namespace ridgeway {

// Named records that the clients of one host, user, cluster and credential share. A record is only
// a hint: it may be lost or replaced at any time, but a damaged one is never returned. No method
// waits for another process.
class HostCache {
 public:
  struct Record {
    std::string value;
    Duration age{};  // The maximum if the wall clock has gone back since Store.
  };

  // Released by its destruction, or by the end of the process.
  class Lock {
   public:
    virtual ~Lock() = default;
  };

  virtual ~HostCache() = default;

  // `name` is a valid file name.
  virtual std::optional<Record> Load(std::string_view name) = 0;
  virtual void Store(std::string_view name, std::string_view value) = 0;

  // Elects the client that does some work for all. Returns null if another has held the lock for
  // less than `max_hold_time`. It is not a mutex: when in doubt, it succeeds.
  virtual std::unique_ptr<Lock> TryLock(Duration max_hold_time) = 0;
};

}  // namespace ridgeway
