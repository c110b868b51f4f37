#pragma once

#include <absl/functional/any_invocable.h>

#include "node/address_exchange.h"
#include "node/node_options.h"
#include "node/seed_list.h"
#include "protocol/node.pb.h"

namespace ridgeway {

// Obtains a new identity for a node that has none: asks the seeds until one of them relays the
// controller's answer, and stores it.
class Joiner {
 public:
  // Runs once the identity is durable. `contact` is the node that answered. May destroy the joiner.
  using DoneCallback = absl::AnyInvocable<void(pb::NodeIdentity identity, const Address& contact)>;

  Joiner(const NodeRuntime& runtime, const NodeOptions& options, SeedList& seeds,
         DoneCallback done);

  void HandleMessage(const Address& sender, std::string_view message);

 private:
  void SendRequests();

  const NodeRuntime runtime_;
  const NodeOptions& options_;
  SeedList& seeds_;
  DoneCallback done_;
  const uint64_t token_;
  const TimePoint start_time_;
  TimePoint next_warning_time_;
  AddressExchange address_exchange_{runtime_};
  Timer retry_timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
