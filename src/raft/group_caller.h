#pragma once

#include <absl/functional/any_invocable.h>

#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/time.h"
#include "ridgeway/status.h"
#include "runtime/peer_network.h"

namespace ridgeway::raft {

// Carries the reply to a call. The view is valid during the callback.
using CallCallback = absl::AnyInvocable<void(Result<std::string_view>)>;

// Calls from a node to the leader of any group, local groups included.
class GroupCaller {
 public:
  virtual ~GroupCaller() = default;

  // Finds the leader, and sends `request` again after a leader change or the loss of a message, so
  // the handler must be idempotent. Runs `done` exactly once, never inside this call: with a
  // reply that a handler produced for this call, or with unavailable after `timeout`.
  virtual void Call(GroupId group, std::string request, PeerPriority priority, Duration timeout,
                    CallCallback done) = 0;

  // The smoothed round trip to other nodes, without their handlers' time. Zero before any sample.
  virtual Duration GetRoundTrip() const = 0;
};

// The receiving side of GroupCaller.
class CallHandler {
 public:
  virtual ~CallHandler() = default;

  // Called on the leader only. The handler runs `respond` at most once, now or later. An error,
  // or destroying `respond`, makes the caller look for the leader again.
  virtual void HandleCall(std::string_view request, CallCallback respond) = 0;
};

}  // namespace ridgeway::raft
