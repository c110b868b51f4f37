#include "runtime/linux/net/seed_resolver.h"

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <system_error>

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "runtime/linux/loop/background_thread.h"
#include "runtime/linux/net/resolver.h"
#include "runtime/security/openssl.h"

namespace ridgeway {
namespace {

// How long a caller that has an address waits for those of the other seeds.
constexpr Duration kMaxAdditionalWait = 250ms;
// How long one without an address waits before it takes the results of an earlier resolver.
constexpr Duration kMaxWaitBeforeFallback = 1s;
constexpr Duration kInterruptCheckInterval = 50ms;

using AddressesByName = std::map<std::string, std::vector<Address>>;

// Passes `visit` the last addresses of each name in this process. A forked child inherits them.
void VisitLastAddresses(absl::FunctionRef<void(AddressesByName&)> visit) {
  struct LastAddresses {
    std::mutex mutex;
    AddressesByName by_name;
  };
  const ForkGuard fork_guard;
  static auto* const instance = new LastAddresses;
  const std::lock_guard lock(instance->mutex);
  visit(instance->by_name);
}

}  // namespace

std::vector<Address> FlattenSeeds(const SeedAddresses& seeds) {
  std::vector<Address> addresses;
  for (const auto& seed : seeds) addresses.insert(addresses.end(), seed.begin(), seed.end());
  return addresses;
}

Result<std::shared_ptr<SeedResolver>> SeedResolver::Create(const std::vector<std::string>& names) {
  if (names.empty()) return MakeArgumentError("seeds: the list is empty");
  std::shared_ptr<SeedResolver> resolver(new SeedResolver);
  for (const std::string& name : names) {
    Seed& seed = resolver->seeds_.emplace_back(Seed{.name = name});
    if (const Result<Address> address = Address::Parse(name); address.ok()) {
      seed.addresses = {*address};
      seed.is_numeric = true;
    } else if (const auto parts = SplitHostAndPort(name); !parts.ok()) {
      return AddContext("seeds", parts.status());
    }
  }
  // A process that can start no thread must wait for the name server.
  if (!resolver->Refresh(0s)) {
    for (Seed& seed : resolver->seeds_) {
      if (!seed.is_numeric) resolver->ResolveSeed(seed);
    }
  }
  return resolver;
}

bool SeedResolver::Refresh(Duration min_age) {
  bool has_started = false;
  const TimePoint latest_time = std::chrono::steady_clock::now() - min_age;
  const std::lock_guard lock(mutex_);
  for (Seed& seed : seeds_) {
    if (seed.is_numeric || seed.is_resolving || seed.resolved_at > latest_time) continue;
    try {
      StartThread("ridgeway-dns", [self = shared_from_this(), &seed] {
        self->ResolveSeed(seed);
      }).detach();
      has_started = seed.is_resolving = true;
    } catch (const std::system_error& error) {
      seed.error =
          Status(ErrorCode::kUnavailable, fmt::format("cannot start a thread to resolve {}: {}",
                                                      QuoteText(seed.name), error.what()));
    }
  }
  return has_started;
}

void SeedResolver::ResolveSeed(Seed& seed) {
  const Result<std::vector<Address>> addresses = ResolveAddress(seed.name);
  if (addresses.ok()) VisitLastAddresses([&](auto& by_name) { by_name[seed.name] = *addresses; });
  const std::lock_guard lock(mutex_);
  if (addresses.ok()) seed.addresses = *addresses;
  seed.error = addresses.status();
  seed.is_resolving = false;
  seed.resolved_at = std::chrono::steady_clock::now();
  condition_.notify_all();
}

bool SeedResolver::HasAddress() const {
  return std::ranges::any_of(seeds_, [](const Seed& seed) { return !seed.addresses.empty(); });
}

bool SeedResolver::IsResolving() const { return std::ranges::any_of(seeds_, &Seed::is_resolving); }

Status SeedResolver::WaitForAddresses(Duration timeout,
                                      const std::function<bool()>& is_interrupted) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  const auto has_result = [this] { return HasAddress() || !IsResolving(); };
  std::unique_lock lock(mutex_);
  const auto wait_for = [&](Duration duration, const auto& is_done) {
    const TimePoint end = std::chrono::steady_clock::now() + duration;
    while (!condition_.wait_until(
               lock, std::min(end, std::chrono::steady_clock::now() + kInterruptCheckInterval),
               is_done) &&
           std::chrono::steady_clock::now() < end) {
      lock.unlock();
      if (is_interrupted && is_interrupted()) {
        return Status(ErrorCode::kUnavailable, "seeds: the wait for a name server was interrupted");
      }
      lock.lock();
    }
    return Status();
  };
  RIDGEWAY_RETURN_IF_ERROR(wait_for(std::min(timeout / 4, kMaxWaitBeforeFallback), has_result));
  if (!HasAddress()) {
    VisitLastAddresses([this](auto& by_name) {
      for (Seed& seed : seeds_) seed.addresses = by_name[seed.name];
    });
    if (HasAddress()) return {};
    RIDGEWAY_RETURN_IF_ERROR(wait_for(deadline - std::chrono::steady_clock::now(), has_result));
  }
  if (HasAddress()) {
    return wait_for(std::min(timeout / 4, kMaxAdditionalWait), [this] { return !IsResolving(); });
  }
  const Seed& seed = seeds_.back();
  if (!seed.error.ok()) return AddContext("seeds", seed.error);
  return Status(ErrorCode::kUnavailable,
                fmt::format("seeds: cannot resolve {}: no name server answered in {:g} s",
                            QuoteText(seed.name), ToSeconds(timeout)));
}

void SeedResolver::WaitForAllNames(Duration timeout) {
  std::unique_lock lock(mutex_);
  condition_.wait_for(lock, timeout, [this] { return !IsResolving(); });
}

SeedAddresses SeedResolver::GetAddresses() const {
  SeedAddresses result;
  absl::flat_hash_set<Address> known_addresses;
  const std::lock_guard lock(mutex_);
  for (const Seed& seed : seeds_) {
    std::vector<Address> addresses;
    for (const Address& address : seed.addresses) {
      if (known_addresses.insert(address).second) addresses.push_back(address);
    }
    if (addresses.empty() == seed.addresses.empty()) result.push_back(std::move(addresses));
  }
  return result;
}

std::vector<Status> SeedResolver::TakeErrors() {
  std::vector<Status> errors;
  const std::lock_guard lock(mutex_);
  for (Seed& seed : seeds_) {
    if (!seed.error.ok()) errors.push_back(std::exchange(seed.error, {}));
  }
  return errors;
}

}  // namespace ridgeway
