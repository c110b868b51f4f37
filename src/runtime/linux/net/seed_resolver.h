#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "ridgeway/status.h"

namespace ridgeway {

// One element for each seed, which is empty if its host name has not resolved.
using SeedAddresses = std::vector<std::vector<Address>>;

std::vector<Address> FlattenSeeds(const SeedAddresses& seeds);

// Resolves the host names of seeds. A call of getaddrinfo has no deadline and cannot be cancelled,
// so each runs on a detached thread, for which not even the destructor waits. Thread-safe.
class SeedResolver : public std::enable_shared_from_this<SeedResolver> {
 public:
  // Starts the first resolutions. Fails if `names` is empty, or one is not of the form HOST:PORT.
  static Result<std::shared_ptr<SeedResolver>> Create(const std::vector<std::string>& names);

  // Resolves each host name again whose last resolution ended at least `min_age` ago. Returns true
  // if there is one.
  bool Refresh(Duration min_age);

  // Waits for the running resolutions for at most `timeout`, and only briefly if an address is
  // known. Fails if none is known afterwards, not even from an earlier resolver of this process or
  // of its parent. Also fails if `is_interrupted`, which may be null, returns true.
  Status WaitForAddresses(Duration timeout, const std::function<bool()>& is_interrupted = nullptr);

  void WaitForAllNames(Duration timeout);

  // Returns each address once, and omits a seed that only repeats others. Never waits.
  SeedAddresses GetAddresses() const;

  // Returns the failures of the resolutions that have ended since the previous call.
  std::vector<Status> TakeErrors();

 private:
  struct Seed {
    std::string name;
    std::vector<Address> addresses;  // Of the last successful resolution.
    Status error;
    bool is_numeric = false;
    bool is_resolving = false;
    TimePoint resolved_at = TimePoint::min();
  };

  SeedResolver() = default;
  void ResolveSeed(Seed& seed);
  bool HasAddress() const;
  bool IsResolving() const;

  mutable std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<Seed> seeds_;  // The size and the names are constant.
};

}  // namespace ridgeway
