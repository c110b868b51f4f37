#pragma once

#include <absl/functional/any_invocable.h>

#include <optional>
#include <string_view>
#include <vector>

#include "base/feature_version.h"
#include "client/calls/abandonment.h"
#include "ridgeway/status.h"

namespace ridgeway {

class Dispatcher;

struct ClusterProperties {
  uint32_t feature_version = 0;
  uint64_t hash_seed = 0;
};

// Asks a node for the properties when an operation first needs them, so that other operations pay
// nothing. A cluster's feature version never falls, so only one that is too low is asked for again.
class ClusterPropertyCache {
 public:
  using Callback = absl::AnyInvocable<void(const Result<ClusterProperties>&)>;

  explicit ClusterPropertyCache(Dispatcher& dispatcher) : dispatcher_(dispatcher) {}

  // Runs `done` inside this call if the cached version is at least `min_cached_version`.
  void GetProperties(uint32_t min_cached_version, Callback done);

  // Fails as CheckFeatureVersion does. Only success may be delivered inside this call. `feature`
  // must outlive the client.
  template <typename StatusHandler>
  void RequireFeatureVersion(uint32_t version, std::string_view feature, StatusHandler done) {
    GetProperties(version, [version, feature, done = std::move(done)](
                               const Result<ClusterProperties>& properties) mutable {
      done(properties.ok() ? CheckFeatureVersion(properties->feature_version, version, feature)
                           : properties.status());
    });
  }

 private:
  struct Waiter {
    AbandonmentFlag abandonment;
    Callback done;
  };

  void SendQuery();
  void DeliverProperties(const Result<ClusterProperties>& properties);

  Dispatcher& dispatcher_;
  std::optional<ClusterProperties> properties_;
  uint32_t cluster_change_count_ = 0;  // When `properties_` arrived.
  std::vector<Waiter> waiters_;        // Not empty while a query is pending.
};

}  // namespace ridgeway
